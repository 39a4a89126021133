// exit() has libcrypto free its state while other threads still run. A call that failed for that
// reason would be blamed on its session, and one that is under way could crash.
#pragma once

namespace holdfast::tls {

// Hold one around each use of libcrypto. Once the process is exiting, it throws ProcessFailure.
class ExitGate {
 public:
  // Call it after libcrypto has been initialized, so that the gate closes before the clean-up.
  static void close_at_exit();

  ExitGate();
  ExitGate(const ExitGate&) = delete;
  ExitGate& operator=(const ExitGate&) = delete;
  ~ExitGate();
};

}  // namespace holdfast::tls
