// A session's part in a large recovery.
#include <gtest/gtest.h>

#include "trace.hpp"

namespace holdfast::protocol {
namespace {

// A request of 7 bytes came in the outage, after a reply of 20.
Trace resumed(Credit credit) {
  Trace t;
  t.socket_sends({.length = 20});
  t.kill_application();
  t.peer_sends({.length = 7, .ack = 20, .window = 60'000});
  t.wait(4000);
  t.set_credit(credit);
  EXPECT_EQ(t.resume({.output_begin = 20, .output_end = 20}), "");
  return t;
}

constexpr Line kReply{.seq = 20, .length = 5, .ack = 7, .window = 60'000};

TEST(Queue, AFirstReplyLeavesAloneAndTheWindowFollows) {
  Trace t = resumed(Credit::available);
  EXPECT_EQ(t.commit(7, kReplyFollows), "");
  EXPECT_EQ(t.socket_sends(kReply), "peer: seq 20+5 ack 0 win 0");
  EXPECT_EQ(t.call(Op::release), "");
  EXPECT_EQ(t.call(Op::reopen), "peer: seq 25 ack 1 win 60006; peer: seq 25 ack 7 win 60000");
  EXPECT_TRUE(wants_first_tick(t.session()));
  EXPECT_EQ(t.call(Op::reopen), "");
}

// The table was lost in the outage, and the peer has not spoken since.
Trace resumed_unheard(u32 copied) {
  constexpr Stored kStore{.output_begin = 20, .output_end = 20, .flags = kVersioned};
  Trace t;
  t.kill_application();
  t.lose_table_and_refill(kStore);
  t.deposit(0, copied);
  t.set_credit(Credit::available);
  EXPECT_EQ(t.resume(kStore), "");
  EXPECT_EQ(rank_of(t.session()), Rank::reopening);
  EXPECT_FALSE(has_timer(t.session()));
  return t;
}

TEST(Queue, ThePulseAfterATableLossWaitsItsTurn) {
  Trace t = resumed_unheard(0);
  EXPECT_TRUE(t.call(Op::reopen).ends_with("ack 0 win 0"));
  EXPECT_EQ(t.session().window, Window::zero_unheard);
  EXPECT_TRUE(wants_first_tick(t.session()));
}

TEST(Queue, ARequestFromALostTablesCopyNeedsNoPulse) {
  Trace t = resumed_unheard(7);
  EXPECT_EQ(t.commit(7, kReplyFollows), "");
  EXPECT_EQ(t.socket_sends(kReply), "peer: seq 20+5 ack 0 win 0");
  EXPECT_TRUE(t.call(Op::reopen).ends_with("ack 7 win 60000"));
}

TEST(Queue, AnUploadGetsRoomForWhatOnlyTheLostTableSaw) {
  Trace t = resumed_unheard(7);
  t.socket_sends({.seq = 20, .ack = 7, .window = 60'000});
  t.commit(7);
  EXPECT_TRUE(t.call(Op::release).ends_with("ack 7 win 60000"));
}

TEST(Queue, AReaderThatMayBeFarIntoTheStoredOutputDoesNotWait) {
  constexpr Stored kStore{.output_begin = 20, .output_end = 100'000, .flags = kVersioned};
  Trace t;
  t.kill_application();
  t.lose_table_and_refill(kStore);
  t.set_credit(Credit::spent);
  t.resume(kStore);
  EXPECT_EQ(t.session().queue, Queue::none);
  EXPECT_NE(t.socket_sends({.seq = 20, .length = 1000}), "");
}

TEST(Queue, WithoutCreditAReplyWaitsForItsTurn) {
  Trace t = resumed(Credit::spent);
  t.commit(7, kReplyFollows);
  EXPECT_EQ(t.socket_sends(kReply), "");
  EXPECT_EQ(rank_of(t.session()), Rank::reply);
  EXPECT_EQ(t.call(Op::release), "socket: seq 7 ack 20 win 60000");
  EXPECT_EQ(t.socket_sends(kReply), "peer: seq 20+5 ack 0 win 0");
}

TEST(Queue, ARetransmissionGoesBehindTheFirstReplies) {
  Trace t = resumed(Credit::available);
  t.commit(7, kReplyFollows);
  t.socket_sends(kReply);
  EXPECT_EQ(t.socket_sends(kReply), "");
  EXPECT_EQ(rank_of(t.session()), Rank::repeat);
  t.call(Op::release);
  EXPECT_EQ(t.socket_sends(kReply), "peer: seq 20+5 ack 0 win 0");
}

TEST(Queue, ADownloadWaitsForTheReopening) {
  Trace t = resumed(Credit::available);
  t.commit(7, kReplyFollows);
  EXPECT_NE(t.socket_sends({.seq = 20, .length = 64 << 10, .ack = 7}), "");
  const Line more{.seq = 65'556, .length = 1000, .ack = 7};
  EXPECT_EQ(t.socket_sends(more), "");
  EXPECT_EQ(rank_of(t.session()), Rank::reopening);
  EXPECT_TRUE(t.call(Op::reopen).ends_with("socket: seq 7 ack 20 win 60000"));
  EXPECT_EQ(t.socket_sends(more), "peer: seq 65556+1000 ack 7 win 1000");
}

TEST(Queue, ALongFirstReplyDoesNotWaitForTheReopening) {
  Trace t = resumed(Credit::available);
  t.commit(7, kReplyFollows);
  t.socket_sends({.seq = 20, .length = 15'000, .ack = 7});
  EXPECT_EQ(t.socket_sends({.seq = 15'020, .length = 5000, .ack = 7}),
            "peer: seq 15020+5000 ack 0 win 0");
}

TEST(Queue, ASocketWhoseOutputWaitsKeepsGettingAcks) {
  Trace t = resumed(Credit::spent);
  t.commit(7, kReplyFollows);
  const Line first{.seq = 20, .length = 64 << 10, .ack = 7};
  t.socket_sends(first);
  EXPECT_EQ(t.call(Op::tend), "socket: seq 7 ack 20 win 60000");
  t.call(Op::release);
  t.socket_sends(first);
  EXPECT_EQ(t.call(Op::tend), "socket: seq 7 ack 20 win 60000");
  EXPECT_EQ(t.status(), Status::pending);
}

TEST(Queue, TheRestOfARequestGetsAWindowThatDoesNotGrow) {
  Trace t = resumed(Credit::spent);
  t.socket_sends({.seq = 20, .ack = 7, .window = 60'000});
  EXPECT_EQ(t.commit(7), "");
  EXPECT_EQ(rank_of(t.session()), Rank::request);
  EXPECT_EQ(t.call(Op::release), "peer: seq 20 ack 1 win 14606; peer: seq 20 ack 7 win 14600");
  t.peer_sends({.seq = 7, .length = 14'600, .ack = 20});
  t.socket_sends({.seq = 20, .ack = 14'607, .window = 60'000});
  EXPECT_EQ(t.commit(14'607), "peer: seq 20 ack 14607 win 0");
  EXPECT_EQ(t.call(Op::reopen), "peer: seq 20 ack 14607 win 60000");
}

TEST(Queue, TheReplyToSuchARequestLeavesTheWindowOpen) {
  Trace t = resumed(Credit::spent);
  t.commit(7);
  t.call(Op::release);
  t.peer_sends({.seq = 7, .length = 100, .ack = 20, .window = 60'000});
  t.commit(107, kReplyFollows);
  EXPECT_EQ(t.socket_sends({.seq = 20, .length = 5, .ack = 107, .window = 60'000}),
            "peer: seq 20+5 ack 107 win 14500");
  EXPECT_EQ(t.call(Op::reopen), "peer: seq 25 ack 107 win 60000");
}

TEST(Queue, AWaitEndsInTimeEvenIfTheDaemonGivesNoTurn) {
  Trace t = resumed(Credit::spent);
  t.commit(7, kReplyFollows);
  t.wait(19'999);
  EXPECT_EQ(t.socket_sends(kReply), "");
  EXPECT_EQ(t.call(Op::tend), "socket: seq 7 ack 20 win 60000");
  t.wait(1);
  EXPECT_TRUE(t.call(Op::tend).ends_with("ack 7 win 60000; socket: seq 7 ack 20 win 60000"));
  EXPECT_EQ(t.socket_sends(kReply), "peer: seq 20+5 ack 7 win 60000");
}

TEST(Queue, APeerThatANatMayHaveForgottenIsNotProbed) {
  Trace t;
  t.peer_sends({});
  t.kill_application();
  t.wait(19'000);
  EXPECT_NE(t.call(Op::probe), "");
  t.wait(1000);
  EXPECT_EQ(t.call(Op::probe), "");
}

TEST(Queue, ATableLossMakesNoSessionHeavier) {
  Trace t;
  const Millis opened_at = t.now();
  t.wait(1'000'000);
  t.kill_application();
  t.lose_table_and_refill({.input = 100'000, .flags = kVersioned});
  Session from_record = t.session();
  from_record.wait.opened_at = opened_at;
  EXPECT_EQ(weight_of(from_record, t.now() + 1000), 2);
}

TEST(Queue, TheOwnerReopensAndRepeatsOnlyOnceTheDaemonHasGone) {
  Trace t = resumed(Credit::available);
  t.commit(7, kReplyFollows);
  t.socket_sends(kReply);
  t.peer_sends({.seq = 7, .ack = 25});
  EXPECT_EQ(t.call(Op::tend), "");
  EXPECT_EQ(t.status(), Status::pending);
  t.set_credit(Credit::unlimited);
  EXPECT_EQ(t.call(Op::tend), "peer: seq 25 ack 1 win 60006; peer: seq 25 ack 7 win 60000");
  EXPECT_EQ(t.status(), Status::pending);
  EXPECT_TRUE(t.call(Op::tend, 0, kTended).starts_with("peer: seq 25 ack 7 win 60000"));
  EXPECT_EQ(t.status(), Status::pending);
  EXPECT_EQ(t.call(Op::tend), "");  // That tick was the daemon's, for all that this owner knows.
  EXPECT_EQ(t.status(), Status::ok);
  t.socket_sends({.seq = 25, .length = 1, .ack = 7, .window = 60'000});
  t.peer_sends({.seq = 7, .ack = 26});
  EXPECT_EQ(t.call(Op::tend, 0, kTended), "");
  EXPECT_EQ(t.status(), Status::ok);
}

TEST(Queue, APeerThatRetriesGetsItsAckAfterTwoSeconds) {
  Trace t = resumed(Credit::spent);
  t.commit(7, kReplyFollows);
  EXPECT_EQ(t.peer_sends({.length = 7, .ack = 20}), "peer: seq 20 ack 0 win 0");
  t.wait(2000);
  EXPECT_EQ(t.peer_sends({.length = 7, .ack = 20}), "peer: seq 20 ack 7 win 0");
}

// lwIP fails an assertion if all its input is acknowledged while it probes a zero window.
TEST(Queue, APeerThatProbesWithAByteGetsItsWindowBeforeItsAck) {
  constexpr Line kProbe{.length = 1, .ack = 20};
  Trace t = resumed(Credit::spent);
  t.commit(7, kReplyFollows);
  t.wait(2000);
  EXPECT_EQ(t.peer_sends(kProbe), "peer: seq 20 ack 0 win 0");
  t.kill_application();
  EXPECT_EQ(t.peer_sends(kProbe), "peer: seq 20 ack 0 win 0");
  t.set_credit(Credit::unlimited);
  EXPECT_EQ(t.resume({.input = 7, .output_begin = 20, .output_end = 20}),
            "peer: seq 20 ack 1 win 1006; peer: seq 20 ack 6 win 1001");
  EXPECT_TRUE(t.peer_sends({.length = 7, .ack = 20}).ends_with("peer: seq 20 ack 7 win 1000"));
}

TEST(Queue, AnswersToThePacersProbesDoNotReleaseTheLastByte) {
  Trace t = resumed(Credit::spent);
  t.peer_sends({.length = 1, .ack = 20});
  t.commit(7, kReplyFollows);
  t.wait(3000);
  for (int i = 0; i < 8; ++i) {
    EXPECT_NE(t.call(Op::probe), "");
    t.peer_sends({.seq = 7, .ack = 20});
  }
  EXPECT_EQ(t.call(Op::reopen), "peer: seq 20 ack 1 win 1006; peer: seq 20 ack 6 win 1001");
}

TEST(Queue, AWindowProbeReopensOnlyOnceTheDaemonHasGone) {
  Trace t = resumed(Credit::spent);
  t.commit(7, kReplyFollows);
  t.peer_sends({.seq = -1, .ack = 20});
  EXPECT_TRUE(is_zero(t.session().window));
  t.set_credit(Credit::unlimited);
  t.peer_sends({.seq = -1, .ack = 20});
  EXPECT_EQ(t.socket_sends({.seq = 20, .ack = 7}), "peer: seq 20 ack 7 win 1000");
}

TEST(Queue, ASecondCrashEndsTheWait) {
  Trace t = resumed(Credit::spent);
  t.commit(7, kReplyFollows);
  t.kill_application();
  EXPECT_EQ(t.call(Op::reopen), "");
  t.set_credit(Credit::unlimited);
  EXPECT_EQ(t.resume({.input = 7, .output_begin = 20, .output_end = 20}),
            "peer: seq 20 ack 1 win 1006; peer: seq 20 ack 7 win 1000");
}

TEST(Queue, AKeepAliveBeforeALargeRecoveryLeavesTheWindowOpen) {
  Trace t;
  t.set_credit(Credit::available);
  t.kill_application();
  EXPECT_EQ(t.peer_sends({.seq = -1}), "peer: seq 0 ack 0 win 1000");
}

constexpr Line kRetry{.length = 7, .ack = 20, .window = 60'000};

// The same, but the peer has retried twice behind the zero window, and its reply has left.
Trace replied_after_retries() {
  Trace t;
  t.socket_sends({.length = 20});
  t.kill_application();
  for (int copy = 0; copy < 3; ++copy) t.peer_sends(kRetry);
  t.set_credit(Credit::available);
  t.resume({.output_begin = 20, .output_end = 20});
  t.commit(7, kReplyFollows);
  t.socket_sends(kReply);
  t.peer_sends({.ack = 25, .window = 60'000});
  return t;
}

TEST(Queue, LinuxGetsItsAckInTimeWhileItsWindowStillWaits) {
  Trace t = replied_after_retries();
  t.wait(5999);
  EXPECT_EQ(t.call(Op::tend), "");
  t.wait(1);
  EXPECT_EQ(t.call(Op::tend), "peer: seq 25 ack 7 win 0");
  EXPECT_EQ(t.call(Op::tend), "");
  EXPECT_EQ(t.call(Op::reopen), "peer: seq 25 ack 7 win 60000");
}

TEST(Queue, AReopeningWeighsMoreAfterALongWait) {
  Trace t = resumed(Credit::spent);
  EXPECT_EQ(weight_of(t.session(), t.now()), 2);
  EXPECT_EQ(weight_of(t.session(), t.now() + 50'000), 6);
}

TEST(Queue, OnlyAWaitingPeerWithoutTimestampsStaysBackedOff) {
  Session s = resumed(Credit::spent).session();
  s.facts.agreed.timestamps = true;
  EXPECT_FALSE(stays_backed_off(s));
  s.facts.agreed.timestamps = false;
  EXPECT_TRUE(stays_backed_off(s));
  s.in.last_ack_sent = s.in.received;
  EXPECT_FALSE(stays_backed_off(s));
}

TEST(Queue, ABusySessionsReopeningWeighsItsWholeBacklog) {
  const Trace t = resumed(Credit::spent);
  Session s = t.session();
  s.held_at = t.now();
  s.in.last_ack_sent = s.in.received;
  s.wait.opened_at = s.held_at - 100'000;
  s.out.sent = 100 * 50 * 1448;  // Fifty packets a second.
  EXPECT_EQ(weight_of(s, t.now() + 4000), 2 + 200);
  EXPECT_EQ(weight_of(s, t.now() + 400'000), 2000);
  // What a new session has exchanged in its first moments is no rate yet.
  s.wait.opened_at = s.held_at - 1;
  s.out.sent = 5 * 1448;
  EXPECT_EQ(weight_of(s, t.now() + 4000), 2 + 4);
}

TEST(Queue, OneSegmentReopensTheWindowOfAPeerThatRetries) {
  EXPECT_EQ(replied_after_retries().call(Op::reopen), "peer: seq 25 ack 7 win 60000");
}

TEST(Queue, TheRepeatOfAReopeningWaitsForCredit) {
  Trace t = replied_after_retries();
  t.call(Op::reopen);
  t.set_credit(Credit::spent);
  EXPECT_EQ(t.tick(), "");
  EXPECT_EQ(t.status(), Status::unfinished);
  t.set_credit(Credit::available);
  EXPECT_TRUE(t.tick().starts_with("peer: seq 25 ack 7 win 60000"));
}

TEST(Queue, TheRepeatOfTheRoomForAFirstRequestDoesNot) {
  Trace t = resumed(Credit::spent);
  t.commit(7);
  t.call(Op::release);
  EXPECT_NE(t.tick(), "");
}

TEST(Queue, ItDoesOnceThatRequestHasHadItsReply) {
  Trace t = resumed(Credit::spent);
  t.commit(7);
  t.call(Op::release);
  t.peer_sends({.seq = 7, .length = 100, .ack = 20, .window = 60'000});
  t.commit(107, kReplyFollows);
  t.socket_sends({.seq = 20, .length = 5, .ack = 107, .window = 60'000});
  EXPECT_EQ(t.tick(), "");
  EXPECT_EQ(t.status(), Status::unfinished);
}

// The pacer would otherwise take that reply for overdue, and keep all other windows shut for it.
TEST(Queue, TheAckOfThatReplyIsCounted) {
  Trace t = resumed(Credit::spent);
  t.commit(7);
  t.call(Op::release);
  t.peer_sends({.seq = 7, .length = 100, .ack = 20, .window = 60'000});
  t.commit(107, kReplyFollows);
  t.socket_sends({.seq = 20, .length = 5, .ack = 107, .window = 60'000});
  EXPECT_TRUE(awaits_first_ack(t.session()));
  t.peer_sends({.seq = 107, .ack = 25, .window = 60'000});
  EXPECT_FALSE(awaits_first_ack(t.session()));
}

TEST(Queue, SoIsTheResetOfATerminalThatHasLeft) {
  for (const bool has_reply : {false, true}) {
    Trace t = resumed(Credit::available);
    t.commit(7, kReplyFollows);
    if (has_reply) t.socket_sends({.seq = 20, .length = 5, .ack = 7, .window = 60'000});
    ASSERT_TRUE(awaits_first_ack(t.session()));
    EXPECT_FALSE(has_first_ack(t.session()));
    t.peer_sends({.flags = kRst});
    ASSERT_EQ(t.session().reason, Reason::reset_by_peer);
    EXPECT_EQ(has_first_ack(t.session()), has_reply);
  }
}

TEST(Queue, AnyPeerMayHaveLostEveryAnswerAndGetsThemAll) {
  for (const Kin kin : {Kin::unknown, Kin::linux_like, Kin::other}) {
    Trace t(Stack{.kin = kin});
    t.socket_sends({.length = 20});
    t.kill_application();
    t.set_credit(Credit::spent);
    for (int copy = 0; copy < 5; ++copy) EXPECT_NE(t.peer_sends(kRetry), "");
  }
}

TEST(Queue, FrequentKeepAlivesLeaveTheWindowOpenBeforeTheMeterIsOn) {
  constexpr Line kKeepAlive{.seq = -1, .window = 60'000};
  Trace t;
  t.peer_sends(kKeepAlive);
  t.wait(2000);
  t.kill_application();
  EXPECT_NE(t.peer_sends(kKeepAlive), "");
  EXPECT_NE(t.last().window, 0);
}

}  // namespace
}  // namespace holdfast::protocol
