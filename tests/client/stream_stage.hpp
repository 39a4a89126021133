// A Stage with one Stream and its peer.
#pragma once

#include <poll.h>
#include <sys/epoll.h>

#include <array>

#include "holdfast/stream.hpp"
#include "stage.hpp"

namespace holdfast {

// What a loop that has no timer would see of a Stream.
class Watcher {
 public:
  explicit Watcher(const Stream& stream) {
    epoll_event wanted{.events = EPOLLIN | EPOLLOUT | EPOLLET};
    EXPECT_EQ(epoll_ctl(poller_.get(), EPOLL_CTL_ADD, stream.session()->fd(), &wanted), 0);
    static_cast<void>(take_event());
  }

  [[nodiscard]] bool take_event() const {
    epoll_event event{};
    return epoll_wait(poller_.get(), &event, 1, 0) == 1;
  }

  // Pumps on events alone, until the Stream has an error.
  void run(Owner& owner, Stream& stream) const {
    std::array<pollfd, 2> sources{{{poller_.get(), POLLIN}, {owner.event_fd(), POLLIN}}};
    while (!stream.error()) {
      ASSERT_GT(poll(sources.data(), sources.size(), 20'000), 0) << "nothing wakes the loop";
      if (sources[1].revents != 0) static_cast<void>(owner.process_events());
      if (!take_event()) continue;
      stream.pump();
      static_cast<void>(stream.input());
      if (stream.changed()) stream.confirm(stream.snapshot().version);
    }
  }

 private:
  UniqueFd poller_{epoll_create1(EPOLL_CLOEXEC)};
};

inline bool has_input(const Peer& peer) {
  pollfd source{peer.fd(), POLLIN};
  return poll(&source, 1, 100) == 1;
}

class StreamRules : public Stage {
 protected:
  StreamRules() : Stage({.service = "gateway", .store_id = 1}) {}

  static std::string save(Stream& stream) {
    const Snapshot snapshot = stream.snapshot();
    stream.confirm(snapshot.version);
    return snapshot.encode();
  }

  void receive(std::string_view wanted) {
    peer_.send(wanted);
    wait_until([&] {
      stream_.pump();
      return stream_.input().ends_with(wanted);
    });
  }

  void crash_and_load(const std::string& row) {
    restart();
    stream_ = Stream(Snapshot::decode(row), limits_);
  }

  std::error_code resume_stream() {
    wait_until([&] {
      Stream::resume(owner_, std::array{&stream_});
      return stream_.error() != Errc::try_again;
    });
    stream_.pump();
    return stream_.error();
  }

  [[nodiscard]] int socket() const { return socket_of(stream_.ticket()); }

  void expect_reset() const {
    EXPECT_ERROR(static_cast<void>(peer_.receive(1)), std::errc::connection_reset);
  }

  Peer peer_;
  StreamLimits limits_;
  Stream stream_{accept()};
};

}  // namespace holdfast
