// A session's one timer.
//
// Its deadline is stored on the monotonic clock, which every process of a boot shares, and no
// session outlives a boot.
#include <algorithm>

#include "server/link.hpp"

namespace holdfast::server {
namespace {

using std::chrono::milliseconds;

// Set in a stored deadline. Release 0.2.0 stored wall time, without it.
constexpr std::uint64_t kMonotonic = std::uint64_t{1} << 63;

milliseconds time_until(std::uint64_t stored) {
  const auto now = (stored & kMonotonic) != 0 ? Clock::now().time_since_epoch()
                                              : std::chrono::system_clock::now().time_since_epoch();
  return milliseconds(stored & ~kMonotonic) - floor<milliseconds>(now);
}

}  // namespace

void Link::set_timer(milliseconds delay) {
  will_change();
  const Clock::time_point now = Clock::now();
  save_timer({.due = now + std::clamp(delay, {}, kLongestTimer), .set_at = now});
  timer_batch_ = context_.next_batch;
}

void Link::save_timer(const order::Deadline& deadline) {
  saved_.timer_ms = kMonotonic | ceil<milliseconds>(deadline.due.time_since_epoch()).count();
  run_timer(deadline);
  changed();
}

void Link::cancel_timer() {
  if (saved_.timer_ms == 0) return;
  will_change();
  saved_.timer_ms = 0;
  run_timer_until(Timer::off, kNever);
  changed();
}

// From the stored deadline.
void Link::start_timer() {
  if (saved_.timer_ms == 0) return run_timer_until(Timer::off, kNever);
  const milliseconds delay = std::clamp(time_until(saved_.timer_ms), {}, kLongestTimer);
  const Clock::time_point now = Clock::now();
  run_timer({.due = now + delay, .back_at = now});
}

void Link::run_timer(const order::Deadline& deadline) {
  deadline_ = deadline;
  timer_batch_ = 0;
  run_timer_until(Timer::running, deadline.due);
}

// What was sent when it was set leaves only now. After a stall, the peer gets its whole time.
void Link::timer_is_durable() {
  const Clock::duration waited = context_.now - deadline_.set_at;
  if (timer_ != Timer::running || waited <= kAway) return;
  save_timer({.due = deadline_.due + waited, .set_at = context_.now});
}

void Link::run_timer_until(Timer state, Clock::time_point deadline) {
  auto& timers = context_.agenda.timers;
  if (timer_deadline_ != kNever) timers.erase({timer_deadline_, id()});
  timer_ = state;
  timer_deadline_ = deadline;
  if (deadline != kNever) timers.emplace(deadline, id());
}

Clock::time_point Link::timer_passes_at() const {
  const bool moves = context_.horizon.earliest(deadline_) > timer_deadline_;
  return moves ? timer_deadline_ : std::max(timer_deadline_, context_.horizon.passes_at(deadline_));
}

bool Link::timer_expired() {
  if (const Clock::time_point later = context_.horizon.earliest(deadline_);
      later > timer_deadline_) {
    run_timer_until(Timer::running, later);
    return true;
  }
  if (context_.horizon.passes_at(deadline_) > context_.now) return false;
  run_timer_until(Timer::due, kNever);
  wake();
  return true;
}

void Link::fire_timer() {
  if (core_.handshaking()) return end(Errc::tls_unfinished);
  if (!gets_callbacks()) return;
  call(Event::timer, [&] {
    cancel_timer();
    if (context_.handler.on_timer) context_.handler.on_timer(*this);
  });
}

}  // namespace holdfast::server
