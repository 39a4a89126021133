// What is repeated after a splice, how often, and until when.
#include <gtest/gtest.h>

#include <set>

#include "trace.hpp"

namespace holdfast::protocol {
namespace {

// The peer has retried 13 bytes through an outage, and the replacement has committed them. If an
// empty segment came last before the crash, the zero window needed a SEQ past the output.
Trace woken(bool seq_ahead = false) {
  Trace t;
  if (seq_ahead) t.socket_sends({});
  t.wait(30'000);
  t.kill_application();
  t.peer_sends({.length = 13});
  t.wait(10'000);
  t.resume({});
  t.commit(13);
  return t;
}

constexpr Line kReply{.length = 20, .ack = 13};
constexpr Line kAnswer{.seq = 13};

TEST(Timer, ARetransmissionWaitsForTheAnswerToAProbe) {
  Trace t = woken();
  const std::string reply = t.socket_sends(kReply);
  EXPECT_EQ(t.tick(), "peer: seq -1 ack 13 win 1000");
  EXPECT_EQ(t.socket_sends(kReply), "");
  t.peer_sends(kAnswer);
  EXPECT_EQ(t.socket_sends(kReply), reply);
  t.tick();
  t.peer_sends({.seq = 0});  // From behind the window that it still takes to be zero.
  EXPECT_EQ(t.socket_sends(kReply), reply);
}

TEST(Timer, SoDoesTheReplyToInputThatTheReopeningLetIn) {
  Trace t = woken();
  t.peer_sends({.seq = 13, .length = 5});
  t.commit(18);
  t.socket_sends({.length = 20, .ack = 18});
  EXPECT_EQ(t.tick(), "peer: seq -1 ack 18 win 1000");
  EXPECT_EQ(t.socket_sends({.length = 20, .ack = 18}), "");
}

TEST(Timer, NewOutputNeverWaits) {
  Trace t = woken();
  t.socket_sends(kReply);
  t.tick();
  EXPECT_EQ(t.socket_sends({.seq = 20, .length = 5, .ack = 13}), "peer: seq 20+5 ack 13 win 1000");
}

TEST(Timer, RetransmissionsDoNotDependOnTheDaemon) {
  Trace t = woken();
  const std::string reply = t.socket_sends(kReply);
  EXPECT_EQ(t.socket_sends(kReply), reply);
  t.tick();
  t.wait(kLongestDeferralMs);
  EXPECT_EQ(t.socket_sends(kReply), reply);
  EXPECT_EQ(t.socket_sends(kReply), reply);
}

TEST(Timer, ItGoesOnUntilTheOutputIsAcknowledged) {
  Trace t = woken();
  t.socket_sends(kReply);
  for (int round = 0; round < 6; ++round) {
    t.tick();
    t.peer_sends(kAnswer);
  }
  t.peer_sends({.seq = 13, .length = 5});
  EXPECT_TRUE(is_waking(t.session()));
  t.peer_sends({.seq = 18, .ack = 20});
  EXPECT_FALSE(is_waking(t.session()));
}

TEST(Timer, AReopeningIsRepeatedForTheHoldTimeThoughEveryProbeIsAnswered) {
  Trace t = woken();
  const Millis start = t.now();
  EXPECT_EQ(t.tick(), "peer: seq 0 ack 13 win 1000; peer: seq -1 ack 13 win 1000");
  t.peer_sends(kAnswer);
  int repeats = 0;
  for (Millis last = t.now(); !t.tick().empty(); last = t.now()) {
    // No two in a row are equal, or a NAT would take them for retransmissions.
    EXPECT_EQ(t.last().window, repeats % 2 == 0 ? 999 : 1000);
    EXPECT_LE(t.now() - last, last - start + 3 * kFirstGapMs);
    EXPECT_LE(t.now() - start, Trace::kHoldMs + kFirstGapMs);
    ++repeats;
  }
  EXPECT_GE(t.now() - start, Trace::kHoldMs);
  EXPECT_GE(repeats, 7);
  EXPECT_LE(repeats, 14);
  EXPECT_EQ(t.status(), Status::ok);
}

TEST(Timer, AnEchoOfTheReopeningEndsIt) {
  Trace t = woken();
  t.tick();
  t.peer_sends({.seq = 13, .echo = t.last().tsval});
  EXPECT_EQ(t.tick(), "");
}

TEST(Timer, AFewAcksFollowInCaseAZeroWindowArrivesLate) {
  Trace t = woken();
  const Millis zero_at = t.now() - 10'000;
  t.tick();
  t.peer_sends({.seq = 13, .echo = t.last().tsval});
  EXPECT_EQ(t.tick(), "");
  int acks = 0;
  for (; t.status() == Status::pending; acks += t.tick().empty() ? 0 : 1) {
    EXPECT_LT(t.now() - zero_at, Trace::kHoldMs);
    EXPECT_GE(t.next_tick_in(), kSlowGapMs);
  }
  EXPECT_GE(acks, 3);
  EXPECT_LE(acks, 6);
}

TEST(Timer, ThoseAcksOutlastASecondCrashAndGoToAPeerWhoseInputWasLost) {
  Trace t = woken();
  t.socket_sends(kReply);
  t.peer_sends({.seq = 13, .ack = 20});
  t.kill_application();
  t.resume({.input = 13, .output_begin = 20, .output_end = 20});
  t.peer_sends({.seq = 50, .length = 5, .ack = 20});
  t.call(Op::tick);
  EXPECT_TRUE(t.tick().starts_with("peer: seq 20 ack 13 win"));
}

TEST(Timer, ATombstoneMakesUpForTheResetsThatAnAbsentDaemonMissed) {
  Trace t;
  t.call(Op::abort);
  t.tick();
  t.wait(Trace::kHoldMs);
  int resets = 1;
  for (; !is_spent(t.session(), {.now = t.now(), .hold_ms = Trace::kHoldMs}); ++resets) {
    EXPECT_LT(t.next_tick_in(), 2 * kSlowGapMs);
    ASSERT_TRUE(t.tick().starts_with("peer: RST 0"));
  }
  EXPECT_EQ(resets, Trace::kHoldMs / kSlowGapMs);
}

TEST(Timer, NewInputEndsItUnlessThatMayHaveCrossedTheZeroWindow) {
  Trace t = woken();
  t.peer_sends({.seq = 13, .length = 5});
  t.commit(18);
  EXPECT_EQ(t.tick(), "peer: seq 0 ack 18 win 995");
  t.peer_sends({.seq = 18, .length = 5});
  t.commit(23);
  EXPECT_EQ(t.tick(), "peer: seq 0 ack 23 win 989");
  t.wait(kLongRetryMs);
  t.peer_sends({.seq = 23, .length = 5});
  EXPECT_EQ(t.tick(), "");
}

// A strict peer acknowledges the reply but ignores its window, whose SEQ is too low.
TEST(Timer, AReplyFromBehindTheZeroWindowsSeqDoesNotEndIt) {
  Trace t = woken(true);
  t.socket_sends(kReply);
  t.peer_sends({.seq = 13, .ack = 20});
  EXPECT_EQ(t.tick(), "peer: seq 20 ack 13 win 1000");
  t.socket_sends({.seq = 20, .length = 5, .ack = 13});
  t.peer_sends({.seq = 13, .ack = 25});
  EXPECT_EQ(t.tick(), "");
}

TEST(Timer, ANatsMappingIsKeptAliveWhileOurSeqIsAheadOfTheOutput) {
  Trace t = woken(true);
  while (is_waking(t.session())) t.tick();
  for (int round = 0; round < 20; ++round) {
    EXPECT_LT(t.next_tick_in(), 300'000);
    EXPECT_EQ(t.tick(), "peer: seq 0 ack 13 win 1000; peer: seq 1 ack 13 win 1000");
  }
  t.socket_sends(kReply);
  t.peer_sends({.seq = 13, .ack = 20});
  EXPECT_EQ(t.tick(), "");
  EXPECT_EQ(t.status(), Status::ok);
}

TEST(Timer, ARepeatDoesNotPassTheOutageOffAsARoundTrip) {
  Trace t = woken();
  t.socket_sends(kReply);
  const i64 echoed = t.last().tsecr - t.session().clock.echo;
  EXPECT_GT(echoed, 9900);
  EXPECT_LT(echoed, 10'000);
}

TEST(Timer, ASlowClocksEchoIsMovedOnButNeverIntoItsFuture) {
  for (const Millis tick : {500, 100, 10, 4}) {
    for (const Millis phase : {Millis{0}, tick - 1}) {
      const auto read = [&](Millis now) { return Seq{static_cast<u32>((now + phase) / tick)}; };
      Clock clock{};
      for (const Millis now : {1000, 31'001}) {
        hear_tsval(clock, {.tsval = read(now), .has_timestamps = true}, now);
      }
      const i64 lag = read(51'001) - (clock.echo + echo_age(clock, 51'001));
      EXPECT_GE(lag, 0) << tick;
      EXPECT_LE(lag * tick, 1000) << tick;
    }
  }
}

TEST(Timer, TheGapsDifferBetweenSessions) {
  Session s{.first_tick_at = 1000, .timer = Timer::probe};
  std::set<Millis> first;
  std::set<Millis> later;
  for (s.facts.id = 1; s.facts.id <= 1000; ++s.facts.id) {
    first.insert(first_gap(s.facts.id, 5000));
    later.insert(next_gap(s, {.now = 5000}));
  }
  EXPECT_EQ(first.size(), kFirstGapMs);
  EXPECT_GT(later.size(), 500U);
  EXPECT_GE(*later.begin(), 2000);
}

TEST(Timer, APathThatWasDownForThreeSecondsIsTriedAgainWithinOne) {
  Trace t = woken();
  for (const Millis until = t.now() + 3000; t.now() < until;) {
    EXPECT_NE(t.tick(), "");
    EXPECT_LT(t.next_tick_in(), 1000);
  }
}

TEST(Timer, APeerWithKeepAlivesIsNotLeftLongInSilence) {
  Trace t = woken();
  t.peer_sends({.seq = 12});
  for (int round = 0; round < 10; ++round) t.tick();
  EXPECT_LT(t.next_tick_in(), 4 * kFirstGapMs);
}

TEST(Timer, FrequentKeepAlivesAreForestalledWhileTheBacklogMayLast) {
  for (const Millis interval : {kFrequentProbeMs, kFrequentProbeMs + 1}) {
    Trace t;
    t.kill_application();
    t.peer_sends({.seq = -1});
    t.wait(interval);
    t.peer_sends({.seq = -1});
    t.resume({});
    t.call(Op::tick);
    t.peer_sends({.echo = t.last().tsval});
    t.wait(kBacklogMs - 1);
    t.call(Op::tick);
    EXPECT_EQ(t.next_tick_in() < 2 * kBacklogGapMs, interval == kFrequentProbeMs);
    t.wait(1);
    t.call(Op::tick);
    EXPECT_GE(t.next_tick_in(), kSlowGapMs);
    t.wait(Trace::kHoldMs);
    EXPECT_EQ(t.call(Op::tick), "");
    EXPECT_EQ(t.status(), Status::ok);
  }
}

// Our ACKs after the first crash have kept it from sending any.
TEST(Timer, OneEarlyKeepAliveEarnsAcksInEveryLaterOutage) {
  Trace t;
  t.wait(2000);
  t.peer_sends({.seq = -1});
  t.socket_sends({});
  for (int outage = 0; outage < 2; ++outage) {
    t.kill_application();
    EXPECT_EQ(t.tick().substr(0, 17), "peer: seq 0 ack 0") << outage;
    t.resume({});
    t.wait(3 * kFrequentProbeMs);
  }
}

TEST(Timer, ALongZeroWindowOpensOnceJustAfterARetry) {
  Trace t;
  t.kill_application();
  const auto tick_after_retry = [&](Millis wait) {
    t.wait(wait);
    t.peer_sends({.length = 5});
    return t.call(Op::tick);
  };
  EXPECT_EQ(tick_after_retry(0), "");
  EXPECT_EQ(tick_after_retry(7999), "");
  EXPECT_EQ(tick_after_retry(1), "peer: seq 0 ack 0 win 1000; peer: seq 1 ack 0 win 0");
  EXPECT_EQ(t.tick(), "peer: seq 1 ack 0 win 0");
  EXPECT_EQ(t.tick(), "peer: seq 1 ack 0 win 0");
  EXPECT_EQ(t.status(), Status::ok);
  EXPECT_EQ(tick_after_retry(16'000), "");
}

TEST(Timer, LinuxGetsOnlyAFewRepeatsOfAWindowOnceItHasAnswered) {
  for (const Kin kin : {Kin::linux_like, Kin::unknown}) {
    Trace t(Stack{.timestamps = false, .kin = kin});
    t.kill_application();
    t.peer_sends({.length = 5});
    t.resume({});
    t.commit(5);
    t.tick();
    t.peer_sends({.seq = 5});
    for (int round = 0; round < 5; ++round) t.tick();
    EXPECT_EQ(t.status() == Status::ok, kin == Kin::linux_like);
  }
}

}  // namespace
}  // namespace holdfast::protocol
