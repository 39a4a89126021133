// Preloaded, it keeps a process alive for a moment after every other exit handler has run.
#include <unistd.h>

#include <string_view>

namespace {

[[gnu::destructor]] void linger() {
  constexpr std::string_view kLine = "exiting\n";
  constexpr useconds_t kHalfASecond = 500'000;
  if (write(STDOUT_FILENO, kLine.data(), kLine.size()) > 0) usleep(kHalfASecond);
}

}  // namespace
