#include "client/runs.hpp"

#include <linux/filter.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>

#include "order/time.hpp"

namespace holdfast::client {
namespace {

using control::HeaderWord;
using Clock = order::Time::clock;

constexpr std::ptrdiff_t kCrowd = 32;
constexpr std::int64_t kRunMs = 100;
constexpr std::int64_t kLastsMs = 1000;

std::int64_t now_ms() { return Clock::now().time_since_epoch() / std::chrono::milliseconds(1); }

// It spoke as soon as it had connected, and has yet to be read.
bool is_queued(const WaitingInput::Status& status) {
  return status.committed == 0 && status.arrived > 0 &&
         status.waits_since < status.opened_at + order::kAway;
}

// The program gives the index of a listener among those that share the port.
void attach_program(int listener, std::uint32_t run, std::uint32_t listeners) {
  constexpr auto kHeader = static_cast<std::uint32_t>(SKF_NET_OFF);
  constexpr std::uint32_t kV4Source = kHeader + 12;
  constexpr std::uint32_t kEndOfV6Source = kHeader + 20;
  std::array code = std::to_array<sock_filter>({
      {BPF_LD | BPF_B | BPF_ABS, 0, 0, kHeader},
      {BPF_JMP | BPF_JGE, 2, 0, 6 << 4},
      {BPF_LD | BPF_ABS, 0, 0, kV4Source},
      {BPF_JMP, 0, 0, 1},
      {BPF_LD | BPF_ABS, 0, 0, kEndOfV6Source},
      {BPF_ALU | BPF_ADD, 0, 0, run},
      {BPF_ALU | BPF_MOD, 0, 0, listeners},
      {BPF_RET | BPF_A, 0, 0, 0},
  });
  const sock_fprog program{static_cast<std::uint16_t>(code.size()), code.data()};
  setsockopt(listener, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF, &program, sizeof program);
}

}  // namespace

void begin_runs_if_crowded(const control::RecordMap& records,
                           std::span<const WaitingInput::Status> survey) {
  if (std::ranges::count_if(survey, is_queued) > kCrowd) {
    records.word(HeaderWord::runs_until) = now_ms() + kLastsMs;
  }
}

void prolong_runs_if_late(const control::RecordMap& records, const WaitingInput::Status& seen) {
  const auto until = records.word(HeaderWord::runs_until);
  if (until != 0 && now_ms() < until && is_queued(seen) &&
      seen.waits_since < Clock::now() - order::kAway) {
    until = now_ms() + kLastsMs;
  }
}

void steer(const control::RecordMap& records, int listener) {
  const std::int64_t until = records.word(HeaderWord::runs_until);
  if (until == 0) return;
  const std::int64_t now = now_ms();
  const std::uint32_t listeners = records.number(control::HeaderNumber::listeners);
  if (now < until && listeners > 1) {
    return attach_program(listener, static_cast<std::uint32_t>(now / kRunMs), listeners);
  }
  // The word is never cleared, since the service's other ports may still have their programs.
  const int unused = 0;
  setsockopt(listener, SOL_SOCKET, SO_DETACH_REUSEPORT_BPF, &unused, sizeof unused);
}

}  // namespace holdfast::client
