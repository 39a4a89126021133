#include "server/dying.hpp"

#include <fmt/format.h>
#include <sys/resource.h>
#include <unistd.h>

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
  if (!lowered_.empty()) step_off();
}

// The scheduler is slow to take a thread away from the crowded processor.
void Confinement::step_off() {
  sched_getaffinity(0, sizeof own_, &own_);
  cpu_set_t crowded;
  CPU_AND(&crowded, &own_, &one_);
  CPU_XOR(&others_, &own_, &crowded);
  keeps_off_ = sched_setaffinity(0, sizeof others_, &others_) == 0 && CPU_COUNT(&own_) >= kPlenty;
  if (!keeps_off_) sched_setaffinity(0, sizeof own_, &own_);
}

Confinement::~Confinement() {
  for (const pid_t thread : threads_of(process_)) {
    if (std::ranges::count(lowered_, thread) > 0) change_policy(thread, SCHED_IDLE, SCHED_OTHER);
    move_thread(thread, one_, before_);
  }
  if (!keeps_off_) return;
  // Those that it has started meanwhile have inherited the setting.
  for (const pid_t thread : threads_of(getpid())) move_thread(thread, others_, own_);
}

}  // namespace holdfast::server
