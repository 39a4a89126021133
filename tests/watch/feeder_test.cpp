#include <gtest/gtest.h>
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <latch>
#include <string>

#include "holdfast/unique_fd.hpp"
#include "watch/systemd_feeder.hpp"

namespace holdfast::watch {
namespace {

TEST(Feeder, GoesOnWhileTheJudgementOfTheLoopIsHeldUp) {
  const std::string path = testing::TempDir() + "holdfast-notify-" + std::to_string(getpid());
  const UniqueFd systemd(socket(AF_UNIX, SOCK_DGRAM, 0));
  sockaddr_un address{.sun_family = AF_UNIX};
  path.copy(static_cast<char*>(address.sun_path), sizeof address.sun_path - 1);
  unlink(path.c_str());
  ASSERT_EQ(bind(systemd.get(), reinterpret_cast<sockaddr*>(&address), sizeof address), 0);
  const timeval patience{.tv_sec = 20};
  setsockopt(systemd.get(), SOL_SOCKET, SO_RCVTIMEO, &patience, sizeof patience);
  const auto next = [&] {
    std::array<char, 64> text{};
    recv(systemd.get(), text.data(), text.size() - 1, 0);
    return std::string(text.data());
  };
  // NOLINTBEGIN(concurrency-mt-unsafe): there is no other thread yet.
  setenv("NOTIFY_SOCKET", path.c_str(), 1);
  setenv("WATCHDOG_USEC", "80000", 1);
  unsetenv("WATCHDOG_PID");
  // NOLINTEND(concurrency-mt-unsafe)

  std::latch thaw(1);
  const std::jthread feeder = feed_systemd([&] {
    thaw.wait();
    return true;
  });
  for (int feeds = 0; feeds < 3 && !HasFailure(); ++feeds) EXPECT_EQ(next(), "WATCHDOG=1");
  thaw.count_down();
  std::string said;
  while ((said = next()) == "WATCHDOG=1") {
  }
  EXPECT_EQ(said, "WATCHDOG=trigger");
  unlink(path.c_str());
}

}  // namespace
}  // namespace holdfast::watch
