// Cases that need two or three things to coincide. The simulation found each of them.
#include "trace.hpp"

namespace holdfast::protocol {
namespace {

TEST(Coincidence, TheTombstoneOfARefusedStoreAcknowledgesNothing) {
  Trace t;
  t.kill_application();
  t.lose_table();
  t.refuse({.input = 100, .output_end = 30}, Reason::no_record);
  for (int tick = 0; tick < 5; ++tick) EXPECT_EQ(t.tick(), "peer: RST 30");
  t.wait(Trace::kHoldMs / 3);  // Until then the SYN might meet a peer that is dialling again.
  EXPECT_EQ(t.tick(), "peer: SYN; peer: RST 30");
}

TEST(Coincidence, AFragmentMovesThePeersWindowButNoOffset) {
  Trace t;
  t.socket_sends({.length = 1000});
  t.peer_sends({.length = 8, .ack = 1000, .partial = true});
  EXPECT_EQ(t.session().out.acked, 0);
  EXPECT_EQ(t.session().out.edge, 2000);
}

TEST(Coincidence, ARetryInFragmentsGetsItsZeroWindowFromANewSeqAfterARefill) {
  Trace t;
  t.kill_application();
  t.lose_table_and_refill({});
  EXPECT_EQ(t.peer_sends({.length = 8, .partial = true}), "peer: seq 64 ack 0 win 0");
}

TEST(Coincidence, AnAckCountsAlthoughItComesWithOldData) {
  Trace t;
  t.peer_sends({.length = 100});
  t.socket_sends({.length = 5, .ack = 100});
  t.commit(100);
  t.peer_sends({.length = 10, .ack = 5});
  EXPECT_EQ(t.session().out.acked, 5);
}

TEST(Coincidence, TheLastAckIsRepeatedIfThePeerMayStillHaveAZeroWindow) {
  Trace t;
  t.commit(0, kShutDown);
  t.socket_sends({.flags = kAck | kFin});
  t.peer_sends({.ack = 1, .flags = kAck | kFin});
  t.socket_sends({.seq = 1, .ack = 1});
  t.wait(1000);
  t.peer_sends({.ack = 1, .flags = kAck | kFin});
  t.commit(0, kShutDown | kInputEnded);
  ASSERT_EQ(t.session().reason, Reason::finished);
  EXPECT_TRUE(t.tick().starts_with("peer: seq 1 ack 1"));
  t.peer_sends({.seq = 1, .flags = kRst});
  EXPECT_FALSE(has_timer(t.session()));
}

TEST(Coincidence, ANewSocketProbesWithOutputThatThePeerMayAlreadyHave) {
  Trace t;
  t.socket_sends({.length = 500});
  t.kill_application();
  t.peer_sends({.ack = 100, .window = 0});
  t.resume({.output_end = 500});
  for (int answered = 0; answered < 5; ++answered) {
    EXPECT_TRUE(t.socket_sends({.seq = 99}).starts_with("peer: seq 99 "));
    t.peer_sends({.ack = 100, .window = 0});
  }
  for (int unanswered = 0; unanswered < 2; ++unanswered) {
    EXPECT_TRUE(t.socket_sends({.seq = 99}).starts_with("peer: seq 99 "));
  }
  EXPECT_EQ(t.socket_sends({.seq = 99}), "socket: seq 0 ack 100 win 64");
}

// The socket sees the peer's window in whole units of its scale.
TEST(Coincidence, RoomOfLessThanOneUnitIsNone) {
  Trace t(Stack{.scale = 14});
  t.peer_sends({.window = 1});
  t.socket_sends({.length = 16'400});
  t.kill_application();
  t.peer_sends({.ack = 100, .window = 0});
  t.peer_sends({.seq = 0, .length = 2, .ack = 0, .window = 1, .partial = true});
  t.resume({.output_end = 16'400});
  ASSERT_EQ(t.session().out.edge - t.session().out.acked, 16'284);
  t.socket_sends({.seq = 99});
  t.socket_sends({.seq = 99});
  EXPECT_EQ(t.socket_sends({.seq = 99}), "socket: seq 0 ack 100 win 1");
}

// The new table has heard only an old ACK, and some stacks answer no probe but at RCV.NXT - 1.
TEST(Coincidence, ItDoesSoAfterATableLossEvenIfACommitHasReopenedOurWindow) {
  constexpr Stored kStore{.output_end = 500, .flags = kVersioned};
  Trace t;
  t.kill_application();
  t.lose_table_and_refill(kStore);
  t.deposit(0, 7);
  t.peer_sends({.ack = 100, .window = 0});
  t.resume(kStore);
  t.commit(7);
  for (int unanswered = 0; unanswered < 2; ++unanswered) t.socket_sends({.seq = 99, .ack = 7});
  EXPECT_EQ(t.socket_sends({.seq = 99, .ack = 7}), "socket: seq 7 ack 100 win 64");
}

// The new socket may die before it has answered.
TEST(Coincidence, TheFilterAnswersARetryOfInputThatOnlyALostTableSaw) {
  Trace t;
  t.kill_application();
  t.lose_table_and_refill({});
  t.resume({.flags = kVersioned});
  EXPECT_TRUE(t.peer_sends({.length = 7}).ends_with("; peer: seq 64 ack 0 win 0"));
}

TEST(Coincidence, OutputThatMayLieBelowALostWl1DoesNotConfirmTheWindow) {
  Trace t;
  t.kill_application();
  t.lose_table_and_refill({});
  t.resume({.flags = kVersioned});
  t.peer_sends({});
  t.socket_sends({.length = 500});
  t.peer_sends({.ack = 500});
  EXPECT_TRUE(t.tick().starts_with("peer: seq 500 ack 0"));
}

TEST(Coincidence, OneMoreAckFollowsAZeroWindowThatTheReplyMayHaveOvertaken) {
  Trace t;
  t.kill_application();
  t.peer_sends({.seq = -1});
  t.resume({});
  t.socket_sends({.length = 500});
  t.peer_sends({.ack = 500});
  EXPECT_TRUE(t.tick().starts_with("peer: seq 500 ack 0 win 1000"));
  EXPECT_FALSE(is_waking(t.session()));
}

TEST(Coincidence, AFinIsAnsweredHoweverSoonAfterAZeroWindow) {
  Trace t;
  t.kill_application();
  t.peer_sends({.length = 5});
  for (Millis copy = 0; copy <= kSpareFinAnswers; ++copy) {
    EXPECT_EQ(t.peer_sends({.seq = 5, .flags = kFin | kAck}), "peer: seq 0 ack 0 win 0");
  }
  EXPECT_EQ(t.peer_sends({.seq = 5, .flags = kFin | kAck}), "");
}

TEST(Coincidence, AFinGetsItsFirstZeroWindowHoweverSoonAfterAnotherAnswer) {
  Trace t;
  t.peer_sends({.flags = kFin | kAck});
  t.socket_sends({.ack = 1});
  t.wait(kStallMs);
  t.peer_sends({.flags = kSyn});
  t.wait(1);
  EXPECT_TRUE(t.peer_sends({.flags = kFin | kAck}).ends_with("ack 0 win 0"));
  for (Millis copy = 1; copy < kSpareFinAnswers; ++copy) t.peer_sends({.flags = kFin | kAck});
  EXPECT_EQ(t.peer_sends({.flags = kFin | kAck}), "");
}

TEST(Coincidence, ATombstoneFindsAPeerThatIsBehindTheRecordsOutput) {
  Trace t;
  t.lose_table_and_refill({.output_end = 4000});
  t.call(Op::reset, 0, 0, Reason::stale_store);
  EXPECT_EQ(t.peer_sends({.ack = 1460}), "peer: RST 1460");
  EXPECT_TRUE(t.tick().starts_with("peer: RST 4000"));
  EXPECT_TRUE(t.tick().starts_with("peer: RST 1460"));
}

TEST(Coincidence, AFinThatAnAdoptedSocketNeverGotIsAskedForAgain) {
  Trace t;
  t.lose_table_and_refill({});
  t.peer_sends({.seq = 1, .flags = kFin | kAck});
  EXPECT_FALSE(t.adopt(1, {.received = 1, .window = 999, .peer_window = 1000}).empty());
  EXPECT_TRUE(is_waking(t.session()));
}

TEST(Coincidence, AKeepAliveThatBringsANewAckIsAnswered) {
  Trace t;
  t.socket_sends({.length = 9});
  EXPECT_EQ(t.peer_sends({.seq = -1, .ack = 9}),
            "socket: seq 0 ack 9 win 1000; peer: seq 9 ack 0 win 1000");
}

TEST(Coincidence, AKeepAliveFromPastAFinThatTheRecordLacksIsAnswered) {
  Trace t;
  t.lose_table_and_refill({.output_end = 9000});
  EXPECT_EQ(t.peer_sends({.ack = 9}), "");
  t.wait(kLongRetryMs);
  EXPECT_EQ(t.peer_sends({.ack = 9}), "peer: seq 9 ack 0 win 0");
}

TEST(Coincidence, AFragmentIsAnsweredInsideThePeersWindowAndBindsNoStore) {
  Trace t;
  t.lose_table_and_refill({.output_end = 80'000});
  t.peer_sends({.length = 200, .ack = 5000, .partial = true});
  EXPECT_EQ(t.last().window, 0);
  EXPECT_GE(output_offset(t.session(), t.last().seq), 5000);
  EXPECT_LT(output_offset(t.session(), t.last().seq), 6000);
  t.resume({.output_begin = 100, .output_end = 80'000, .flags = kVersioned});
  EXPECT_EQ(t.detail().splice.output_start, 100);
}

TEST(Coincidence, TheAckForAFinIsRepeatedAfterItsTombstoneWentWithTheTable) {
  Trace t;
  t.wait(5000);
  t.lose_table_and_refill({.input = 5, .output_end = 9, .flags = kInputEnded | kOutputEnded});
  EXPECT_EQ(t.call(Op::reset, 0, 0, Reason::finished), "");
  EXPECT_EQ(t.call(Op::tick), "");
  EXPECT_EQ(t.tick(), "peer: seq 10 ack 6 win 65535");
  EXPECT_TRUE(t.socket_sends({.seq = 9, .ack = 6, .flags = kFin | kAck})
                  .starts_with("socket: seq 6 ack 10"));
  t.peer_sends({.seq = 6, .flags = kRst});
  EXPECT_FALSE(has_timer(t.session()));
}

TEST(Coincidence, ARetryOfInputThatANewSocketLacksGetsAZeroWindow) {
  Trace t;
  t.peer_sends({.length = 100, .partial = true});
  t.kill_application();
  t.wait(kStallMs);
  t.resume({});
  EXPECT_EQ(t.peer_sends({.length = 200}),
            "socket: seq 0+200 ack 0 win 1000; peer: seq 1 ack 0 win 0");
}

TEST(Coincidence, ASocketThatRepeatsItsFinAfterTheEndGetsItsAck) {
  Trace t;
  t.commit(0, kShutDown);
  t.socket_sends({.flags = kAck | kFin});
  t.peer_sends({.ack = 1, .flags = kAck | kFin});
  t.socket_sends({.seq = 1, .ack = 1});
  t.commit(0, kShutDown | kInputEnded);
  ASSERT_EQ(t.session().reason, Reason::finished);
  EXPECT_EQ(t.socket_sends({.ack = 1, .flags = kAck | kFin}), "socket: seq 1 ack 1 win 1000");
}

TEST(Coincidence, ATombstonesRepeatsGoWhereThePeerWasLastHeard) {
  Trace t;
  t.socket_sends({.length = 500});
  t.call(Op::abort);
  EXPECT_EQ(t.peer_sends({.ack = 200}), "peer: RST 200");
  t.tick();
  EXPECT_TRUE(t.tick().starts_with("peer: RST 200"));
}

TEST(Coincidence, ASocketThatCatchesUpHasRoomAtAnyWindowScale) {
  for (u8 scale = 0; scale <= kMaxScale; ++scale) {
    EXPECT_NE(socket_window(0, 0, catch_up_step(scale), scale), 0) << scale;
  }
}

TEST(Coincidence, ADelayedFirstSegmentDoesNotSpeedUpASlowClock) {
  constexpr Millis kTick = 10;
  Clock clock{};
  hear_tsval(clock, {.tsval = {0}, .has_timestamps = true}, 600);
  hear_tsval(clock, {.tsval = {1200 / kTick}, .has_timestamps = true}, 1200);
  EXPECT_LE(echo_age(clock, 11'200), 10'000 / kTick);
}

TEST(Coincidence, TheSocketHearsAcksWhileOneByteWaitsBehindAZeroWindow) {
  Trace t;
  t.peer_sends({.length = 1, .flags = kAck | kPsh});
  t.socket_sends({.length = 20, .ack = 1});
  t.wait(1000);
  t.peer_sends({.length = 1, .flags = kAck | kPsh});
  ASSERT_TRUE(is_zero(t.session().window));
  EXPECT_EQ(t.peer_sends({.ack = 20}), "socket: seq 1 ack 20 win 1000");
  EXPECT_TRUE(t.peer_sends({.ack = 20}).starts_with("socket: seq 1 ack 20 win 1000; peer:"));
}

}  // namespace
}  // namespace holdfast::protocol
