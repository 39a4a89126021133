#pragma once

#include <sys/signalfd.h>
#include <unistd.h>

#include <csignal>

#include "base/check.hpp"
#include "holdfast/unique_fd.hpp"

namespace holdfast::server {

// Turns the supervisor's signals into a descriptor for as long as it lives.
class Signals {
 public:
  Signals() {
    sigset_t set;
    sigemptyset(&set);
    for (const int signal : {SIGTERM, SIGINT, SIGCHLD}) sigaddset(&set, signal);
    pthread_sigmask(SIG_BLOCK, &set, &before_);
    fd_.reset(check(signalfd(-1, &set, SFD_NONBLOCK | SFD_CLOEXEC), "create a signalfd"));
  }
  ~Signals() { pthread_sigmask(SIG_SETMASK, &before_, nullptr); }

  [[nodiscard]] int fd() const { return fd_.get(); }
  bool stop_asked() {
    for (signalfd_siginfo info{}; read(fd(), &info, sizeof info) == sizeof info;) {
      stop_asked_ = stop_asked_ || info.ssi_signo != SIGCHLD;
    }
    return stop_asked_;
  }

 private:
  sigset_t before_{};
  UniqueFd fd_;
  bool stop_asked_ = false;
};

}  // namespace holdfast::server
