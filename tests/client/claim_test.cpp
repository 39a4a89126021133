// A socket that dies while it is being claimed.
#include <poll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <functional>
#include <utility>
#include <vector>

#include "stage.hpp"

namespace {

// Each runs once, with the socket, at this thread's next call.
thread_local std::function<void(int)> before_next_call;
thread_local std::function<void(int)> after_next_call;

}  // namespace

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name): libc's names are reserved.
extern "C" int getpeername(int fd, sockaddr* peer, socklen_t* size) noexcept {
  if (const auto fault = std::exchange(before_next_call, nullptr)) fault(fd);
  const auto result = static_cast<int>(syscall(SYS_getpeername, fd, peer, size));
  if (const auto fault = std::exchange(after_next_call, nullptr)) fault(fd);
  return result;
}

namespace holdfast {
namespace {

void disconnect(int socket) {
  const sockaddr nobody{.sa_family = AF_UNSPEC};
  EXPECT_EQ(connect(socket, &nobody, sizeof nobody), 0);
}

// The library asks for the peer once before its call to the filter, and once after.
class Claiming : public Stage {
 protected:
  void accept_nothing() {
    wait_until([&] { return owner_.accept(listener_.get(), 1).empty() && !after_next_call; });
  }

  void expect_service() {
    std::vector<Session> sessions;
    wait_until([&] { return !(sessions = owner_.process_events().accepted).empty(); });
    EXPECT_EQ(read_from(sessions[0], 6), "debit;");
    sessions[0].commit(6);
    write_to(sessions[0], "ok");
    EXPECT_EQ(peer_.receive(2), "ok");
  }

  const Peer peer_;
};

TEST_F(Claiming, AConnectionWhoseSocketIsDestroyedJustAfterTheCallIsStillServed) {
  peer_.send("debit;");
  after_next_call = [](int /*socket*/) { before_next_call = disconnect; };
  accept_nothing();
  expect_service();
}

TEST_F(Claiming, APeerThatRedialsFromTheSamePortJustBeforeTheCallIsServed) {
  const auto redial = [&](int /*socket*/) {
    sockaddr_storage own{};
    sockaddr_storage gateway{};
    socklen_t size = sizeof own;
    ASSERT_EQ(getsockname(peer_.fd(), reinterpret_cast<sockaddr*>(&own), &size), 0);
    ASSERT_EQ(getpeername(peer_.fd(), reinterpret_cast<sockaddr*>(&gateway), &size), 0);
    disconnect(peer_.fd());
    ASSERT_EQ(bind(peer_.fd(), reinterpret_cast<sockaddr*>(&own), size), 0);
    ASSERT_EQ(connect(peer_.fd(), reinterpret_cast<sockaddr*>(&gateway), size), 0);
    peer_.send("debit;");
  };
  // The dead socket is claimed alone, and the owner's first attempts find the new one still open.
  UniqueFd dead;
  wait_until([&] { return dead = UniqueFd(::accept(listener_.get(), nullptr, nullptr)), !!dead; });
  after_next_call = [&](int /*socket*/) { after_next_call = redial; };
  EXPECT_ERROR(owner_.claim(std::move(dead)), Errc::reset_by_peer);
  for (pollfd event{.fd = owner_.event_fd(), .events = POLLIN}; poll(&event, 1, 100) == 1;) {
    ASSERT_TRUE(owner_.process_events().accepted.empty());
  }
  accept_nothing();
  expect_service();
}

}  // namespace
}  // namespace holdfast
