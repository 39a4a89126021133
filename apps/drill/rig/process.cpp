#include "rig/process.hpp"

#include <spawn.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <future>

#include "base/check.hpp"

namespace drill {
namespace {

using holdfast::check;

std::vector<char*> pointers_to(std::vector<std::string>& strings) {
  std::vector<char*> pointers(strings.size() + 1);
  std::ranges::transform(strings, pointers.begin(), [](std::string& text) { return text.data(); });
  return pointers;
}

std::vector<std::string> with_inherited(std::vector<std::string> environment) {
  for (char** inherited = environ; *inherited != nullptr; ++inherited) {
    const std::string_view entry = *inherited;
    const std::string_view name = entry.substr(0, entry.find('=') + 1);
    if (std::ranges::none_of(environment, [&](auto& own) { return own.starts_with(name); })) {
      environment.emplace_back(entry);
    }
  }
  return environment;
}

// The child inherits this thread's namespace and cores.
pid_t spawn_from_this_thread(Command command, int output_fd) {
  if (command.where != nullptr) command.where->enter();
  if (!command.cores.empty()) pin_to(command.cores);
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, output_fd, STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, output_fd, STDERR_FILENO);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETPGROUP);
  std::vector<std::string> environment = with_inherited(command.environment);
  pid_t pid = 0;
  const int error = posix_spawnp(&pid, command.argv[0].c_str(), &actions, &attributes,
                                 pointers_to(command.argv).data(), pointers_to(environment).data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error != 0) throw std::system_error(error, std::generic_category(), "run " + command.argv[0]);
  return pid;
}

}  // namespace

ProcessGroup::ProcessGroup(const Command& command, int output_fd) : started_(now()) {
  leader_ = std::async(std::launch::async, spawn_from_this_thread, command, output_fd).get();
}

ProcessGroup::ProcessGroup(const std::function<void()>& work) : started_(now()) {
  leader_ = check(fork(), "fork");
  setpgid(leader_, leader_);  // In both processes, so that it holds whichever runs first.
  if (leader_ != 0) return;
  try {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    work();
    _exit(0);
  } catch (const std::exception& error) {
    fmt::print(stderr, "holdfast-drill: {}\n", error.what());
    _exit(1);
  }
}

ProcessGroup::~ProcessGroup() {
  signal_all(SIGKILL);
  wait_until_gone();
}

void ProcessGroup::signal_all(int signal) const {
  if (!gone_) kill(-leader_, signal);
}

void ProcessGroup::signal_leader(int signal) const {
  if (status_ < 0) kill(leader_, signal);
}

void ProcessGroup::reap() {
  while (!gone_) {
    int status = 0;
    const pid_t pid = waitpid(-leader_, &status, WNOHANG);
    if (pid == 0) return;
    if (pid == leader_) status_ = status;
    gone_ = pid < 0;
  }
}

bool ProcessGroup::leader_exited() {
  reap();
  return status_ >= 0;
}

bool ProcessGroup::wait_until_gone(Nanos deadline) {
  for (reap(); !gone_ && now() < deadline; reap()) nap(kMillisecond / 2);
  return gone_;
}

}  // namespace drill
