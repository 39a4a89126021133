// One transaction holds a consumed payment and its copy for another peer. The copy must not leave
// while an older row of the first Stream could still be resumed, and forward it again.
#include <linux/sockios.h>
#include <sys/ioctl.h>

#include <thread>

#include "stream_stage.hpp"

namespace holdfast {
namespace {

enum class Way : std::uint8_t { plain, two_threads, after_reading_the_receiver, two_batches };

class Forwarding : public StreamRules, public testing::WithParamInterface<Way> {
 protected:
  void SetUp() override {
    save(onward_);
    receive("pay;");
    old_row_ = save(stream_);
  }

  // Stores both snapshots, and confirms the receiver's.
  void forward(std::string_view bytes, bool ends = true) {
    stream_.consume(4);
    if (GetParam() == Way::after_reading_the_receiver) {
      far_.send("?");
      wait_until([&] { return onward_.pump(), !onward_.input().empty(); });
    }
    onward_.send(bytes);
    if (ends) onward_.end_output();
    const std::uint64_t version = onward_.snapshot().version;
    const auto take = [&] { consumed_ = stream_.snapshot().version; };
    GetParam() == Way::two_threads ? std::thread(take).join() : take();
    if (GetParam() == Way::two_batches) {
      Stream::confirm(owner_, std::array{Stream::Confirmation{&onward_, version}});
    } else {
      onward_.confirm(version);
    }
  }

  Peer far_;
  Stream onward_{accept()};
  std::string old_row_;
  std::uint64_t consumed_ = 0;
};

class AnyForwarding : public Forwarding {};
INSTANTIATE_TEST_SUITE_P(, AnyForwarding,
                         testing::Values(Way::plain, Way::two_threads,
                                         Way::after_reading_the_receiver, Way::two_batches));
INSTANTIATE_TEST_SUITE_P(, Forwarding, testing::Values(Way::plain));

TEST_P(AnyForwarding, NothingLeavesWhileAnOldRowCouldForwardItAgain) {
  forward("pay;");
  onward_.pump();
  EXPECT_FALSE(has_input(far_));
  crash_and_load(old_row_);
  EXPECT_EQ(stream_.input(), "pay;");
}

TEST_P(Forwarding, TheEndOfTheOutputWaitsToo) {
  forward("");
  onward_.pump();
  EXPECT_FALSE(has_input(far_));
  stream_.confirm(consumed_);
  onward_.pump();
  EXPECT_EQ(far_.receive(1), "");
}

TEST_P(Forwarding, TheLastConfirmationWakesTheStreamThatWaited) {
  forward("pay;");
  const Watcher watcher(onward_);
  onward_.pump();
  ASSERT_FALSE(watcher.take_event());
  stream_.confirm(consumed_);
  ASSERT_TRUE(watcher.take_event());
  onward_.pump();
  EXPECT_EQ(far_.receive(5), "pay;");
  crash_and_load(old_row_);
  EXPECT_EQ(stream_.input(), "");
}

// The last write was whole, so the kernel owes no event, and yet the socket has no room.
TEST_P(Forwarding, AStreamWithNoRoomIsWokenOnceItHasSome) {
  const int events = onward_.event_fd();
  const int socket = socket_of(onward_.ticket());
  std::size_t sent = 0;
  const auto is_full = [&] {
    int unsent = 0;
    return ioctl(socket, SIOCOUTQNSD, &unsent) == 0 && unsent > (80 << 10);
  };
  onward_.set_option(SOL_SOCKET, SO_SNDBUF, 1 << 20);
  onward_.pump();
  wait_until([&] {
    onward_.send(std::string(4096, 'x'));
    sent += 4096;
    save(onward_);
    return is_full();
  });
  forward("pay;", false);
  onward_.pump();
  stream_.confirm(consumed_);
  ASSERT_EQ(far_.receive(sent).size(), sent);
  pollfd source{events, POLLIN};
  ASSERT_EQ(poll(&source, 1, 5'000), 1);
  onward_.pump();
  EXPECT_EQ(far_.receive(4), "pay;");
}

TEST_P(Forwarding, NothingWaitsForAStreamThatHasEnded) {
  forward("pay;");
  stream_.abort();
  onward_.pump();
  EXPECT_EQ(far_.receive(5), "pay;");
}

TEST_F(StreamRules, AReplyDoesNotWaitForItsOwnStreamsNextSnapshot) {
  receive("one");
  stream_.consume(3);
  stream_.send("1");
  const std::uint64_t first = stream_.snapshot().version;
  receive("two");
  stream_.consume(3);
  static_cast<void>(stream_.snapshot());
  stream_.confirm(first);
  EXPECT_EQ(peer_.receive(1), "1");
}

TEST_P(Forwarding, AReplyLeavesOnceTheEarlierSnapshotsAreConfirmed) {
  const Peer third;
  Stream its(accept());
  third.send("ask");
  wait_until([&] { return its.pump(), its.input() == "ask"; });
  forward("pay;");
  its.consume(3);
  its.send("answer");
  save(its);
  receive("later");
  stream_.consume(5);
  static_cast<void>(stream_.snapshot());
  stream_.confirm(consumed_);
  its.pump();
  EXPECT_EQ(third.receive(6), "answer");
}

// The predecessor stored that transaction, and confirmed none of it.
class Unconfirmed : public StreamRules {
 protected:
  void SetUp() override {
    save(onward_);
    receive("pay;");
    save(stream_);
    onward_.send("pay;");
    stream_.consume(4);
    onward_ = Stream(onward_.snapshot());
    row_ = stream_.snapshot().encode();
    stream_ = Stream(Snapshot::decode(row_));
    restart();
  }

  void resume_onward() {
    wait_until([&] {
      Stream::resume(owner_, std::array{&onward_});
      return !onward_.error();
    });
    onward_.pump();
  }

  void expect_forwarding_only_after(const std::function<void()>& last_step) {
    const Watcher watcher(onward_);
    onward_.pump();
    EXPECT_FALSE(has_input(far_));
    static_cast<void>(watcher.take_event());
    last_step();
    ASSERT_TRUE(watcher.take_event());
    onward_.pump();
    EXPECT_EQ(far_.receive(4), "pay;");
  }

  Peer far_;
  Stream onward_{accept()};
  std::string row_;
};

TEST_F(Unconfirmed, ASuccessorForwardsNothingUntilEveryLoadedRowIsJudged) {
  owner_.finish_recovery();
  resume_onward();
  expect_forwarding_only_after([&] { Stream::judge(owner_, std::array{&stream_}); });
  EXPECT_EQ(stream_.session(), nullptr);
  EXPECT_EQ(resume_stream(), std::error_code());
}

TEST_F(Unconfirmed, ASuccessorForwardsNothingWhileRowsMayBeLeftToLoad) {
  static_cast<void>(Stream(std::move(stream_)));
  resume_onward();
  stream_ = Stream(Snapshot::decode(row_));
  Stream::judge(owner_, std::array{&stream_});
  expect_forwarding_only_after([&] { owner_.finish_recovery(); });
}

TEST_F(Unconfirmed, ASuccessorThatHasResumedEverySessionNeedNotSaySo) {
  static_cast<void>(Stream(std::move(stream_)));
  resume_onward();
  expect_forwarding_only_after([&] {
    stream_ = Stream(Snapshot::decode(row_));
    ASSERT_EQ(resume_stream(), std::error_code());
  });
}

}  // namespace
}  // namespace holdfast
