#include "excuses.hpp"

namespace holdfast::simulation {
namespace {

// The peer's limit is ten repeats, a second apart.
constexpr Time kFinRepeats = 11 * kSecond;

}  // namespace

void Excuses::fault_lasts(Time duration) {
  const Time now = scheduler_.now();
  faults_end_at_ = std::max(faults_end_at_, now + duration);
  for (Reset& reset : resets_) {
    if (now <= reset.until) reset.until = faults_end_at_ + reset.grace;
  }
}

void Excuses::application_away(Time duration) {
  const Time from = std::max(away_until_, scheduler_.now());
  away_until_ = std::max(from, scheduler_.now() + duration);
  away_for_ += away_until_ - from;
}

void Excuses::is_served() {
  served_at_ = scheduler_.now();
  away_for_ = std::max<Time>(away_until_ - served_at_, 0);
}

void Excuses::packet_lost() {
  lost_at_ = scheduler_.now();
  strikes_.hindrance = unanswered_.hindrance = Ending::packets_lost;
}

void Excuses::allow_reset(Ending ending, Time grace) {
  resets_.push_back({ending, grace, std::max(faults_end_at_, scheduler_.now()) + grace});
}

std::optional<Ending> Excuses::excuse_for_reset() const {
  const Time now = scheduler_.now();
  std::optional<Ending> open_bug;
  for (const Reset& reset : resets_) {
    if (now > reset.until) continue;
    if (reset.ending != Ending::silent_peer_hangs) return reset.ending;
    open_bug = reset.ending;
  }
  const bool was_away_too_long = away_for_ > kPromisedOutage && now - served_at_ >= kHold - kSecond;
  if (was_away_too_long && now <= faults_end_at_ + 3 * kSecond) return Ending::hold_expired;
  return open_bug;
}

void Excuses::on_wire(const Packet& packet) {
  if (!peer_.is_connected() && packet.rst && !early_reset_) early_reset_ = excuse_for_reset();
  if (!peer_.is_connected() || peer_.is_gone() || reset_) return;
  if (packet.rst) {
    reset_ = excuse_for_reset();
    if (!reset_) reset_ = early_reset_;
    if (!reset_) throw Violation("promise 3: a RST without an excuse");
  } else if (packet.syn && peer_.receive_offset(packet.seq) != -1 && !excuse_for_reset()) {
    throw Violation("promise 3: a new handshake");
  }
}

void Excuses::watch_peer(Bytes output_sent) {
  output_sent_ = output_sent;
  note_tries(strikes_, peer_.strikes());
  note_tries(unanswered_, peer_.unanswered());
}

// The peer may give up only if at most one of its tries got through. Nothing shows the first that
// arrives to be a retry.
void Excuses::note_tries(Tries& tries, int count) {
  if (count > tries.count) {
    if (tries.count == 0) {
      tries.any_hindrance.reset();
      tries.fair = 0;
    } else if (tries.hindrance) {
      tries.any_hindrance = tries.hindrance;
    }
    if (!tries.hindrance) ++tries.fair;
    giving_up_ = tries.fair > 1 ? std::nullopt : tries.any_hindrance;
    // One that goes by the clock may have a single try, so that one has to be answered.
    if (scenario_.peer.retry_time != 0 && !tries.hindrance) giving_up_.reset();
    lacks_one_answer_ = tries.fair == 2 && tries.any_hindrance;
    if (lost_at_ != scheduler_.now()) tries.hindrance.reset();
  }
  tries.count = count;
  if (!tries.hindrance) tries.hindrance = hindrance();
}

std::optional<Ending> Excuses::hindrance() const {
  if (scheduler_.now() < nobody_until_) return Ending::nobody_running;
  // It takes a zero window only from a new SEQ, and our output has filled its own window.
  const bool is_deaf = scenario_.peer.window_rule == WindowRule::by_wl1 &&
                       output_sent_ >= peer_.received() + peer_.window();
  return is_deaf ? std::optional(Ending::strict_peer_gives_up) : std::nullopt;
}

Ending Excuses::judge_peer_failure() const {
  if (!peer_.is_connected()) return Ending::never_connected;
  if (peer_.failure() == Tcp::Failure::aborted) return Ending::peer_aborted;
  if (peer_.failure() == Tcp::Failure::reset) {
    // It may have been sent before the peer was connected.
    if (const auto ending = reset_ ? reset_ : excuse_for_reset()) return *ending;
    throw Violation("promise 3: the peer was reset without an excuse");
  }
  const Stack& stack = scenario_.peer;
  const Time troubled_at = std::max(faults_end_at_, lost_at_);
  if (stack.fin_rule == FinRule::ten_times && peer_.awaits_fin_ack() &&
      (scheduler_.now() < troubled_at + kFinRepeats || excuse_for_reset())) {
    return Ending::fin_limit;
  }
  const bool is_impatient = stack.retries <= 5 || stack.keep_alive != 0;
  if (is_impatient && giving_up_) return *giving_up_;
  // A table took its entry, and with it the answer to one try. No record is there to make up for
  // it.
  if (is_impatient && lacks_one_answer_ &&
      std::ranges::count(resets_, Ending::silent_peer_hangs, &Reset::ending) != 0) {
    return Ending::unaccepted_peer_gives_up;
  }
  throw Violation("promise 3: the peer gave up{}", allows_any_reset() ? " before its reset" : "");
}

}  // namespace holdfast::simulation
