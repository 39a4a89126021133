#include "host/newcomers.hpp"

#include "host/line.hpp"

namespace holdfast::host {
namespace {

using Status = WaitingInput::Status;

class Lines final : public order::Turnstile::Host {
 public:
  explicit Lines(Exchange& exchange) : exchange_(exchange) {}

  order::Time now() override { return Clock::now(); }
  std::optional<Status> look(const WaitingInput::Name& session) override {
    return WaitingInput(exchange_.owner).ask(session);
  }
  std::optional<std::vector<Status>> survey(const Address& peer) override {
    return WaitingInput(exchange_.owner).survey(peer);
  }
  // A session of this store need not be durable first, since its batches are in order.
  order::Standing standing_of(const Status& status) override {
    const Line* const line = exchange_.find(status.session.id);
    Status known = status;
    if (status.is_ours) known.debt = {};
    if (line != nullptr) known.debt = line->debt();
    order::Standing standing = Host::standing_of(known);
    if (known.debt.ended) {
      standing.arrived = 0;
      standing.hidden_since = kNever;
    }
    if (line != nullptr) standing.taken = line->saved().input.end();
    return standing;
  }
  void grant(std::uint64_t id) override {
    if (Line* const line = exchange_.find(id)) line->grant_turn();
  }

 private:
  Exchange& exchange_;
};

}  // namespace

void Newcomers::step(Exchange& exchange) {
  if (exchange.now < due()) return;
  Lines lines(exchange);
  turnstile_.step(lines);
  exchange.debts.send(exchange.owner);
}

}  // namespace holdfast::host
