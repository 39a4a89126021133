// Lets a test stop a program's clocks, so that no timer comes due before the test is ready for it.
// They stand still while the file that HALTED_CLOCK names exists, and then jump to the true time.
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <cstdint>
#include <cstdlib>
#include <ctime>

#include "next_symbol.hpp"

extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  constexpr std::int64_t kNanoseconds = 1'000'000'000;
  static std::array<std::atomic<std::int64_t>, 2> halted_at;

  const int result = NEXT_SYMBOL(clock_gettime)(clock, time);
  const char* const file = secure_getenv("HALTED_CLOCK");
  if (result != 0 || file == nullptr || (clock != CLOCK_MONOTONIC && clock != CLOCK_REALTIME)) {
    return result;
  }
  auto& halt = halted_at[clock == CLOCK_MONOTONIC ? 0 : 1];
  const int saved_errno = errno;
  std::int64_t earlier = 0;
  if (access(file, F_OK) != 0) {
    halt = 0;
  } else if (!halt.compare_exchange_strong(earlier,
                                           (time->tv_sec * kNanoseconds) + time->tv_nsec)) {
    *time = {.tv_sec = earlier / kNanoseconds, .tv_nsec = earlier % kNanoseconds};
  }
  errno = saved_errno;
  return 0;
}
