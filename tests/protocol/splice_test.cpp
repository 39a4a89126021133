// The crash, the outage and the splice.
#include <gtest/gtest.h>

#include "trace.hpp"

namespace holdfast::protocol {
namespace {

// 13 bytes received and 6 committed; 20 bytes sent and 8 acknowledged.
Trace crashed() {
  Trace t;
  t.peer_sends({.length = 13});
  t.socket_sends({.length = 20, .ack = 13, .window = 987});
  t.commit(6);
  t.peer_sends({.seq = 13, .ack = 8});
  t.kill_application();
  return t;
}

TEST(Crash, ADyingSocketsFinAndResetStayHome) {
  Trace fin;
  EXPECT_EQ(fin.socket_sends({.flags = kAck | kFin}), "socket: RST");
  EXPECT_EQ(fin.session().phase, Phase::held);
  Trace reset;
  EXPECT_EQ(reset.socket_sends({.flags = kAck | kRst}), "");
  EXPECT_EQ(reset.session().phase, Phase::held);
}

TEST(Crash, RetriesGetAZeroWindowWithANewSeq) {
  Trace t = crashed();  // The commit's ACK has carried an open window at SEQ 20.
  EXPECT_EQ(t.peer_sends({.seq = 6, .length = 7, .ack = 8}), "peer: seq 21 ack 6 win 0");
  EXPECT_EQ(t.peer_sends({.seq = 5, .ack = 8}), "peer: seq 21 ack 6 win 0");
  EXPECT_EQ(t.peer_sends({.seq = 13, .ack = 20}), "");
}

TEST(Crash, AfterAReplyTheEndOfTheOutputIsNewEnough) {
  Trace t;
  t.socket_sends({.length = 20});
  t.kill_application();
  EXPECT_EQ(t.peer_sends({.length = 7, .ack = 20}), "peer: seq 20 ack 0 win 0");
  EXPECT_EQ(t.peer_sends({.length = 7, .ack = 20}), "peer: seq 20 ack 0 win 0");
}

TEST(Crash, ANewSeqIsFoundOnceThePeersWindowHasRoomForIt) {
  Trace t = crashed();
  EXPECT_EQ(t.peer_sends({.seq = 6, .length = 7, .ack = 20, .window = 0}),
            "peer: seq 20 ack 6 win 0");
  EXPECT_EQ(t.peer_sends({.seq = 6, .length = 7, .ack = 20}), "peer: seq 21 ack 6 win 0");

  Trace late = crashed();  // An old segment shows a window that ends inside the output.
  EXPECT_EQ(late.peer_sends({.seq = 6, .length = 7, .ack = 8, .window = 4}),
            "peer: seq 12 ack 6 win 0");
  EXPECT_EQ(late.peer_sends({.seq = 6, .length = 7, .ack = 20}), "peer: seq 21 ack 6 win 0");
  EXPECT_EQ(late.peer_sends({.seq = 6, .length = 7, .ack = 20}), "peer: seq 21 ack 6 win 0");
}

TEST(Crash, NothingIsKeptFromBeyondTheWindow) {
  Trace t;
  t.kill_application();
  for (Offset seq = 0; seq < 5000; seq += 400) t.peer_sends({.seq = seq, .length = 400});
  EXPECT_EQ(t.session().in.received, 1200);
  EXPECT_EQ(t.session().copy.end, 1200);
}

// FreeRTOS+TCP and Watt-32 send it again at every ACK.
TEST(Crash, ARepeatedFinIsAnsweredOnlyAFewTimesAtOnce) {
  Trace t;
  t.kill_application();
  for (int copy = 0; copy < 4; ++copy) {
    EXPECT_EQ(t.peer_sends({.flags = kAck | kFin}), "peer: seq 0 ack 0 win 0");
  }
  t.wait(kFinAnswerGapMs - 1);
  EXPECT_EQ(t.peer_sends({.flags = kAck | kFin}), "");
  t.wait(1);
  EXPECT_EQ(t.peer_sends({.flags = kAck | kFin}), "peer: seq 0 ack 0 win 0");
}

TEST(Crash, AttemptsThatFailDoNotProlongTheHold) {
  Trace t = crashed();
  for (int attempt = 0; attempt < 3; ++attempt) {
    t.wait(Trace::kHoldMs / 4);
    t.arm({.input = 6, .output_end = 20});
    ASSERT_EQ(t.status(), Status::ok);
    if (attempt != 0) t.kill_application();
  }
  t.wait(Trace::kHoldMs / 4);
  t.call(Op::tick);
  EXPECT_EQ(t.session().reason, Reason::hold_expired);
}

TEST(Crash, AttemptsThatCannotReachThePeerProlongTheHoldForAWhile) {
  Trace t = crashed();
  const Millis began_at = t.now();
  while (t.session().reason == Reason::none && t.now() - began_at < 2 * kUnreachableMs) {
    t.arm({.input = 6, .output_end = 20});
    t.wait(1000);
    t.call(Op::tick);
  }
  EXPECT_EQ(t.session().reason, Reason::hold_expired);
  EXPECT_EQ(t.now() - began_at, 924'000);
}

TEST(Crash, TheHoldEndsWithAResetAtThePeersOwnNumber) {
  Trace t = crashed();
  t.wait(Trace::kHoldMs - 1);
  EXPECT_EQ(t.peer_sends({.seq = 5, .ack = 11}), "peer: seq 20 ack 6 win 0");
  t.wait(1);
  t.knock();  // An application waits for the daemon, so it takes a tick.
  EXPECT_EQ(t.peer_sends({.seq = 5, .ack = 11}), "peer: seq 20 ack 6 win 0");
  EXPECT_TRUE(t.call(Op::tick).starts_with("peer: RST 20"));
  EXPECT_EQ(t.peer_sends({.seq = 5, .ack = 12}), "peer: RST 12");
  EXPECT_EQ(t.session().reason, Reason::hold_expired);
}

TEST(Crash, WithNobodyLeftThePeersNextSegmentEndsTheHold) {
  Trace t = crashed();
  t.wait(1000);
  t.knock();
  t.wait(Trace::kHoldMs - 1);
  EXPECT_EQ(t.peer_sends({.seq = 5, .ack = 11}), "peer: seq 20 ack 6 win 0");
  t.wait(1);
  EXPECT_EQ(t.peer_sends({.seq = 5, .ack = 11}), "peer: RST 11");
  EXPECT_EQ(t.session().reason, Reason::hold_expired);
}

Trace armed_without_syn() {
  Trace t = crashed();
  t.arm({.input = 6, .output_end = 20});
  EXPECT_EQ(t.call(Op::settle), "");  // It would go to the listener.
  t.set_socket_exists(true);
  EXPECT_EQ(t.call(Op::settle), "socket: SYN 12");
  EXPECT_EQ(t.status(), Status::pending);
  return t;
}

TEST(Splice, ASocketWhoseSynWasDroppedStartsWhereItsSynAckSays) {
  Trace t = armed_without_syn();
  t.peer_sends({.seq = 13, .length = 5, .ack = 11});
  EXPECT_TRUE(t.new_socket_sends_syn_ack(13).starts_with("socket: seq 13 "));
  t.call(Op::settle);
  EXPECT_EQ(t.status(), Status::ok);
  EXPECT_EQ(t.detail().splice.input_start, 13);
}

TEST(Splice, ASynAckFromOutsideTheCopyIsRefused) {
  for (const Offset start : {5, 14}) {
    Trace t = armed_without_syn();
    EXPECT_EQ(t.new_socket_sends_syn_ack(start), "");
    EXPECT_EQ(t.session().phase, Phase::held);
  }
}

// A request has waited through an outage, behind a zero window.
Trace resumed_with_a_request(Kin kin, Stored stored = {.output_begin = 20, .output_end = 20}) {
  Trace t({.sack = true, .kin = kin});
  t.socket_sends({.length = 20});
  t.kill_application();
  t.peer_sends({.length = 7, .ack = stored.output_begin, .window = 5000});
  t.wait(kStallMs);
  EXPECT_EQ(t.resume(stored), "");
  return t;
}

TEST(FirstReply, BringsLinuxTheWindowAndTheAck) {
  Trace t = resumed_with_a_request(Kin::linux_like);
  EXPECT_EQ(t.commit(7, kReplyFollows), "");
  EXPECT_EQ(t.socket_sends({.seq = 20, .length = 5, .ack = 7}), "peer: seq 20+5 ack 7 win 1000");
  t.peer_sends({.seq = 7, .ack = 25});
  EXPECT_EQ(t.session().window, Window::open);
}

// Its retry has been answered with a zero window from past the output.
Trace resumed_after_a_retry(Kin kin) {
  Trace t({.sack = true, .kin = kin});
  t.socket_sends({.length = 20});
  t.peer_sends({.ack = 20, .window = 5000});
  t.socket_sends({.seq = 20, .window = 900});
  t.kill_application();
  for (int i = 0; i < 3; ++i) t.peer_sends({.length = 7, .ack = 20, .window = 5000});
  t.wait(kStallMs);
  t.resume({.output_begin = 20, .output_end = 20});
  EXPECT_TRUE(is_seq_ahead(t.session()));
  return t;
}

TEST(FirstReply, GoesAloneToLinuxAlthoughAZeroWindowHadAHigherSeq) {
  EXPECT_EQ(resumed_after_a_retry(Kin::linux_like).commit(7, kReplyFollows), "");
  EXPECT_NE(resumed_after_a_retry(Kin::other).commit(7, kReplyFollows), "");
}

TEST(FirstReply, ItsWindowIsThenRepeatedUntilThePeerSendsIntoIt) {
  Trace t = resumed_after_a_retry(Kin::linux_like);
  t.commit(7, kReplyFollows);
  t.socket_sends({.seq = 20, .length = 5, .ack = 7});
  t.peer_sends({.seq = 7, .length = 7, .ack = 20});  // It left before any zero window came.
  t.peer_sends({.seq = 14, .ack = 25});
  EXPECT_EQ(t.session().window, Window::reopened);
  t.peer_sends({.seq = 14, .length = 7, .ack = 25});
  EXPECT_EQ(t.session().window, Window::open);
}

TEST(FirstReply, IfItNeverComesTheTimerSendsBoth) {
  Trace t = resumed_with_a_request(Kin::linux_like);
  t.commit(7, kReplyFollows);
  EXPECT_TRUE(t.tick().starts_with("peer: seq 20 ack 7 win 1000"));
}

TEST(FirstReply, OneAckGoesAheadIfTheReplyMayHaveToWait) {
  EXPECT_EQ(resumed_with_a_request(Kin::linux_like).commit(7), "peer: seq 20 ack 7 win 1000");
  Trace behind_output = resumed_with_a_request(Kin::linux_like, {.output_end = 20});
  EXPECT_EQ(behind_output.commit(7, kReplyFollows), "peer: seq 20 ack 7 win 1000");
}

TEST(FirstReply, AnyOtherStackGetsTheWindowFirst) {
  for (const Kin kin : {Kin::unknown, Kin::other}) {
    EXPECT_EQ(resumed_with_a_request(kin).commit(7, kReplyFollows),
              "peer: seq 20 ack 1 win 1006; peer: seq 20 ack 7 win 1000");
  }
}

// Input has come between the socket's SYN and its SYN-ACK.
Trace crossed() {
  Trace t = crashed();
  t.arm({.input = 6, .output_end = 20});
  t.set_socket_exists(true);
  t.new_socket_sends_syn();
  t.peer_sends({.seq = 13, .length = 5, .ack = 8});
  t.new_socket_sends_syn_ack(13);
  return t;
}

TEST(Splice, OneThatInputHasCrossedIsRedoneAndTheNextCarriesThatInput) {
  Trace t = crossed();
  EXPECT_EQ(t.call(Op::settle, 0, kMayRedo), "");
  EXPECT_EQ(t.status(), Status::unfinished);
  EXPECT_EQ(t.session().phase, Phase::held);
  t.resume({.input = 6, .output_end = 20});
  EXPECT_EQ(t.status(), Status::ok);
  EXPECT_EQ(t.detail().splice.input_start, 18);
}

TEST(Splice, ItStandsIfTheSocketHasThatInputOrTheCallerCannotRedoIt) {
  Trace taken = crossed();
  taken.socket_sends({.seq = 8, .ack = 18});
  taken.call(Op::settle, 0, kMayRedo);
  EXPECT_EQ(taken.status(), Status::ok);
  Trace last_try = crossed();
  last_try.call(Op::settle);
  EXPECT_EQ(last_try.status(), Status::ok);
}

// The copy has grown from 13 to 18 since the SYN for an earlier socket was made.
Trace connecting_after_a_late_syn() {
  Trace t = armed_without_syn();
  t.peer_sends({.seq = 13, .length = 5, .ack = 11});
  EXPECT_EQ(t.new_socket_sends_syn(), "socket: SYN 17");
  return t;
}

TEST(Splice, ASocketThatTookAnEarlierSocketsSynStartsWhereItsSynAckSays) {
  Trace t = connecting_after_a_late_syn();
  EXPECT_TRUE(t.new_socket_sends_syn_ack(13).starts_with("socket: seq 13 "));
  t.call(Op::settle);
  EXPECT_EQ(t.status(), Status::ok);
  EXPECT_EQ(t.detail().splice.input_start, 13);
}

TEST(Splice, ASocketThatRefusesAnEarlierSocketsSegmentKeepsTheSession) {
  Trace t = connecting_after_a_late_syn();
  t.new_socket_sends_syn_ack(13);
  EXPECT_EQ(t.socket_sends({.flags = kRst}), "");
  EXPECT_EQ(t.session().phase, Phase::live);
  t.socket_sends({.flags = kRst | kAck});
  EXPECT_EQ(t.session().phase, Phase::held);
}

// Even an ACK for all of the copy may come from a socket that has taken some of it as input.
TEST(Splice, NothingButItsSynAckEndsASimultaneousOpen) {
  for (const Offset ack : {13, 18}) {
    Trace t = connecting_after_a_late_syn();
    EXPECT_EQ(t.socket_sends({.seq = t.session().splice.output_start, .ack = ack}), "socket: RST");
    t.call(Op::settle);
    EXPECT_EQ(t.status(), Status::held);
  }
}

TEST(Splice, TheCopyIsCarriedAndOutputGoesOnFromThePeersAck) {
  Trace t = crashed();
  t.resume({.input = 6, .output_end = 20});
  EXPECT_EQ(t.detail().splice.input_start, 13);
  EXPECT_EQ(t.detail().splice.output_start, 8);
  EXPECT_EQ(t.socket_sends({.seq = 8, .length = 4, .ack = 13}), "peer: seq 8+4 ack 6 win 1007");
}

TEST(Splice, AcksAndSackBlocksAreClampedToWhatTheNewSocketHasSent) {
  Trace t = crashed();
  t.resume({.input = 6, .output_end = 20});
  t.socket_sends({.seq = 8, .length = 6, .ack = 13});
  EXPECT_EQ(t.peer_sends({.seq = 13, .ack = 8, .sack = {{12, 20}}}),
            "socket: seq 13 ack 8 win 1000 sack 12-14");
  EXPECT_EQ(t.peer_sends({.seq = 13, .ack = 20, .window = 100}), "socket: seq 13 ack 14 win 100");
  EXPECT_EQ(t.peer_sends({.seq = 13, .ack = 20}), "socket: seq 13 ack 14 win 1000");
  EXPECT_EQ(t.socket_sends({.seq = 14, .length = 6, .ack = 13}), "socket: seq 13 ack 20 win 1000");
}

TEST(Splice, OurClockRunsOnThoughTheNewSocketsIsBehind) {
  Trace t;
  t.socket_sends({.length = 1});
  const Seq before = t.last().tsval;
  t.kill_application();
  t.wait(700);
  t.resume({.output_end = 1});
  t.socket_sends({.length = 1});
  EXPECT_EQ(t.last().tsval - before, 700);
}

TEST(Splice, TheNewSocketIsGivenOnlyARecentTsval) {
  for (const Millis idle : {Millis{0}, Millis{25} * 24 * 3600 * 1000}) {
    Trace t;
    t.wait(idle);
    t.kill_application();
    t.resume({});
    EXPECT_EQ(t.syn_ack().tsval.raw, idle == 0 ? 0xffff'ff00 : 0);
  }
}

TEST(Splice, AFinInsideTheInputIsNotItsEnd) {
  Trace t;
  t.peer_sends({.length = 13});
  t.socket_sends({.ack = 13});
  t.peer_sends({.seq = 4, .flags = kAck | kFin});
  t.kill_application();
  t.resume({.input = 13});
  EXPECT_EQ(t.session().phase, Phase::live);
}

TEST(Splice, AnAcknowledgedFinIsGivenToTheNewSocket) {
  Trace t;
  t.peer_sends({.length = 3, .flags = kAck | kFin});
  t.commit(3, kInputEnded);
  t.kill_application();
  t.resume({.input = 3, .flags = kInputEnded});
  EXPECT_EQ(t.after_handshake(), "socket: FIN seq 3 ack 0 win 1000");
}

TEST(Splice, AKeepAlivesByteIsNotTakenForInputInThePlaceOfTheFin) {
  Trace t;
  t.peer_sends({.length = 3, .flags = kAck | kFin});
  t.commit(3, kInputEnded);
  t.kill_application();
  t.resume({.input = 3, .flags = kInputEnded});
  ASSERT_EQ(t.session().in.socket_rcv_nxt, 3);
  EXPECT_EQ(t.peer_sends({.seq = 3, .length = 1}), "peer: seq 0 ack 4 win 999");
}

TEST(Splice, AFinIsAcknowledgedFromTheEndOfTheOutput) {
  Trace t = crashed();
  EXPECT_EQ(t.peer_sends({.seq = 13, .ack = 20, .flags = kAck | kFin}), "peer: seq 21 ack 6 win 0");
  t.resume({.input = 6, .output_end = 20});
  EXPECT_EQ(t.commit(13, kInputEnded), "peer: seq 20 ack 14 win 999");
}

TEST(Splice, TheWindowStaysZeroAcrossRestartsWhileAFinWaitsForItsCommit) {
  Trace t;
  t.peer_sends({.flags = kAck | kFin});
  t.socket_sends({.ack = 1});
  for (int restart = 0; restart < 10; ++restart) {
    t.kill_application();
    t.wait(1500);
    t.peer_sends({.flags = kAck | kFin});
    EXPECT_EQ(t.resume({}), "") << restart;
    t.socket_sends({.ack = 1});
    EXPECT_TRUE(is_zero(t.session().window)) << restart;
  }
  EXPECT_EQ(t.commit(0, kInputEnded), "peer: seq 0 ack 0 win 1001; peer: seq 0 ack 1 win 1000");
}

TEST(Splice, APeerThatTakesNoAckFromBeyondItsRcvNxtGetsOneFromThere) {
  Trace t = crashed();
  t.peer_sends({.seq = 6, .length = 7, .ack = 20});
  t.resume({.input = 6, .output_end = 20});
  EXPECT_EQ(t.commit(13), "peer: seq 20 ack 13 win 1000; peer: seq 21 ack 13 win 1000");
  EXPECT_EQ(t.peer_sends({.seq = 6, .length = 7, .ack = 20}), "peer: seq 20 ack 13 win 1000");
  EXPECT_TRUE(t.tick().starts_with("peer: seq 20 ack 13 win 1000; peer: seq 21 ack 13 win 1000"));
}

TEST(Splice, TheNewSocketLearnsHowMuchThePeerMaySend) {
  Trace t;
  t.socket_sends({.length = 1, .window = 50'000});
  t.kill_application();
  t.arm({.output_end = 1});
  EXPECT_EQ(t.detail().promised_window, 50'000U);
}

TEST(Splice, AWindowThatTheOldSocketFilledIsReopened) {
  Trace t;
  t.peer_sends({.length = 1000});
  EXPECT_EQ(t.commit(1000), "peer: seq 0 ack 1000 win 0");
  t.kill_application();
  EXPECT_EQ(t.resume({.input = 1000}), "peer: seq 0 ack 1000 win 1000");
}

TEST(Splice, ThePredecessorsSocketIsDismissed) {
  Trace t = crashed();
  t.resume({.input = 6, .output_end = 20});
  EXPECT_EQ(t.old_socket_sends({.seq = 20, .length = 1, .ack = 13}), "socket: RST");
  EXPECT_EQ(t.session().phase, Phase::live);
}

TEST(Splice, TheStoreMustLieBetweenWhatWasPromisedAndWhatIsKnown) {
  const std::pair<Stored, Reason> cases[] = {
      {{.input = 6, .output_begin = 8, .output_end = 20}, Reason::none},
      {{.input = 13, .output_end = 99}, Reason::none},
      {{.input = 5, .output_end = 20}, Reason::input_behind},
      {{.input = 14, .output_end = 20}, Reason::input_ahead},
      {{.input = 6 + (Offset{1} << 32), .output_end = 20}, Reason::input_ahead},
      {{.input = 6, .output_end = 19}, Reason::output_missing},
      {{.input = 6, .output_begin = 9, .output_end = 20}, Reason::output_missing},
  };
  for (const auto& [stored, reason] : cases) {
    Trace t = crashed();
    const bool resets = t.resume(stored) == "peer: RST 8; peer: RST 20";
    EXPECT_EQ(t.session().reason, reason) << stored.input;
    EXPECT_EQ(resets, reason != Reason::none) << stored.input;
  }
}

TEST(Splice, AProlongedHoldOutlastsAnOutageThatBeginsJustBeforeTheNextAttempt) {
  Trace t;
  t.kill_application();
  for (Millis waited = 0; waited < 2 * Trace::kHoldMs; waited += 2000) {
    t.arm({});
    t.wait(2000);
  }
  t.kill_application();
  t.wait(kPromisedOutageMs);
  t.call(Op::tick);
  EXPECT_EQ(t.session().phase, Phase::held);
}

TEST(Splice, TheLastByteWaitsForAPeerWithTimestampsOnlyIfItHasProbedWithAByte) {
  for (const u32 length : {1U, 7U}) {
    Trace t;
    t.peer_sends({.length = 7});
    t.kill_application();
    t.peer_sends({.length = 7});
    t.peer_sends({.length = length});
    t.resume({.input = 7});
    EXPECT_EQ(t.session().in.last_ack_sent, length == 1 ? 6 : 7);
  }
}

// Attempts at a splice, a second apart, whose SYNs the host rejects.
void reject_for(Trace& t, Millis span, u16 flags) {
  for (const Millis end = t.now() + span; t.now() <= end; t.wait(1000)) {
    t.arm({.flags = flags});
    t.set_socket_exists(true);
    t.new_socket_sends_syn();
    t.host_rejects_syn();
  }
}

TEST(Rejection, ResetsAConnectionThatNoApplicationHasSeenAfterTwentySecondsInARow) {
  Trace t(false);
  t.kill_application();
  reject_for(t, 19'000, kFresh);
  t.wait(10'000);
  reject_for(t, 19'000, kFresh);
  EXPECT_EQ(t.session().reason, Reason::none);
  reject_for(t, 0, kFresh);
  EXPECT_TRUE(t.tick().starts_with("peer: RST 0"));
}

TEST(Rejection, LeavesAStoredSessionItsWholeHold) {
  Trace t;
  t.kill_application();
  reject_for(t, 50'000, 0);
  t.resume({});
  EXPECT_EQ(t.session().phase, Phase::live);
}

}  // namespace
}  // namespace holdfast::protocol
