#include "daemon/sessions/handshakes.hpp"

#include <algorithm>
#include <array>

#include "protocol/handshake.hpp"

namespace holdfast::daemon {
namespace {

// The kernel's own schedule, by the age of the SYN-ACK.
constexpr std::array<Millis, 5> kRepeatsMs{1000, 3000, 7000, 15'000, 31'000};
constexpr Millis kHalfOpenMs = 63'000;
// A listener may outlive its owner's connection to us by a moment.
constexpr Millis kLingerMs = 1000;
constexpr Millis kRestFactor = 20;  // A multiple of the CPU time that a look has taken.

}  // namespace

bool is_repeat_due(Millis sent_at, Millis looked_at, Millis time) {
  const auto has_come = [&](Millis age) {
    return sent_at + age > looked_at && sent_at + age <= time;
  };
  return time - sent_at < kHalfOpenMs && std::ranges::any_of(kRepeatsMs, has_come);
}

// Outside an outage, a handshake with no request socket has a SYN cookie. Repeating those would
// multiply a flood. The filter passes over one that the kernel repeats itself.
void Handshakes::repeat_due(Millis outage_ended_at) {
  const Millis time = now();
  if (time < rests_until_) return;
  const Millis lost_at = lost_at_;
  if (std::exchange(handled_loss_at_, lost_at) != lost_at) looked_at_ = 0;
  const Millis last_answer_at = std::min(std::max(lost_at + kLingerMs, outage_ended_at), time);
  if (looked_at_ > last_answer_at + kRepeatsMs.back()) return;
  const Millis cpu_time = thread_cpu_time();
  std::vector<protocol::Call> calls;
  const auto setup = datapath_.setup();
  (*setup->tables)["hf_openings"].for_each<Flow, protocol::Opening>(
      [&](const Flow& flow, const protocol::Opening& opening) {
        if (opening.ours_at != 0 && opening.ours_at <= last_answer_at &&
            is_repeat_due(opening.ours_at, looked_at_, time)) {
          calls.push_back({.flow = flow});
        }
      });
  looked_at_ = time;
  datapath_.call(protocol::Op::tick, calls);
  rests_until_ = time + kRestFactor * (thread_cpu_time() - cpu_time);
}

}  // namespace holdfast::daemon
