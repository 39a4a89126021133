#include "client/runs.hpp"

#include <linux/filter.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <utility>

#include "order/time.hpp"

namespace holdfast::client {
namespace {

using control::HeaderWord;
using Clock = order::Time::clock;

constexpr std::ptrdiff_t kCrowd = 32;
constexpr std::ptrdiff_t kChain = 2;
// Each change of worker costs the queue a few syncs, and each run leaves one worker its sessions.
constexpr std::int64_t kLongestRunMs = 1000;
constexpr std::size_t kMostInARun = 1000;
constexpr std::int64_t kBetweenProgramsMs = 100;
// The low bits of the word count the runs that were full. So the runs last for 1 to 2 s.
constexpr std::int64_t kFullRuns = 1023;
constexpr std::int64_t kLastsMs = 2048;

std::int64_t now_ms() { return Clock::now().time_since_epoch() / std::chrono::milliseconds(1); }

void prolong(std::atomic_ref<std::int64_t> until) {
  std::int64_t seen = until;
  const std::int64_t next = ((now_ms() + kLastsMs) & ~kFullRuns) | (seen & kFullRuns);
  if (next != seen) until.compare_exchange_strong(seen, next);
}

bool are_on(std::int64_t until) { return now_ms() < (until & ~kFullRuns); }

std::int64_t run_by(std::int64_t until, std::int64_t now) {
  return (until & kFullRuns) + now / kLongestRunMs;
}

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
  constexpr std::uint32_t kGoldenRatio = 0x9E37'79B1;
  std::array code = std::to_array<sock_filter>({
      {BPF_LD | BPF_B | BPF_ABS, 0, 0, kHeader},
      {BPF_JMP | BPF_JGE, 2, 0, 6 << 4},
      {BPF_LD | BPF_ABS, 0, 0, kV4Source},
      {BPF_JMP, 0, 0, 1},
      {BPF_LD | BPF_ABS, 0, 0, kEndOfV6Source},
      {BPF_ALU | BPF_MUL, 0, 0, kGoldenRatio},  // Branches' addresses often end alike.
      {BPF_ALU | BPF_RSH, 0, 0, 16},
      {BPF_ALU | BPF_MUL, 0, 0, listeners},
      {BPF_ALU | BPF_RSH, 0, 0, 16},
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
  const auto until = records.word(HeaderWord::runs_until);
  if (std::ranges::count_if(survey, is_queued) > (are_on(until) ? kChain : kCrowd)) prolong(until);
}

void prolong_runs_if_late(const control::RecordMap& records, const WaitingInput::Status& seen) {
  const auto until = records.word(HeaderWord::runs_until);
  if (until != 0 && is_queued(seen) && are_on(until) &&
      seen.waits_since < Clock::now() - order::kAway) {
    prolong(until);
  }
}

void steer(const control::RecordMap& records, int listener, std::size_t accepted) {
  const auto word = records.word(HeaderWord::runs_until);
  std::int64_t until = word;
  if (until == 0) return;
  const std::int64_t now = now_ms();
  thread_local std::int64_t counted_run = 0;
  thread_local std::size_t count = 0;
  if (const std::int64_t run = run_by(until, now); std::exchange(counted_run, run) != run)
    count = 0;
  count += accepted;
  if (count >= kMostInARun && are_on(until)) {
    const std::int64_t next = (until & ~kFullRuns) | ((until + 1) & kFullRuns);
    if (word.compare_exchange_strong(until, next)) until = next;
  }
  // The kernel compiles each program, which takes longer than to serve a connection.
  thread_local std::array<std::int64_t, 4> last{};
  const std::array<std::int64_t, 4> present{listener, are_on(until) ? 1 : 0, run_by(until, now),
                                            now / kBetweenProgramsMs};
  if (std::exchange(last, present) == present) return;
  const std::uint32_t listeners = records.number(control::HeaderNumber::listeners);
  if (are_on(until) && listeners > 1) {
    return attach_program(listener, static_cast<std::uint32_t>(run_by(until, now)), listeners);
  }
  // The word is never cleared, since the service's other ports may still have their programs.
  const int unused = 0;
  setsockopt(listener, SOL_SOCKET, SO_DETACH_REUSEPORT_BPF, &unused, sizeof unused);
}

}  // namespace holdfast::client
