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
  // One that is not dead may have other stores to hand over, so only its `loop` thread gives way.
  Confinement(pid_t process, std::optional<pid_t> loop);
  Confinement(const Confinement&) = delete;
  Confinement& operator=(const Confinement&) = delete;
  ~Confinement();

 private:
  pid_t process_;
  cpu_set_t before_{};
  cpu_set_t one_{};
  std::vector<pid_t> lowered_;
};

}  // namespace holdfast::server
