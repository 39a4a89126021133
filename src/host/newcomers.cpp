#include "host/newcomers.hpp"

#include "host/line.hpp"

namespace holdfast::host {
namespace {

using Status = WaitingInput::Status;

// No event tells that another connection's peer has been heard, so the filter is asked again.
constexpr std::chrono::seconds kBetweenDoubts{5};

class Lines final : public order::Turnstile::Host {
 public:
  Lines(Exchange& exchange, std::deque<Newcomers::Waiter>& in_doubt)
      : exchange_(exchange), in_doubt_(in_doubt) {}

  order::Time now() override { return Clock::now(); }
  std::optional<Status> look(const WaitingInput::Name& session) override {
    return WaitingInput(exchange_.owner).ask(session);
  }
  std::vector<std::optional<Status>> look_at_all(std::span<const WaitingInput::Name> all) override {
    std::vector<std::optional<Status>> answers;
    WaitingInput(exchange_.owner).ask(all, answers);
    return answers;
  }
  std::optional<std::vector<Status>> survey(const Address& peer) override {
    return WaitingInput(exchange_.owner).survey(peer);
  }
  std::span<const Address> balancers() override {
    return WaitingInput(exchange_.owner).balancers();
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
      standing.hidden_since = standing.unheard_since = kNever;
    }
    if (line != nullptr) standing.taken = line->saved().input.end();
    return standing;
  }
  void grant(std::uint64_t id) override {
    if (Line* const line = exchange_.find(id)) line->grant_turn();
  }
  void grant_in_doubt(std::uint64_t id) override {
    Line* const line = exchange_.find(id);
    if (line == nullptr) return;
    line->tell_of_overtaking();
    line->go_ahead();
    in_doubt_.push_back({line->name(), exchange_.now, exchange_.now + kBetweenDoubts});
  }

 private:
  Exchange& exchange_;
  std::deque<Newcomers::Waiter>& in_doubt_;
};

}  // namespace

void Newcomers::add(const WaitingInput::Name& session, const Exchange& exchange) {
  const auto limit = exchange.options.order_limit;
  if (waiters_.empty()) moved_at_ = exchange.now;
  waiters_.push_back({session, exchange.now, limit.count() == 0 ? kNever : exchange.now + limit});
  turnstile_.add(session);
  ++added_;
}

bool Newcomers::step(Exchange& exchange) {
  if (exchange.now < due()) return false;
  for (; first_of(in_doubt_).until <= exchange.now; in_doubt_.pop_front()) {
    const WaitingInput::Name& session = in_doubt_.front().session;
    if (exchange.find(session.id) != nullptr) turnstile_.add(session);
  }
  Lines lines(exchange, in_doubt_);
  const bool has_granted = turnstile_.step(lines);
  // Only the first has been waiting all along. Those behind it may have had their turns long ago.
  const Line* const oldest = exchange.find(first().session.id);
  if (oldest != nullptr && oldest->turn() == Line::Turn::granted) moved_at_ = exchange.now;
  if (fill_the_worker(exchange)) {
    std::erase_if(waiters_, [&](const Waiter& each) {
      const Line* const line = exchange.find(each.session.id);
      return line == nullptr || line->turn() != Line::Turn::waiting;
    });
  }
  for (; !waiters_.empty(); waiters_.pop_front()) {
    Line* const line = exchange.find(waiters_.front().session.id);
    if (line == nullptr || line->turn() != Line::Turn::waiting) continue;
    if (exchange.now < waiters_.front().until && !fill_the_worker(exchange)) break;
    line->tell_of_overtaking();
    line->go_ahead();
  }
  exchange.debts.send(exchange.owner);
  drop_the_gone(exchange);
  return has_granted;
}

void Newcomers::ask(Owner& owner) {
  if (to_ask_.empty()) return;
  std::vector<std::optional<Status>> answers;
  WaitingInput(owner).ask(to_ask_, answers);
  to_ask_.clear();
}

// The other addresses would be refused. A crowd that is only passing through keeps its order.
bool Newcomers::fill_the_worker(const Exchange& exchange) const {
  const std::size_t share = exchange.capacity.most() / 8;
  return waiters_.size() > share && exchange.capacity.room_for_sessions() < share &&
         exchange.now > moved_at_ + order::kLongestCatchUp;
}

// Input that waits for days would otherwise keep a note of every connection that its address makes.
void Newcomers::drop_the_gone(const Exchange& exchange) {
  constexpr std::size_t kLeastToDrop = 65'536;
  if (turnstile_.due() == kNever) added_ = 0;
  if (added_ < kLeastToDrop + (2 * exchange.lines.size())) return;
  added_ = 0;
  std::erase_if(waiters_,
                [&](const Waiter& each) { return exchange.find(each.session.id) == nullptr; });
  turnstile_ = {};
  in_doubt_.clear();
  for (const auto& [id, line] : exchange.lines) {
    if (line->turn() == Line::Turn::waiting || line->turn() == Line::Turn::ahead) {
      turnstile_.add(line->name());
    }
  }
}

}  // namespace holdfast::host
