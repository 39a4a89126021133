#include "host.hpp"

#include <set>

namespace holdfast::simulation {
namespace {

constexpr Time kSweep = 2 * kSecond;
constexpr Time kLastSynAckGap = 16 * kSecond;

}  // namespace

Host::Host(Scheduler& scheduler, const Scenario& scenario, Wiring wiring)
    : scheduler_(scheduler),
      scenario_(scenario),
      wiring_(std::move(wiring)),
      filter_(scheduler, *this, scenario) {
  sweep();
}

Tcp& Host::open_socket(std::uint64_t cookie, bool is_accepted) {
  Stack stack = scenario_.kernel;
  stack.scale = scheduler_.dice().one_of({7, 10});  // Buffer limits change between runs.
  // Two first handshakes on one flow never have close initial numbers (RFC 9293 section 3.4.1).
  const bool repeats = cookie_ != 0 && (is_accepted || !filter_.entry());
  Dice& dice = scheduler_.dice();
  cookie_ = cookie;
  is_spliced_ = !is_accepted && filter_.entry();
  socket_sent_ = 0;
  return socket_.emplace(scheduler_, stack,
                         repeats ? static_cast<std::uint32_t>(dice.next()) : dice.near_wrap());
}

void Host::destroy_socket() {
  if (!socket_) return;
  socket_->abort();
  flush();
  socket_.reset();
}

void Host::flush() {
  bool is_blocked = false;
  for (const Packet& packet : socket_->take_sent()) {
    const bool is_new = !packet.syn && packet.span() != 0 && packet.data.origin >= socket_sent_;
    if (is_blocked && !packet.rst) continue;
    if (packet.syn && !packet.ack && scenario_.drops_syns && !scenario_.outbound) continue;
    scheduler_.trace("  socket sends {} bytes at {}{}{}{}", packet.data.length, packet.data.origin,
                     packet.syn ? " SYN" : "", packet.fin ? " FIN" : "", packet.rst ? " RST" : "");
    if (!packet.syn) output_sent_ = std::max(output_sent_, packet.data.origin + packet.span());
    if (scenario_.opens_shifted || is_spliced_) wiring_.could_escape(packet);
    const bool refused = !filter_.egress(packet, cookie_);
    is_blocked = refused && is_new;
    if (is_blocked) {
      socket_->take_back(packet);
    } else if (refused) {
      socket_->note_refusal();
    } else if (!packet.syn && packet.span() != 0) {
      socket_sent_ = std::max(socket_sent_, packet.data.origin + packet.span());
    }
  }
}

void Host::run_timers() {
  if (next_timer() > scheduler_.now()) return;
  socket_->run_timers();
  flush();
  wiring_.wake_application();
}

std::optional<std::uint32_t> Host::socket_expects() const {
  if (!socket_ || socket_->state() == Tcp::State::closed) return std::nullopt;
  return socket_->expected_seq();
}

// Queued, so that a crash can fall between the filter and the socket.
void Host::to_kernel(const Packet& packet) {
  scheduler_.after(0, [this, packet] { deliver(packet); });
}

void Host::deliver(const Packet& packet) {
  const bool opens = packet.syn && !packet.ack;
  if (!socket_expects() && opens && listening_) open_socket(reserve_cookie(), true);
  if (!socket_expects()) {
    if (!packet.rst && !opens) filter_.egress(refusal(packet), 0);
    return wiring_.wake_application();
  }
  const bool lingers = socket_->state() == Tcp::State::time_wait;
  socket_->receive(packet);
  if (lingers) {
    // TIME_WAIT speaks through a socket that the kernel keeps for the purpose.
    for (const Packet& answer : socket_->take_sent()) filter_.egress(answer, 0);
  }
  flush();
  wiring_.wake_application();
}

void Host::stop_daemon(Time duration) {
  if (has_daemon()) meter_lapses_at_ = scheduler_.now() + protocol::kMeterLifeMs;
  daemon_back_at_ = std::max(daemon_back_at_, scheduler_.now() + duration);
  // When it is back, it first gives the application time to resume.
  scheduler_.after(duration, [this] {
    const std::optional<Entry> entry = filter_.entry();
    if (!entry || !has_daemon()) return;
    Request request{.call = {.id = entry->facts.id, .delay_ms = kPromisedOutage}};
    filter_.call(Filter::kDaemon, Op::extend, request);
  });
}

void Host::join(std::uint64_t owner) {
  owner_ = owner;
  filter_.set_owner(owner);
}

void Host::report_death(std::uint64_t owner) {
  const Time wait = std::max<Time>(daemon_back_at_ - scheduler_.now(), 0);
  scheduler_.after(wait + scheduler_.dice().between(0, 2), [this, owner] {
    if (owner_ == owner) join(0);
    repeat_syn_ack(kSecond);
  });
}

// For a handshake whose listener has gone.
void Host::repeat_syn_ack(Time gap) {
  if (gap > kLastSynAckGap || filter_.entry()) return;
  scheduler_.after(gap, [this, gap] {
    if (!has_daemon()) return repeat_syn_ack(gap);
    filter_.repeat_syn_ack();
    repeat_syn_ack(2 * gap);
  });
}

void Host::end_record(Reason reason) {
  if (record_) record_->end(reason);
}

void Host::lose_table(Time refilled_at) {
  filter_.lose_table(has_daemon());
  // That takes long enough for the last packets of the old table to reach the socket.
  const Time wait =
      std::max<Time>(refilled_at - scheduler_.now(), 0) + scheduler_.dice().between(1, 2);
  scheduler_.after(wait, [this, table = filter_.table_id()] {
    if (table == filter_.table_id()) refill();
  });
}

void Host::reboot(Time duration) {
  has_rebooted_ = true;
  socket_.reset();
  record_.reset();
  stop_daemon(duration);
  lose_table(daemon_back_at_);
}

void Host::note_missed(const Packet& packet) {
  if (!has_daemon()) return;
  const auto add = [&](std::uint16_t flags) {
    missed_.push_back({.flags = flags,
                       .missed = {{packet.seq}, {packet.ack.value_or(0)}},
                       .window = packet.ack ? packet.window + 1U : 0});
  };
  add(packet.rst ? 0 : protocol::kPeerWaits);
  if (!packet.rst && packet.span() != 0) add(protocol::kIfHeld);
}

void Host::refill() {
  const Reason ended = record_ ? record_->state.ended : Reason::none;
  if (ended == Reason::reset_by_peer) record_.reset();
  if (record_) {
    const int flags = (record_->state.versioned ? protocol::kVersioned : 0) |
                      (control::is_unsaved(record_->state) ? protocol::kFresh : 0);
    Request request = request_for(record_->ticket, record_->progress, flags, scheduler_.now());
    request.detail.seq_bands = record_->seq_bands;
    filter_.call(Filter::kDaemon, Op::refill, request);
    if (ended == Reason::none) filter_.deposit_lost_copy();
    request.call.reason = ended;
    if (ended != Reason::none) filter_.call(Filter::kDaemon, Op::reset, request);
  }
  filter_.end_refill();
  const std::optional<Entry> entry = filter_.entry();
  std::set<std::uint16_t> answered;  // Once for each kind of segment.
  for (const protocol::Call& call : std::exchange(missed_, {})) {
    if (!entry || answered.contains(call.flags)) continue;
    Request request{.call = call};
    request.call.id = entry->facts.id;
    if (filter_.call(Filter::kDaemon, Op::answer, request) == Status::ok) {
      answered.insert(call.flags);
    }
  }
  wiring_.wake_application();
}

std::optional<Time> Host::tick() {
  const std::optional<Entry> entry = filter_.entry();
  if (!has_daemon() || !entry) return std::nullopt;
  if (entry->ended != Reason::none) end_record(entry->ended);
  if (entry->ended != Reason::none && entry->ended != Reason::finished) destroy_socket();
  Request request{.call = {.id = entry->facts.id}};
  const Status status = filter_.call(Filter::kDaemon, Op::tick, request);
  if (!filter_.entry()) record_.reset();
  wiring_.wake_application();
  if (status == Status::unfinished)
    return scheduler_.dice().between(1, 1 + scenario_.queue_wait / 10);
  if (status != Status::pending) return std::nullopt;
  return request.call.delay_ms;
}

void Host::tick_after(Time delay, int series) {
  is_following_ = true;
  scheduler_.after(delay, [this, series] {
    if (series != tick_series_) return;
    is_following_ = false;
    const std::optional<Time> gap = tick();
    if (gap && series == tick_series_) tick_after(*gap, series);
  });
}

void Host::notify_daemon(Time delay) { tick_after(delay, ++tick_series_); }

protocol::Credit Host::credit() const {
  using protocol::Credit;
  if (scenario_.queue_wait == 0 || (!has_daemon() && scheduler_.now() >= meter_lapses_at_)) {
    return Credit::unlimited;
  }
  return scheduler_.dice().percent(30) ? Credit::available : Credit::spent;
}

void Host::enqueue(Op op) {
  const Time longest = op == Op::reopen ? scenario_.queue_wait : scenario_.queue_wait / 10;
  scheduler_.after(scheduler_.dice().between(0, longest), [this, op] { call_when_back(op); });
}

void Host::call_when_back(Op op) {
  if (!has_daemon()) {
    return scheduler_.after(daemon_back_at_ - scheduler_.now(), [this, op] { call_when_back(op); });
  }
  if (const std::optional<Entry> entry = filter_.entry()) {
    Request request{.call = {.id = entry->facts.id}};
    filter_.call(Filter::kDaemon, op, request);
  }
}

void Host::sweep() {
  if (const std::optional<Entry> entry = filter_.entry()) {
    if (entry->is_due) tick();
    if (entry->has_timer && !is_following_) notify_daemon(0);
    if (entry->is_on_offer) wiring_.wake_application();
  }
  scheduler_.after(kSweep, [this] { sweep(); });
}

}  // namespace holdfast::simulation
