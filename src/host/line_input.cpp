// Reading a line, when its input came, and what has to wait for it: deadlines and later
// connections.
#include <algorithm>

#include "host/line.hpp"

namespace holdfast::host {
namespace {

constexpr std::chrono::seconds kLongestWaitForFin{3};
constexpr std::uint64_t kShortReply = 4096;  // It leaves in one flight (RFC 3390).

}  // namespace

bool Line::readable() const {
  return core_.readable() && has_turn() && (listed_ & (kPutOff | kOutOfTime)) == 0;
}

Time Line::read(std::size_t most) {
  if (!readable()) return kNever;
  const std::uint64_t from = core_.read_end();
  const bool was_expected = delist(kLookup);
  Time since = kNever;
  const std::span<char> buffer = exchange_.read_buffer.lend(core_, most);
  const bool is_header = core_.awaits_header();
  if (encrypts() && !is_header ? read_records(buffer) : core_.read(buffer)) {
    if (is_header && !core_.awaits_header()) take_header();
    is_established_ |= !core_.handshaking() && !has_ended();
    since = core_.read_end() > from ? date_read(from, was_expected) : exchange_.now;
    if (auto* const backlog = estimate())
      backlog->note_read(core_.read_end() - from, exchange_.now);
  }
  ask_for_turn();
  // The socket may have repeated input that became durable since its predecessor broke.
  core_.commit();
  if (core_.fin_sent() || core_.reset_at()) tell_engine();
  return since;
}

void Line::consume(std::size_t size) {
  core_.consume(size);
  core_.drop_input_before(consumed());
}

// A splice or a new table acknowledges all that is saved, and without the filter the kernel has
// done so. A long reply could outlast the patience of a peer whose input stays unacknowledged.
void Line::refuse_input() {
  if (!is_protected_ || is_upstream_ || encrypts() || phase() != Phase::open) return;
  if (input().empty() || input_ended() || consumed() < saved_input_end_) return;
  // A new socket has to deliver what is consumed once more before that can be committed.
  if (core_.read_end() > consumed() && unacknowledged() <= kShortReply) core_.refuse_input();
}

Time Line::unread_since() const {
  const bool has_unread = core_.readable() || (filter_has_input_ && phase() == Phase::held);
  return has_unread ? std::max(arrivals_.unread_since(), opened_at_) : kNever;
}

order::PeerBacklog* Line::estimate() {
  if (is_protected_ || !is_upstream_) return nullptr;
  if (!estimate_) estimate_ = std::make_unique<order::PeerBacklog>();
  if (exchange_.returned_at > estimated_at_) {
    estimate_->note_absence(exchange_.left_at, estimated_at_ = exchange_.returned_at);
  }
  return estimate_.get();
}

Line::Unread Line::ask_unread(bool waits) {
  if (auto* const backlog = estimate()) return {backlog->oldest(unread_since(), exchange_.now)};
  if (!is_protected_) return {unread_since()};
  const WaitingInput filter(exchange_.owner);
  const auto status = waits ? filter.ask(name()) : filter.look(name());
  if (!status) return {.since = order::kLongAgo, .arrived_since = order::kLongAgo};
  Time since = unread_since();
  if (status->arrived == WaitingInput::Status::kUnknown) {
    since = std::min(since, status->waits_since);
  } else if (status->arrived > core_.read_end()) {
    since = std::min(since, arrivals_.unread_since());
  }
  const bool has_arrived =
      status->arrived != WaitingInput::Status::kUnknown && status->arrived > saved_.input.end();
  return {std::min(since, status->hidden_since), status->backlog_since, Clock::now(),
          status->unheard_since, has_arrived ? since : kNever};
}

Time Line::backlog_until() const {
  return peer_waited_ && is_served() ? resumed_at_ + order::kCatchUp : order::kLongAgo;
}

Time Line::silent_since_before_resume(const WaitingInput::Status& status) {
  if (status.peer_closed) note_fin();
  const Time last = std::max(status.opened_at, status.waits_since);
  return last != order::kLongAgo && last < resumed_at_ ? last : kNever;
}

// A FIN from an outage reaches the socket only when the peer repeats it.
WaitingInput::Status Line::ask_filter() {
  const auto status = WaitingInput(exchange_.owner).look(name()).value_or(WaitingInput::Status{});
  if (status.peer_closed) note_fin();
  return status;
}

// It foresees what date_read() is going to need. A wrong guess costs only time.
void Line::expect_lookup() {
  const Time now = exchange_.now;
  const bool will_ask =
      now >= ask_if_late_at_ || arrivals_.unread_since() < now - order::Arrivals::kPrecision;
  if (will_ask && is_protected_ && readable() && enlist(kLookup)) {
    exchange_.lookups.expect(id(), exchange_);
  }
}

Time Line::date_read(std::uint64_t from, bool was_expected) {
  const bool is_dated = arrivals_.can_date(from, exchange_.now);
  // The filter gives a peer up only after seconds, so a busy line need not ask at each read.
  const bool may_be_late = is_protected_ && exchange_.now >= ask_if_late_at_;
  if (is_dated && !may_be_late) return arrivals_.unread_since();
  const auto [status, seen_at] =
      exchange_.lookups.take(name(), core_.read_end(), was_expected, exchange_);
  if (!is_dated) date_by_filter(from, status.value_or(WaitingInput::Status{}), seen_at);
  const Time resent_since = may_be_late && status ? date_late_input(*status) : kNever;
  return std::min(arrivals_.unread_since(), resent_since);
}

void Line::date_by_filter(std::uint64_t from, const WaitingInput::Status& status, Time seen_at) {
  const Time now = exchange_.now;
  if (status.peer_closed) note_fin();
  const bool is_first = arrivals_.unread_since() == kAtOnce;
  Time since = is_first ? status.uncommitted_since : status.waits_since;
  // Without the filter, only an absence shows that the input may have waited.
  if (status.arrived <= from && (is_first || exchange_.returned_at < now)) since = now;
  arrivals_.note_answer(since, status.arrived, seen_at);
  if (is_first && status.may_hide_close) await_fin(status.drops_abandoned);
}

Time Line::date_late_input(const WaitingInput::Status& status) {
  if (first_read_ == FirstRead::due) {
    const bool is_late = status.hidden_since != kNever && !status.had_outage;
    first_read_ = is_late ? FirstRead::late : FirstRead::over;
  }
  if (status.backlog_since == kNever) ask_if_late_at_ = exchange_.now + order::kCatchUp;
  if (status.unheard_since != kNever || (!is_upstream_ && status.backlog_since <= overtaking())) {
    late_until_ = Clock::now();
  }
  // What follows that input in the same read may be new.
  return core_.read_end() <= status.resent_end ? status.resent_since : kNever;
}

bool Line::peer_closed() const { return fin_ >= Fin::seen || input_ended() || has_ended(); }

Line::Offer Line::offer() const {
  if (fin_ == Fin::awaited || fin_ == Fin::awaited_to_drop) return Offer::later;
  return fin_ == Fin::dropped_input ? Offer::never : Offer::now;
}

// Meanwhile its input is stored and acknowledged, and not offered.
void Line::await_fin(bool drops_abandoned) {
  const bool was_seen = peer_closed();
  // Older input is owed in any case.
  fin_ = drops_abandoned && !standing_.input_waits ? Fin::awaited_to_drop : Fin::awaited;
  awaits_fin_until_ = exchange_.now + kLongestWaitForFin;
  was_seen ? note_fin() : plan_review();
}

void Line::note_fin() {
  if (fin_ >= Fin::seen) return;
  fin_ = fin_ == Fin::awaited_to_drop ? Fin::dropped_input : Fin::seen;
  fin_ == Fin::dropped_input ? abort(Errc::reset_by_peer, {}) : tell_engine();
}

void Line::review_wait_for_fin() {
  if (offer() != Offer::later) return;
  const bool may_come = ask_filter().may_hide_close && exchange_.now < awaits_fin_until_;
  if (peer_closed()) return note_fin();
  if (may_come) return;
  fin_ = Fin::none;
  tell_engine();
}

void Line::set_standing(const Standing& standing) {
  if (Agenda& agenda = exchange_.agenda; agenda.first_replies_only && !is_put_off()) {
    const bool is_paid = standing_.owed_since != kNever && standing.owed_since == kNever;
    agenda.has_late_step |= is_paid && !is_upstream_ && has_stored_request();
  }
  standing_ = standing;
  core_.pause_input(standing.shuts_window);
  if (auto* const backlog = estimate()) backlog->note_window(standing.shuts_window, exchange_.now);
  const WaitingInput::Debt owed = debt();
  // What a predecessor declared can stand until the session is served again.
  const bool has_had_socket = declared_ || is_served() || has_ended();
  if (declared_ != owed && (has_had_socket || owed.since != kNever)) list_debt();
}

void Line::owe_records(Time arrived) {
  if (!peer_closed() && arrived >= exchange_.now - kAway) return;
  records_since_ = std::min(records_since_, arrived);
  list_debt();
}

WaitingInput::Debt Line::debt() const {
  if (hello_waits_ && !has_ended()) return {.set_aside = true};
  const bool is_unread =
      core_.reset_at() || core_.refuses_input() || (core_.readable() && !will_be_read());
  const bool is_aside = standing_.set_aside || core_.reset_at();
  const Time since = standing_.owed_since;
  return {since, since == kNever && is_aside && is_unread, has_ended()};
}

void Line::list_debt() {
  if (enlist(kDebts)) exchange_.debts.note_change(id());
}

void Line::declare_debt() {
  listed_ &= ~kDebts;
  declare(debt());
}

void Line::declare(const WaitingInput::Debt& owed) {
  const auto last = std::exchange(declared_, owed);
  if (last == owed && records_since_ == kNever) return;
  exchange_.debts.add(name(), owed, std::exchange(records_since_, kNever),
                      last ? last->since : kNever);
}

// What a predecessor declared for its stored input stands until the engine has looked at that.
void Line::watch_for_splice() {
  if (declared_ || is_upstream_) return;
  exchange_.debts.watch(name(), saved_.input.empty() ? kNever : ask_filter().debt.since);
}

void Line::ask_for_turn() {
  if (turn_ != Turn::unasked || !core_.readable() || !needs_turn()) return;
  turn_ = Turn::waiting;
  line_up();
}

void Line::line_up() {
  opened_at_ =
      WaitingInput(exchange_.owner).look(name()).value_or(WaitingInput::Status{}).opened_at;
  exchange_.newcomers.add(name(), exchange_);
}

void Line::tell_of_overtaking() {
  WaitingInput(exchange_.owner).note_overtaking(opened_at_ != kAtOnce ? opened_at_ : exchange_.now);
}

void Line::go_ahead() {
  grant_turn();
  turn_ = Turn::ahead;
}

Time Line::overtaking() const {
  const Time before = WaitingInput(exchange_.owner).overtaken_before();
  return turn_ == Turn::ahead && before == opened_at_ ? Time::min() : before;
}

Time Line::overtaken_before() const {
  return is_upstream_ ? late_until_ : std::max(overtaking(), late_until_);
}

void Line::grant_turn() {
  if (std::exchange(turn_, Turn::granted) >= Turn::ahead) return;
  first_read_ = FirstRead::due;
  if ((!declared_ || !declared_->set_aside) && !has_ended()) {
    declared_ = WaitingInput::Debt{};
    exchange_.debts.watch(name());
  }
  tell_engine();
}

}  // namespace holdfast::host
