// Puts filter/exit_guard.hpp on the control groups of applications.
#pragma once

#include <sys/types.h>

#include <mutex>
#include <set>

#include "daemon/datapath/tables.hpp"

namespace holdfast::daemon {

// Safe from any thread. The maps that it uses are shared by all generations of tables.
class ExitGuard {
 public:
  // Says whether the process's group has the guard now. A group that holds the daemon too is left
  // alone: it is the whole machine's or a login's, and does not end with the application.
  bool cover(const Tables& tables, pid_t process);
  // The guard acts only on the sockets that it has been given.
  static void add(const Tables& tables, int socket);

 private:
  void attach(const Tables& tables, const std::string& group);

  std::mutex mutex_;
  std::optional<Program> program_;
  std::string last_problem_;
};

void write_exits(const Tables& tables, const std::set<u32>& interfaces);

}  // namespace holdfast::daemon
