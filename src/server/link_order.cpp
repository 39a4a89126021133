// When a session's input came, and what has to wait for it: deadlines, and later connections.
#include <algorithm>

#include "server/link.hpp"

namespace holdfast::server {
namespace {

constexpr std::chrono::seconds kLongestWaitForFin{3};

}  // namespace

std::chrono::milliseconds Link::input_age() const {
  const Clock::time_point now = Clock::now();
  if (input().empty()) return {};
  return floor<std::chrono::milliseconds>(now - std::min(arrival(), now));
}

Clock::time_point Link::arrival() const {
  return arrivals_.time_of(core_.now().consumed + std::max<std::size_t>(offered_size_, 1));
}

bool Link::peer_closed() const {
  return peer_closed_ || core_.input_ended() || core_.is(Phase::ended);
}

// A FIN from an outage reaches the socket only when the peer repeats it.
WaitingInput::Status Link::ask_filter() {
  const auto status = WaitingInput(context_.owner).look(name()).value_or(WaitingInput::Status{});
  peer_closed_ = peer_closed_ || status.peer_closed;
  return status;
}

void Link::date_read(std::uint64_t from) {
  if (arrivals_.can_date(from, context_.now)) return;
  const WaitingInput::Status status = ask_filter();
  const bool is_first = arrivals_.unread_since() == kAtOnce;
  Clock::time_point since = is_first ? status.uncommitted_since : status.waits_since;
  // Without the filter, only an absence shows that the input may have waited.
  if (status.arrived <= from && (is_first || context_.horizon.last_return() < context_.now)) {
    since = context_.now;
  }
  arrivals_.note_answer(since, status.arrived, Clock::now());
  if (!is_first || !status.may_hide_close) return;
  awaits_fin_until_ = context_.now + kLongestWaitForFin;
  drops_if_closed_ = status.drops_abandoned && !unoffered_;  // Older input is owed in any case.
  wake();
}

// Until then its input is stored and acknowledged, and not offered.
void Link::review_wait_for_fin() {
  if (!awaits_fin()) return;
  if (ask_filter().may_hide_close && !peer_closed() && context_.now < awaits_fin_until_) return;
  awaits_fin_until_ = kAtOnce;
  wake();
  if (!drops_if_closed_ || !peer_closed()) return;
  set_flags(store::kDiscardsInput);
  unoffered_ = false;
  end(Errc::reset_by_peer);
}

// Release 0.4.0 saved the time only for steps.
void Link::load_arrival(bool unanswered) {
  expects_input_ = unanswered;
  if (unoffered_) {
    const auto found = saved_.extras.find(store::kArrivalSection);
    const bool is_known = found != saved_.extras.end();
    saved_arrival_ = is_known ? store::load<Moment>(found->second).time() : context_.started;
    arrivals_.keep(core_.now().consumed + input().size(), saved_arrival_);
  }
  if (unoffered_ || outbound_) {
    const WaitingInput::Status status = ask_filter();
    expects_input_ = status.arrived > saved_.input.end();
  }
  note_absence(kAtOnce);
  review_input();
}

// Only the oldest time is saved. What the handler has seen and left is incomplete, and needs none.
void Link::save_arrival() {
  arrivals_.forget_through(unoffered_ && !input().empty() ? core_.now().consumed : UINT64_MAX);
  const Clock::time_point oldest = arrivals_.oldest();
  if (std::exchange(saved_arrival_, oldest) == oldest) return;
  if (oldest != kNever) {
    const Moment moment = Moment::of(oldest);
    set_section(store::kArrivalSection, store::bytes_of(moment));
  } else if (saved_.extras.contains(store::kArrivalSection)) {
    set_section(store::kArrivalSection, {});
  }
}

void Link::note_absence(Clock::time_point began) {
  if (peer_backlog_) peer_backlog_->note_absence(began, Clock::now());
}

void Link::note_steps(Clock::time_point oldest, bool set_aside) {
  oldest_step_ = set_aside ? kNever : oldest;
  step_is_set_aside_ = set_aside;
  review_input();
}

void Link::note_steps_paused(bool paused) {
  steps_are_paused_ = paused;
  review_input();
}

// A peer that does not read its replies has set its own input aside.
bool Link::input_is_set_aside() const {
  if (core_.is(Phase::ended)) return !owes_last_input() || step_is_set_aside_;
  // The keeper calls pause_input() only because its steps are behind.
  const bool paused = keeper_ != nullptr ? steps_are_paused_ : paused_;
  return paused || is_set_aside() || step_is_set_aside_ || !core_.admitted() || core_.reset_at() ||
         saved_.has(store::kDiscardsInput) || (saved_.has(store::kWantsRoom) && !outbound_);
}

WaitingInput::Debt Link::debt() const {
  const bool aside = input_is_set_aside();
  const bool ended = core_.is(Phase::ended);
  const bool waits = unoffered_ && !aside && !input().empty();
  const Clock::time_point since =
      std::min(steps_are_paused_ ? kNever : oldest_step_, waits ? arrival() : kNever);
  const bool unread = core_.reset_at() || (core_.readable() && !can_read());
  return {since, since == kNever && aside && unread, ended};
}

void Link::review_input() {
  const bool holds_back = !input_is_set_aside();
  const WaitingInput::Debt owed = debt();
  Clock::time_point oldest = owed.since;
  if (holds_back) {
    if (core_.readable() || (expects_input_ && core_.is(Phase::held))) {
      oldest = std::min(oldest, arrivals_.unread_since());
    }
  }
  if (peer_backlog_ && holds_back && !core_.is(Phase::ended)) {
    peer_backlog_->note_window(wants_window_closed(), context_.now);
    oldest = peer_backlog_->oldest(oldest, context_.now);
  }
  waiting_.set(oldest);
  // What a predecessor declared can stand until the session is served again.
  if (!declared_ && core_.is(Phase::held) && owed.since == kNever) return;
  if ((declared_ != owed || records_since_ != kNever) && enlist(kDebts)) {
    context_.debts.note_change(id());
  }
}

void Link::declare_debt() {
  listed_ &= ~kDebts;
  declare(debt());
}

void Link::declare(const WaitingInput::Debt& owed) {
  if (std::exchange(declared_, owed) == owed && records_since_ == kNever) return;
  context_.debts.add(name(), owed, std::exchange(records_since_, kNever));
}

void Link::ask_for_turn() {
  if (turn_ != Turn::unasked || !core_.readable()) return;
  turn_ = Turn::waiting;
  context_.newcomers.add(name());
}

void Link::grant_turn() {
  turn_ = Turn::granted;
  if ((!declared_ || !declared_->set_aside) && !ending()) {
    declared_ = WaitingInput::Debt{};
    context_.debts.watch(name());
  }
  wake();
}

}  // namespace holdfast::server
