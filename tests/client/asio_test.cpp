// The library inside someone else's event loop.
#include <array>
#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <future>
#include <list>
#include <map>

#include "holdfast/stream.hpp"
#include "stage.hpp"

namespace holdfast {
namespace {

using Rows = std::map<std::uint64_t, std::string>;

// Calls `ready` whenever a descriptor is readable, until that returns false. Asio closes what it is
// given, so it gets a duplicate.
class Watch {
 public:
  Watch(asio::io_context& loop, int fd, std::function<bool()> ready)
      : descriptor_(loop, dup(fd)), ready_(std::move(ready)) {
    wait();
  }

 private:
  void wait() {
    descriptor_.async_wait(asio::posix::descriptor_base::wait_read, [this](std::error_code error) {
      if (!error && ready_()) wait();
    });
  }

  asio::posix::stream_descriptor descriptor_;
  std::function<bool()> ready_;
};

// Echoes lines, and stops dead once it has echoed a few.
class AsioEcho {
 public:
  explicit AsioEcho(Rows& rows) : rows_(rows) {
    for (const auto& [id, row] : rows) streams_.emplace_back(Snapshot::decode(row));
    for (Stream& stream : streams_) {
      wait_until([&] {
        Stream::resume(owner_, std::array{&stream});
        return stream.error() != Errc::try_again;
      });
      watch(stream);
    }
    owner_.finish_recovery();
    listener_ = patiently([&] { return owner_.listen(Address::parse(kGateway)); });
    watches_.emplace_back(loop_, listener_.get(),
                          [this] { return add(owner_.accept(listener_.get())); });
    watches_.emplace_back(loop_, owner_.event_fd(),
                          [this] { return add(owner_.process_events().accepted); });
  }

  void run() { loop_.run_for(std::chrono::milliseconds(200)); }

 private:
  bool add(std::vector<Session> sessions) {
    for (Session& session : sessions) watch(streams_.emplace_back(std::move(session)));
    return true;
  }

  void watch(Stream& stream) {
    ASSERT_NE(stream.session(), nullptr) << stream.error().message();
    watches_.emplace_back(loop_, stream.session()->fd(), [&] { return serve(stream); });
    serve(stream);
  }

  bool serve(Stream& stream) {
    stream.pump();
    const std::size_t whole = stream.input().rfind('\n') + 1;
    stream.send(stream.input().substr(0, whole));
    stream.consume(whole);
    if (stream.changed()) {
      const Snapshot snapshot = stream.snapshot();
      rows_[snapshot.ticket.id()] = snapshot.encode();
      if (whole > 0 && --lines_left_ <= 0) {
        loop_.stop();
      } else {
        stream.confirm(snapshot.version);
      }
    }
    return !stream.error();
  }

  Rows& rows_;
  int lines_left_ = 25;
  asio::io_context loop_;
  Owner owner_{{.service = "gateway", .store_id = 1}};
  UniqueFd listener_;
  std::list<Stream> streams_;
  std::list<Watch> watches_;
};

TEST(Asio, AnEchoLoopIsReplacedAgainAndAgain) {
  Rows rows;
  std::optional<AsioEcho> echo(std::in_place, rows);
  const std::array<Peer, 3> peers;
  auto talking = std::async(std::launch::async, [&] {
    for (int i = 0; i < 200; ++i) {
      const std::string line = "line " + std::to_string(i) + "\n";
      for (const Peer& peer : peers) peer.send(line.substr(0, 3));
      for (const Peer& peer : peers) peer.send(line.substr(3));
      for (const Peer& peer : peers) ASSERT_EQ(peer.receive(line.size()), line);
    }
  });
  int replacements = 0;
  for (; talking.wait_for(std::chrono::seconds(0)) != std::future_status::ready; ++replacements) {
    echo->run();
    echo.emplace(rows);
  }
  talking.get();
  EXPECT_GE(replacements, 20);
}

}  // namespace
}  // namespace holdfast
