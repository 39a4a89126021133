#pragma once

#include <pthread.h>

#include <csignal>

namespace holdfast {

// For a thread of the library's, so that the application's signals go to its own threads. A fault
// stays deliverable, since a blocked one would end the process without calling its handler.
inline void block_signals() {
  sigset_t signals;
  sigfillset(&signals);
  for (const int fault : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT}) sigdelset(&signals, fault);
  pthread_sigmask(SIG_SETMASK, &signals, nullptr);
}

}  // namespace holdfast
