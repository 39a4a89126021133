// Puts filter/exit_guard.hpp on the control groups of applications.
#pragma once

#include <sys/types.h>

#include <map>
#include <mutex>

#include "daemon/datapath/tables.hpp"
#include "protocol/calls.hpp"

namespace holdfast::daemon {

// Safe from any thread. The maps that it uses are shared by all generations of tables.
class ExitGuard {
 public:
  // Says whether the process's group has the guard now. A group that holds the daemon too may be
  // the whole machine's, where the guards of short-lived network namespaces would pile up. So only
  // the daemon of the first namespace guards such a group.
  bool cover(const Tables& tables, pid_t process);
  // The guard acts only on the sockets that it has been given.
  static void add(const Tables& tables, int socket, filter::OwnSocket kind);
  // The other groups end with their applications.
  static void leave_shared_groups();

 private:
  void attach(const Tables& tables, const std::string& group);

  std::mutex mutex_;
  std::optional<Program> program_;
  std::string last_problem_;
};

// The calls for the sockets that are open already, which an earlier release may have let in.
std::vector<protocol::Call> sessions_to_guard(const Tables& tables);
void write_exits(const Tables& tables, const std::map<u32, filter::Exit>& interfaces);

}  // namespace holdfast::daemon
