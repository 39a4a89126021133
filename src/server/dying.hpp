// What a successor does about a process that takes long to die.
#pragma once

#include <sched.h>
#include <sys/types.h>

#include <optional>
#include <vector>

namespace holdfast::server {

// It keeps its locks and sockets until the dump is written, and will never run again.
bool is_dumping_core(pid_t process);

// Keeps a process that is ending out of the calling thread's way while this lives. Freeing its
// memory and closing its sockets would otherwise take half of the processors' time. It gets one
// processor, and there only the time that nobody wants. journal/dying-predecessor.md has the
// rivals.
class Confinement {
 public:
  // With so many processors, the calling thread keeps off the crowded one throughout.
  static constexpr int kPlenty = 8;

  // One that is not dead may have other stores to hand over, so only its `loop` thread gives way.
  Confinement(pid_t process, std::optional<pid_t> loop);
  Confinement(const Confinement&) = delete;
  Confinement& operator=(const Confinement&) = delete;
  ~Confinement();

 private:
  void step_off();

  pid_t process_;
  cpu_set_t before_{};
  cpu_set_t one_{};
  std::vector<pid_t> lowered_;
  // The calling thread's processors, with and without that one.
  cpu_set_t own_{};
  cpu_set_t others_{};
  bool keeps_off_ = false;
};

}  // namespace holdfast::server
