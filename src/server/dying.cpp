#include "server/dying.hpp"

#include <fmt/format.h>
#include <sys/resource.h>

#include <algorithm>
#include <cerrno>
#include <filesystem>
#include <fstream>
#include <string>

namespace holdfast::server {
namespace {

std::vector<pid_t> threads_of(pid_t process) {
  std::vector<pid_t> threads;
  std::error_code gone;
  for (std::filesystem::directory_iterator task(fmt::format("/proc/{}/task", process), gone);
       !gone && task != end(task); task.increment(gone)) {
    threads.push_back(std::stoi(task->path().filename()));
  }
  return threads;
}

// The comparison spares a thread that has its own setting, and a new process with the same number.
void move_thread(pid_t thread, const cpu_set_t& from, const cpu_set_t& to) {
  cpu_set_t has;
  if (sched_getaffinity(thread, sizeof has, &has) == 0 && CPU_EQUAL(&has, &from)) {
    sched_setaffinity(thread, sizeof to, &to);
  }
}

bool change_policy(pid_t thread, int from, int to) {
  const sched_param none{};
  return sched_getscheduler(thread) == from && sched_setscheduler(thread, to, &none) == 0;
}

// Leaving SCHED_IDLE needs the same right as raising a priority. On a busy host, a thread that
// stayed there would take half a minute to end.
bool could_be_raised(pid_t thread) {
  errno = 0;
  const int nice = getpriority(PRIO_PROCESS, thread);
  return errno == 0 && setpriority(PRIO_PROCESS, thread, nice - 1) == 0 &&
         setpriority(PRIO_PROCESS, thread, nice) == 0;
}

// The scheduler brings no thread to the busiest processor, but is slow to take one away from it.
void step_off(const cpu_set_t& crowded) {
  cpu_set_t own;
  const int here = sched_getcpu();
  if (here < 0 || !CPU_ISSET(here, &crowded) || sched_getaffinity(0, sizeof own, &own) < 0) return;
  cpu_set_t others = own;
  CPU_CLR(here, &others);
  if (sched_setaffinity(0, sizeof others, &others) == 0) sched_setaffinity(0, sizeof own, &own);
}

}  // namespace

bool is_dumping_core(pid_t process) {
  std::ifstream status(fmt::format("/proc/{}/status", process));
  std::string line;
  while (std::getline(status, line) && !line.starts_with("CoreDumping:")) {
  }
  return line == "CoreDumping:\t1";
}

Confinement::Confinement(pid_t process, std::optional<pid_t> loop) : process_(process) {
  sched_getaffinity(process, sizeof before_, &before_);
  one_ = before_;
  for (int each = 0; CPU_COUNT(&one_) > 1; ++each) CPU_CLR(each, &one_);
  for (const pid_t thread : threads_of(process)) {
    if (loop.value_or(thread) == thread && could_be_raised(thread) &&
        change_policy(thread, SCHED_OTHER, SCHED_IDLE)) {
      lowered_.push_back(thread);
    }
    move_thread(thread, before_, one_);
  }
  // Without SCHED_IDLE there, this was measured to lengthen the stall.
  if (!lowered_.empty()) step_off(one_);
}

Confinement::~Confinement() {
  for (const pid_t thread : threads_of(process_)) {
    if (std::ranges::count(lowered_, thread) > 0) change_policy(thread, SCHED_IDLE, SCHED_OTHER);
    move_thread(thread, one_, before_);
  }
}

}  // namespace holdfast::server
