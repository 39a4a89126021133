#include "watch/watchdog.hpp"

#include <fmt/format.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>
#include <iterator>
#include <sstream>
#include <string>
#include <system_error>
#include <vector>

#include "store/lease.hpp"

namespace holdfast::watch {
namespace {

using namespace std::chrono_literals;
using State = Sighting::State;

// Among the fields of proc_pid_stat(5) that follow the name.
constexpr std::size_t kUserTicks = 11;
constexpr std::size_t kSystemTicks = 12;

std::string read_text(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::string text;
  std::getline(file, text, '\0');
  return text;
}

// What the kernel says in the folder of a thread or a process.
struct Stat {
  explicit Stat(const std::filesystem::path& folder) {
    const std::string stat = read_text(folder / "stat");
    std::istringstream rest(stat.substr(stat.rfind(')') + 1));
    const std::vector<std::string> fields(std::istream_iterator<std::string>(rest), {});
    if (fields.size() <= kSystemTicks) return;
    letter = fields[0][0];
    processor_time = (std::stoll(fields[kUserTicks]) + std::stoll(fields[kSystemTicks])) *
                     (Duration(1s) / sysconf(_SC_CLK_TCK));
  }

  char letter = 0;  // Zero if it is hidden.
  Duration processor_time{};
};

// A thread in a frozen control group seems to sleep, and only the place gives it away.
State state_of(char letter, std::string_view place) {
  const bool in_freezer =
      place == "do_freezer_trap" || place == "get_signal" || place == "__refrigerator";
  if (letter == 'R') return State::runnable;
  if (letter == 'T' || (in_freezer && letter != 't')) return State::frozen;
  return letter == 'S' ? State::asleep : State::excused;
}

// A parent learns this even if /proc hides the process.
bool is_stopped_child(pid_t process) {
  siginfo_t news{};
  return process > 0 && waitid(P_PID, process, &news, WSTOPPED | WNOHANG | WNOWAIT) == 0 &&
         news.si_pid == process && news.si_code == CLD_STOPPED;
}

// The watcher may itself be one of the threads.
bool has_runnable_thread(const std::filesystem::path& tasks) {
  std::error_code gone;
  for (std::filesystem::directory_iterator task(tasks, gone); !gone && task != end(task);
       task.increment(gone)) {
    if (task->path().filename() != std::to_string(gettid()) && Stat(*task).letter == 'R') {
      return true;
    }
  }
  return false;
}

Sighting look_at(pid_t process, pid_t thread) {
  const std::filesystem::path whole = fmt::format("/proc/{}", process);
  const std::filesystem::path folder = whole / "task" / std::to_string(thread);
  const Stat stat(folder);
  if (stat.letter == 0) return {is_stopped_child(process) ? State::frozen : State::hidden};
  State state = state_of(stat.letter, read_text(folder / "wchan"));
  if (state == State::asleep && has_runnable_thread(whole / "task")) state = State::behind;
  return {state, stat.processor_time, Stat(whole).processor_time};
}

// The loop and its ticker as one loop, which ought never to sleep for long.
std::uint64_t beat_of_process(const Pulse& pulse) {
  const std::uint64_t beat = pulse.beat;
  const std::uint64_t tick = pulse.tick;
  const bool is_watched =
      tick >> Pulse::kTickBits == pulse.holder && Pulse::phase_of(beat) != Phase::unwatched;
  return (beat + tick) << Pulse::kPhaseBits |
         static_cast<std::uint64_t>(is_watched ? Phase::sleeping : Phase::unwatched);
}

}  // namespace

Verdict Watchdog::judge(const Pulse& pulse, pid_t process) {
  const Time now = Time::clock::now();
  const Duration limit = 1ms * pulse.limit_ms.load();
  if (now < next_look_ || limit == 0s) return Verdict::turning;
  next_look_ = now + (kPeriod / 2);
  const Duration length =
      stall_.observe(now, pulse.beat, limit / 4, [&] { return look_at(process, pulse.thread); });
  const Duration stillness = stillness_.observe(now, beat_of_process(pulse), limit / 4,
                                                [&] { return look_at(process, pulse.ticker); });
  if (std::max(length, stillness) < limit + deference_) return Verdict::turning;
  return stall_.is_hang() && stillness < limit * 3 / 4 ? Verdict::hung : Verdict::frozen;
}

void report_hang(const Pulse& pulse, const std::filesystem::path& store) try {
  const store::Lease::Watch lease(store);
  if (Pulse& shared = Pulse::in(lease.pulse()); shared.holder == pulse.holder) {
    shared.crash.faulted = true;
  }
} catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): it then counts as a kill.
}

}  // namespace holdfast::watch
