#include "holdfast/stream.hpp"

#include <sys/epoll.h>

#include <array>
#include <future>
#include <random>

#include "stage.hpp"

namespace holdfast {
namespace {

class Streams : public Stage {
 protected:
  Streams() : Stage({.service = "gateway", .store_id = 1}) {}

  void save() {
    const Snapshot snapshot = stream_.snapshot();
    row_ = snapshot.encode();
    stream_.confirm(snapshot.version);
  }

  void receive(std::string_view wanted) {
    wait_until([&] {
      stream_.pump();
      return stream_.input() == wanted;
    });
  }

  void crash() {
    restart();
    stream_ = Stream(Snapshot::decode(row_));
  }

  void await_verdict() {
    wait_until([&] {
      Stream::resume(owner_, std::array{&stream_});
      return stream_.error() != Errc::try_again;
    });
  }

  void resume_stream() {
    await_verdict();
    ASSERT_EQ(stream_.error(), std::error_code());
    stream_.pump();
  }

  [[nodiscard]] bool peer_has_nothing() const {
    char byte = 0;
    return recv(peer_.fd(), &byte, 1, MSG_DONTWAIT | MSG_PEEK) < 0 && errno == EAGAIN;
  }

  Peer peer_;
  Stream stream_{accept()};
  std::string row_;
};

TEST_F(Streams, NothingReachesThePeerBeforeItIsConfirmed) {
  peer_.send("debit;cre");
  receive("debit;cre");
  stream_.consume(6);
  stream_.send("one");
  const Snapshot first = stream_.snapshot();
  EXPECT_FALSE(stream_.changed());
  stream_.send("two");
  const Snapshot second = stream_.snapshot();
  stream_.pump();
  EXPECT_TRUE(peer_has_nothing());
  EXPECT_EQ(peer_.unacknowledged(), 9);
  stream_.confirm(first.version);
  EXPECT_EQ(peer_.receive(3), "one");
  EXPECT_EQ(peer_.unacknowledged(), 0);
  EXPECT_TRUE(peer_has_nothing());
  Stream::confirm(owner_, std::array{Stream::Confirmation{&stream_, second.version}});
  EXPECT_EQ(peer_.receive(3), "two");
}

TEST_F(Streams, APartialMessageAndAnUnsentReplySurvive) {
  peer_.send("debit;cre");
  receive("debit;cre");
  stream_.consume(6);
  stream_.send("ok;");
  row_ = stream_.snapshot().encode();  // Durable, but the crash comes before confirm().
  crash();
  EXPECT_EQ(stream_.input(), "cre");
  stream_.send("early;");
  save();
  resume_stream();
  EXPECT_EQ(peer_.receive(9), "ok;early;");
  peer_.send("dit;");
  receive("credit;");
}

TEST_F(Streams, ARollBackPresentsTheInputAgainAndDropsTheOutput) {
  peer_.send("debit;");
  receive("debit;");
  stream_.consume(6);
  stream_.send("wrong");
  stream_.end_output();
  const std::uint64_t failed = stream_.snapshot().version;
  stream_.roll_back();
  EXPECT_THROW(stream_.confirm(failed), std::invalid_argument);
  EXPECT_EQ(stream_.input(), "debit;");
  EXPECT_TRUE(stream_.changed());
  EXPECT_THROW(stream_.consume(7), std::out_of_range);
  stream_.send("right");
  save();
  EXPECT_EQ(peer_.receive(5), "right");
}

TEST_F(Streams, BothEndsAreFinishedAcrossACrash) {
  peer_.end_output();
  wait_until([&] {
    stream_.pump();
    return stream_.input_ended();
  });
  stream_.send("bye");
  stream_.end_output();
  EXPECT_THROW(stream_.send("more"), std::logic_error);
  row_ = stream_.snapshot().encode();
  crash();
  resume_stream();
  EXPECT_EQ(peer_.receive(4), "bye");
  wait_until([&] {
    stream_.pump();
    return stream_.error() == Errc::finished;
  });
  wait_until([&] { return peer_.unacknowledged() == 0; });
}

TEST_F(Streams, AStreamFinishesOnlyOnceItsInputIsConsumed) {
  stream_.end_output();
  save();
  EXPECT_EQ(peer_.receive(1), "");
  peer_.send("debit;cre");
  peer_.end_output();
  wait_until([&] {
    stream_.pump();
    return stream_.input_ended();
  });
  save();
  wait_until([&] { return peer_.unacknowledged() == 0; });
  stream_.pump();
  ASSERT_EQ(stream_.error(), std::error_code());
  EXPECT_EQ(stream_.input(), "debit;cre");
  stream_.consume(6);
  save();
  ASSERT_EQ(stream_.error(), std::error_code());
  EXPECT_EQ(Snapshot::decode(row_).partial_input, "cre");
  stream_.consume(3);
  stream_.pump();
  ASSERT_EQ(stream_.error(), std::error_code());
  save();
  EXPECT_EQ(stream_.error(), Errc::finished);
}

TEST_F(Streams, AStreamWhoseSocketBrokeIsResumedWithoutRepeatingInput) {
  peer_.send("debit;");
  receive("debit;");
  save();
  peer_.send("credit;");
  receive("debit;credit;");
  const sockaddr nowhere{.sa_family = AF_UNSPEC};
  ASSERT_EQ(connect(socket_of(stream_.ticket()), &nowhere, sizeof nowhere), 0);
  stream_.pump();
  EXPECT_EQ(stream_.error(), Errc::try_again);
  save();
  resume_stream();
  peer_.send("end;");
  receive("debit;credit;end;");
}

TEST_F(Streams, ARowCanBeAbandonedWithoutResuming) {
  save();
  crash();
  stream_.abandon(owner_);
  EXPECT_EQ(stream_.error(), Errc::aborted);
  EXPECT_ERROR(static_cast<void>(peer_.receive(1)), std::errc::connection_reset);
}

TEST_F(Streams, APeersResetShowsAsAnError) {
  peer_.reset();
  wait_until([&] {
    stream_.pump();
    return stream_.error() == Errc::reset_by_peer;
  });
  EXPECT_EQ(stream_.session(), nullptr);
}

// Driven by edge-triggered events alone, so a wake-up that never comes is a failure.
TEST_F(Streams, AnEchoIsExactThroughCrashesAtEveryStep) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c, cert-msc51-cpp)
  std::string sent(std::size_t{32} << 20, 0);
  for (char& byte : sent) byte = static_cast<char>(random());
  auto sending = std::async(std::launch::async, [&] {
    peer_.send(sent);
    peer_.end_output();
  });
  auto received = std::async(std::launch::async, [&] { return peer_.receive(sent.size() + 1); });
  const UniqueFd poller(epoll_create1(EPOLL_CLOEXEC));
  epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLET};
  const auto watch = [&] {
    epoll_event wanted{.events = EPOLLIN | EPOLLOUT | EPOLLET};
    epoll_ctl(poller.get(), EPOLL_CTL_ADD, stream_.session()->fd(), &wanted);
  };
  save();
  watch();
  int crashes = 0;
  while (!stream_.error()) {
    ASSERT_EQ(epoll_wait(poller.get(), &event, 1, 20'000), 1);
    stream_.pump();
    const std::size_t size = stream_.input().size();
    const std::size_t whole = stream_.input_ended() ? size : size - size % 1000;
    if (whole > 0) stream_.send(stream_.input().substr(0, whole));
    stream_.consume(whole);
    if (stream_.input_ended()) stream_.end_output();
    if (!stream_.changed()) continue;
    const auto step = crashes < 100 ? random() % 6 : 3;
    if (step == 1) row_ = stream_.snapshot().encode();
    if (step >= 2) save();
    if (step >= 3 || stream_.error()) continue;
    const bool has_ended = stream_.input_ended();
    crash();
    await_verdict();
    // Once both sides have ended, the close can complete across the crash or in the first pump.
    ASSERT_TRUE(!stream_.error() || has_ended) << stream_.error().message();
    stream_.pump();
    if (!stream_.error()) watch();
    ++crashes;
  }
  EXPECT_EQ(stream_.error(), Errc::finished);
  EXPECT_GT(crashes, 0);
  sending.get();
  EXPECT_TRUE(received.get() == sent);
}

}  // namespace
}  // namespace holdfast
