#include "watch/watchdog.hpp"

#include <fmt/format.h>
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

std::string read_about(pid_t process, pid_t thread, std::string_view name) {
  std::ifstream file(fmt::format("/proc/{}/task/{}/{}", process, thread, name));
  std::string text;
  std::getline(file, text, '\0');
  return text;
}

// A thread in a frozen control group seems to sleep, and only the place gives it away.
State state_of(char letter, std::string_view place) {
  const bool in_freezer =
      place == "do_freezer_trap" || place == "get_signal" || place == "__refrigerator";
  if (letter == 'R') return State::runnable;
  if (letter == 'T' || (in_freezer && letter != 't')) return State::frozen;
  return letter == 'S' ? State::asleep : State::excused;
}

Sighting look_at(pid_t process, pid_t thread) {
  const std::string stat = read_about(process, thread, "stat");
  std::istringstream rest(stat.substr(stat.rfind(')') + 1));
  const std::vector<std::string> fields(std::istream_iterator<std::string>(rest), {});
  if (fields.size() <= kSystemTicks) return {};
  const std::int64_t ticks = std::stoll(fields[kUserTicks]) + std::stoll(fields[kSystemTicks]);
  return {state_of(fields[0][0], read_about(process, thread, "wchan")),
          ticks * (Duration(1s) / sysconf(_SC_CLK_TCK))};
}

}  // namespace

Verdict Watchdog::judge(const Pulse& pulse, pid_t process) {
  const Time now = Time::clock::now();
  const Duration limit = 1ms * pulse.limit_ms.load();
  if (now < next_look_ || limit == 0s) return Verdict::turning;
  next_look_ = now + (kPeriod / 2);
  const Duration length =
      stall_.observe(now, pulse.beat, limit / 4, [&] { return look_at(process, pulse.thread); });
  if (length < limit + deference_) return Verdict::turning;
  return stall_.is_hang() ? Verdict::hung : Verdict::frozen;
}

void report_hang(const Pulse& pulse, const std::filesystem::path& store) try {
  const store::Lease::Watch lease(store);
  if (Pulse& shared = Pulse::in(lease.pulse()); shared.holder == pulse.holder) {
    shared.crash.faulted = true;
  }
} catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): it then counts as a kill.
}

}  // namespace holdfast::watch
