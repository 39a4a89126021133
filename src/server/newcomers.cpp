#include "server/newcomers.hpp"

#include "server/link.hpp"

namespace holdfast::server {
namespace {

using Status = WaitingInput::Status;

class Links final : public order::Turnstile::Host {
 public:
  explicit Links(Context& context) : context_(context) {}

  order::Time now() override { return Clock::now(); }
  std::optional<Status> look(const WaitingInput::Name& session) override {
    return WaitingInput(context_.owner).look(session);
  }
  std::optional<std::vector<Status>> survey(const Address& peer) override {
    return WaitingInput(context_.owner).survey(peer);
  }
  // A session of this store need not be durable first, since its batches are in order.
  order::Standing standing_of(const Status& status) override {
    const Link* const link = context_.find(status.session.id);
    Status known = status;
    if (status.is_ours) known.debt = {};
    if (link != nullptr) known.debt = link->debt();
    order::Standing standing = Host::standing_of(known);
    if (known.debt.ended) standing.arrived = 0;
    if (link != nullptr) standing.taken = link->saved().input.end();
    return standing;
  }
  void grant(std::uint64_t id) override {
    if (Link* const link = context_.find(id)) link->grant_turn();
  }

 private:
  Context& context_;
};

}  // namespace

void Newcomers::step(Context& context) {
  if (context.now < due()) return;
  Links links(context);
  turnstile_.step(links);
  context.debts.send(context.owner);
}

}  // namespace holdfast::server
