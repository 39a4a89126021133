#pragma once

#include <sys/types.h>

#include <functional>
#include <string>
#include <vector>

#include "clock.hpp"
#include "rig/cores.hpp"
#include "rig/namespace.hpp"

namespace drill {

struct Command {
  std::vector<std::string> argv;
  std::vector<std::string> environment;  // NAME=value; overrides the drill's own.
  const Namespace* where = nullptr;
  Cores cores;  // Empty keeps the caller's.
};

// A process and the group that it leads. Orphans come to the drill, as the first process of its
// PID namespace, so it can tell when a whole group has gone. The destructor kills the group.
class ProcessGroup {
 public:
  ProcessGroup(const Command& command, int output_fd);
  // Runs `work` in a forked copy of this process, which must have no other threads.
  explicit ProcessGroup(const std::function<void()>& work);
  ProcessGroup(const ProcessGroup&) = delete;
  ProcessGroup& operator=(const ProcessGroup&) = delete;
  ~ProcessGroup();

  [[nodiscard]] pid_t leader() const { return leader_; }
  [[nodiscard]] Nanos started() const { return started_; }
  void signal_all(int signal) const;
  void signal_leader(int signal) const;
  bool leader_exited();
  // True if the leader has exited with status 0.
  [[nodiscard]] bool succeeded() const { return status_ == 0; }
  // The leader's, once it has exited.
  [[nodiscard]] int wait_status() const { return status_; }
  // False if some member is still there at the deadline.
  bool wait_until_gone(Nanos deadline = kNever);

 private:
  void reap();

  pid_t leader_ = 0;
  Nanos started_ = 0;
  int status_ = -1;
  bool gone_ = false;
};

}  // namespace drill
