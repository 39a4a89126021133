// What is repeated after a splice, how often, and until when.
#include <gtest/gtest.h>

#include <set>

#include "trace.hpp"

namespace holdfast::protocol {
namespace {

// The peer has retried 13 bytes through an outage, and the replacement has committed them.
Trace woken() {
  Trace t;
  t.wait(30'000);
  t.kill_application();
  t.peer_sends({.length = 13});
  t.wait(10'000);
  t.resume({});
  t.call(Op::commit, 13);
  return t;
}

constexpr Offset kInterface = 1;
constexpr Line kReply{.length = 20, .ack = 13};
constexpr Line kAnswer{.seq = 13};

TEST(Waking, ARetransmissionWaitsForTheAnswerToAProbe) {
  Trace t = woken();
  const std::string reply = t.socket_sends(kReply);
  EXPECT_EQ(t.call(Op::tick), "peer: seq -1 ack 13 win 1000");
  EXPECT_EQ(t.socket_sends(kReply), "");
  t.peer_sends(kAnswer);
  EXPECT_EQ(t.socket_sends(kReply), reply);
  t.call(Op::tick);
  t.peer_sends({.seq = 0});  // From behind the window that it still takes to be shut.
  EXPECT_EQ(t.socket_sends(kReply), reply);
}

TEST(Waking, NewOutputNeverWaits) {
  Trace t = woken();
  t.socket_sends(kReply);
  t.call(Op::tick);
  EXPECT_EQ(t.socket_sends({.seq = 20, .length = 5, .ack = 13}), "peer: seq 20+5 ack 13 win 1000");
}

TEST(Waking, RetransmissionsDoNotDependOnTheDaemon) {
  Trace t = woken();
  const std::string reply = t.socket_sends(kReply);
  EXPECT_EQ(t.socket_sends(kReply), reply);
  t.call(Op::tick);
  t.wait(kLongestDeferralMs);
  EXPECT_EQ(t.socket_sends(kReply), reply);
  EXPECT_EQ(t.socket_sends(kReply), reply);
}

TEST(Waking, ItGoesOnUntilTheOutputIsAcknowledged) {
  Trace t = woken();
  t.socket_sends(kReply);
  for (int round = 0; round < 10; ++round) {
    t.call(Op::tick);
    t.peer_sends(kAnswer);
  }
  t.peer_sends({.seq = 13, .length = 5});
  EXPECT_TRUE(t.session().waking);
  t.peer_sends({.seq = 18, .ack = 20});
  EXPECT_EQ(t.call(Op::tick), "");
}

TEST(Waking, AnAnswerToTheProbeDoesNotShowThatTheAckArrived) {
  Trace t = woken();
  for (int round = 0; round <= kDoubts; ++round) {
    EXPECT_EQ(t.call(Op::tick), "peer: seq 1 ack 13 win 1000; peer: seq -1 ack 13 win 1000");
    t.peer_sends({.seq = 12});  // A keep-alive answers nothing.
    t.peer_sends(kAnswer);
  }
  EXPECT_FALSE(t.session().waking);
}

TEST(Waking, TheAckForThePeersNextInputIsRepeatedToo) {
  Trace t = woken();
  t.peer_sends({.seq = 13, .length = 5});
  t.call(Op::commit, 18);
  EXPECT_EQ(t.call(Op::tick), "peer: seq 1 ack 18 win 995; peer: seq -1 ack 18 win 995");
}

TEST(Waking, ARepeatDoesNotPassTheOutageOffAsARoundTrip) {
  Trace t = woken();
  t.socket_sends(kReply);
  const i64 echoed = t.last().tsecr - t.session().clock.echo;
  EXPECT_GT(echoed, 9900);
  EXPECT_LT(echoed, 10'000);
}

TEST(Waking, TheGapsGrowAndDifferBetweenSessions) {
  Session s{.waking = true};
  std::set<Millis> first;
  std::set<Millis> last;
  for (s.facts.id = 1; s.facts.id <= 1000; ++s.facts.id) {
    first.insert(first_gap(s.facts.id, 5000));
    s.wakes = kMaxWakes;
    last.insert(next_gap(s, 5000));
  }
  EXPECT_EQ(first.size(), kFirstGapMs);
  EXPECT_GT(last.size(), 500U);
  EXPECT_GE(*last.begin(), kLongestGapMs);
}

TEST(Waking, APeerWithKeepAlivesIsNotLeftLongInSilence) {
  Trace t = woken();
  t.peer_sends({.seq = 12});
  for (int round = 0; round < 10; ++round) t.call(Op::tick);
  EXPECT_LT(next_gap(t.session(), t.session().probed_at), 2 * kKeepAliveGapMs);
}

TEST(Waking, FrequentKeepAlivesAreForestalledWhileTheBacklogMayLast) {
  for (const Millis interval : {kWatchfulGapMs, kWatchfulGapMs + 1}) {
    Trace t;
    t.kill_application();
    t.peer_sends({.seq = -1});
    t.wait(interval);
    t.peer_sends({.seq = -1});
    t.resume({});
    while (t.session().waking) {
      t.call(Op::tick);
      t.peer_sends({});
    }
    t.wait(kEscortMs - 1);
    EXPECT_EQ(t.call(Op::tick), interval == kWatchfulGapMs ? "peer: seq 0 ack 0 win 1000" : "");
    t.wait(1);
    EXPECT_EQ(t.call(Op::tick), "");
    EXPECT_EQ(t.status(), Status::ok);
  }
}

Trace rebuilt() {
  Trace t;
  t.kill_application();
  t.lose_table();
  t.resume({.input = 100});
  t.peer_sends({.seq = 100});
  return t;
}

TEST(Waking, NothingIsSentWhileNoAnswerWouldCountAsProof) {
  Trace t = rebuilt();
  EXPECT_EQ(t.call(Op::tick, kInterface), "");
  EXPECT_EQ(t.status(), Status::pending);
  t.wait(kQuietMs);
  EXPECT_NE(t.call(Op::tick), "");
  t.peer_sends({.seq = 100});
  EXPECT_EQ(t.call(Op::tick), "");
  t.wait(kProbeGapMs);
  EXPECT_NE(t.call(Op::tick), "");
}

constexpr Line kIdle{.seq = 100};

// The session was rebuilt, and its first probes were lost.
Trace crowded() {
  Trace t;
  t.kill_application();
  t.lose_table();
  t.resume({.input = 100});
  t.call(Op::tick, kInterface);
  t.wait(kCrowdedMs);
  return t;
}

// Ticks for that long, and counts the ticks that send anything.
int wake_ups(Trace& t, Millis time) {
  int count = 0;
  for (; time > 0; time -= kProbeGapMs) {
    t.wait(kProbeGapMs);
    count += t.call(Op::tick, kInterface).empty() ? 0 : 1;
  }
  return count;
}

TEST(Waking, AnIdleSessionThatAnswersLateIsLeftForLaterAndProvedInTime) {
  Trace t = crowded();
  EXPECT_EQ(t.peer_sends(kIdle), "peer: seq 64 ack 100 win 0");  // Or its keep-alives run out.
  EXPECT_EQ(wake_ups(t, 8000), 0);
  for (Millis time = 0; time < 22'000 && t.session().provisional; time += kProbeGapMs) {
    if (wake_ups(t, kProbeGapMs) != 0) t.peer_sends(kIdle);
  }
  EXPECT_FALSE(t.session().provisional);
  EXPECT_EQ(t.session().phase, Phase::live);
}

TEST(Waking, AnIdleSessionIsLeftForLaterAfterOneLostProbeButNeverAfterAGlimpse) {
  Trace lost = rebuilt();
  lost.wait(kQuietMs);
  EXPECT_EQ(lost.call(Op::tick, kInterface), "peer: seq -1 ack 100 win 0");
  EXPECT_EQ(wake_ups(lost, 6000), 0);

  Trace answered = rebuilt();
  answered.wait(kQuietMs);
  answered.call(Op::tick, kInterface);
  answered.peer_sends(kIdle);
  EXPECT_EQ(wake_ups(answered, 5 * kProbeGapMs), 5);
}

TEST(Waking, ASessionWithInputInFlightIsNotLeftForLater) {
  Trace t = crowded();
  EXPECT_TRUE(t.peer_sends({.seq = 110}).ends_with(" win 0"));
  t.wait(kQuietMs);
  EXPECT_EQ(wake_ups(t, 5 * kProbeGapMs), 5);
}

TEST(Waking, AWordFromEitherEndCutsTheWaitShort) {
  for (const bool from_peer : {false, true}) {
    Trace t = crowded();
    wake_ups(t, kQuietMs);
    t.peer_sends(kIdle);
    EXPECT_EQ(wake_ups(t, kQuietMs), 0);
    EXPECT_NE(t.session().wakes, 0);
    from_peer ? t.peer_sends({.seq = 99}) : t.socket_sends({.seq = -1, .ack = 100});
    EXPECT_EQ(t.session().wakes, 0);  // Only that change has the daemon tick it soon.
    EXPECT_EQ(wake_ups(t, kProbeGapMs), 1);
  }
}

TEST(Waking, KeepAlivesWithNoProbeBetweenThemAreNoProof) {
  Trace t = crowded();
  t.wait(kQuietMs);
  t.peer_sends(kIdle);  // To a store that is one byte stale, this is what they look like.
  t.wait(1000);
  t.peer_sends(kIdle);
  EXPECT_TRUE(t.session().provisional);
}

TEST(Waking, TheProofDoesNotEndTheAcksForAPeerWithKeepAlives) {
  Trace t = rebuilt();
  t.wait(kQuietMs);
  t.peer_sends({.seq = 99});
  while (t.session().provisional) {
    wake_ups(t, kProbeGapMs);
    t.peer_sends(kIdle);
  }
  EXPECT_EQ(wake_ups(t, kProbeGapMs), 1);
}

TEST(Waking, TurnsAreSpreadAndLeaveTimeForAnotherOutage) {
  const auto turns = [](Millis hold) {
    Session s{.deadline = hold};
    std::set<Millis> all;
    for (s.facts.id = 1; s.facts.id <= 1000; ++s.facts.id) all.insert(turn_of(s));
    return all;
  };
  EXPECT_EQ(turns(25'000), std::set<Millis>{0});
  EXPECT_LE(*turns(40'000).rbegin(), 10'000);
  EXPECT_GT(turns(60'000).size(), 900U);
  EXPECT_LE(*turns(600'000).rbegin(), 30'000);
}

TEST(Waking, APeerWithKeepAlivesIsAcknowledgedWhileNoProofCounts) {
  Trace t = rebuilt();
  t.peer_sends({.seq = 99});
  EXPECT_LT(next_gap(t.session(), t.session().probed_at), 2 * kKeepAliveGapMs);
  EXPECT_EQ(t.call(Op::tick, kInterface), "peer: seq 64 ack 100 win 0");
}

TEST(Waking, SightingsAsFarApartAsKeepAlivesAreNoProof) {
  Trace t = rebuilt();
  for (int round = 0; round < 3; ++round) {
    t.wait(kQuietMs);
    t.call(Op::tick, kInterface);
    t.peer_sends({.seq = 100});
  }
  EXPECT_TRUE(t.session().provisional);
}

}  // namespace
}  // namespace holdfast::protocol
