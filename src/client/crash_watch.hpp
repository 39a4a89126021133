// Tells the application's own crashes from deaths that came from outside.
//
// A session earns strikes for each death of the process while the application is working on it, and
// is reset when it has kStrikesToReset. It loses them all when it makes progress.
#pragma once

#include <atomic>
#include <cstdint>
#include <optional>

namespace holdfast::client {

// A death by SIGKILL or exit() proves little, since it has to land somewhere. It still counts,
// because a message may make the process exhaust its memory or hang until a watchdog kills it.
constexpr std::uint32_t kStrikesForADeath = 1;
// In all, for a fault or an abort() of the working thread's own.
constexpr std::uint32_t kStrikesForACrash = 4;
constexpr std::uint32_t kStrikesToReset = 3 * kStrikesForACrash;

// If this thread crashes, the strikes that a crash has over a death are added to `counter`, which
// should outlive the process. An empty one stops that. The first call takes each fatal signal that
// has no handler yet, and the signal still ends the process as it would have.
void charge_crashes_to(std::optional<std::atomic_ref<std::uint32_t>> counter);

struct CrashSigns {
  std::atomic<bool> faulted;
  std::atomic<bool> threw;  // The fault was std::terminate(), for an exception that nobody caught.
};

// While this lives, a crash of any thread sets the signs, and the first sets `thread` from zero to
// its own id. Both should outlive the process. It takes the fatal signals as above, and gives the
// calling thread a stack on which to handle them.
class CrashFlag {
 public:
  CrashFlag(CrashSigns& signs, std::atomic<std::int32_t>& thread);
  CrashFlag(const CrashFlag&) = delete;
  CrashFlag& operator=(const CrashFlag&) = delete;
  ~CrashFlag();

  // Without one, a thread that overflows its stack dies as if it had been killed.
  static void give_thread_a_stack();

  // These are safe in a signal's handler.
  void note_fault(std::int32_t thread) const;
  void note_exception(bool is_uncaught) const { signs_.threw = is_uncaught; }

 private:
  CrashSigns& signs_;
  std::atomic<std::int32_t>& thread_;
};

// Lets the program survive a file of version records that is cut short. Any other SIGBUS goes on to
// the handler that the program had at the first call.
void watch_bus_errors();
// The same for other mappings. `absorb` is called in the handler, and gives true for one of its
// own.
void watch_bus_errors(bool (*absorb)(const void* address));

}  // namespace holdfast::client
