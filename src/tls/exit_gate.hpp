// exit() has libcrypto free its state while other threads still run. A call that failed for that
// reason would be blamed on its session, and one that is under way could crash.
#pragma once

namespace holdfast::tls {

// Hold one around each use of OpenSSL. Once the process is exiting, it throws ProcessFailure.
class ExitGate {
 public:
  // For destructors, which cannot throw.
  static void unless_exiting(auto release) {
    if (!enter()) return;
    release();
    leave();
  }

  ExitGate();
  ExitGate(const ExitGate&) = delete;
  ExitGate& operator=(const ExitGate&) = delete;
  ~ExitGate() { leave(); }

 private:
  static bool enter();
  static void leave();
};

}  // namespace holdfast::tls
