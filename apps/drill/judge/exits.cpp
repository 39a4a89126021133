#include "judge/exits.hpp"

#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <set>

namespace drill {
namespace {

// An exit this soon after a fault may still be its consequence.
constexpr Nanos kAftermath = 2 * kSecond;

bool covers(const Incident& incident, const Exit& exit) {
  return exit.time >= incident.began && exit.time <= incident.ended + kAftermath;
}

// No fault excuses a crash. `starting` says that some process had to start at about that time.
bool can_cause(FaultKind kind, const Exit& exit, bool starting) {
  const bool killed = exit.signal == SIGKILL;
  const bool gave_up = exit.signal == 0 && exit.status != 0;
  switch (kind) {
    using enum FaultKind;
    case kill_worker:
      return killed && exit.of == Exit::Of::worker;
    case take_over:
      return gave_up && exit.of != Exit::Of::gateway;
    case disk_fail:
      return gave_up && (exit.of == Exit::Of::worker || starting);
    case disk_full:
    case daemon_kill:
    case daemon_freeze:
    case daemon_restart:
      return gave_up && starting;
    case run:  // The command may have stopped anything.
      return killed || exit.signal == 0;
    default:
      return false;
  }
}

std::optional<int> number_after(const std::string& line, std::string_view words) {
  const std::size_t at = line.find(words);
  if (at == std::string::npos) return {};
  return std::stoi(line.substr(at + words.size()));
}

}  // namespace

Exit Exit::from_wait_status(Nanos time, Of of, int wait_status) {
  if (WIFSIGNALED(wait_status)) return {.time = time, .of = of, .signal = WTERMSIG(wait_status)};
  return {.time = time, .of = of, .status = WEXITSTATUS(wait_status)};
}

std::optional<Exit> Exit::from_log(Nanos time, const std::string& line) {
  if (line.find(": worker ") == std::string::npos) return {};
  if (const auto signal = number_after(line, " was killed by signal ")) {
    return Exit{.time = time, .signal = *signal};
  }
  if (const auto status = number_after(line, " exited with status ")) {
    return Exit{.time = time, .status = *status};
  }
  return {};
}

std::string Exit::describe() const {
  constexpr std::array kNames{"a worker", "the gateway", "the old gateway"};
  const char* who = kNames.at(static_cast<std::size_t>(of));
  return signal != 0 ? fmt::format("{} was killed by signal {}", who, signal)
                     : fmt::format("{} exited with status {}", who, status);
}

std::vector<Exit> unexplained(const std::vector<Exit>& exits,
                              const std::deque<Incident>& incidents) {
  std::vector<Exit> found;
  std::set<const Incident*> spent;  // A kill-worker explains one death.
  for (const Exit& exit : exits) {
    const bool starting = std::ranges::any_of(incidents, [&](const Incident& incident) {
      const FaultKind kind = incident.fault.kind;
      return incident.mark != nullptr && kind != FaultKind::freeze &&
             kind != FaultKind::drop_state && covers(incident, exit);
    });
    const auto cause = std::ranges::find_if(incidents, [&](const Incident& incident) {
      return covers(incident, exit) && can_cause(incident.fault.kind, exit, starting) &&
             !spent.contains(&incident);
    });
    if (cause == incidents.end()) {
      found.push_back(exit);
    } else if (cause->fault.kind == FaultKind::kill_worker) {
      spent.insert(&*cause);
    }
  }
  return found;
}

}  // namespace drill
