// A peer counts its keep-alives and window probes, so each has to be answered.
#include <gtest/gtest.h>

#include "trace.hpp"

namespace holdfast::protocol {
namespace {

TEST(PeersProbe, ItsAnswerDoesNotDependOnTheSocket) {
  Trace t;
  EXPECT_EQ(t.peer_sends({.seq = -1}), "socket: seq -1 ack 0 win 1000; peer: seq 0 ack 0 win 1000");
  t.wait(kAnswerGapMs);
  EXPECT_EQ(t.peer_sends({.seq = -1}), "socket: seq -1 ack 0 win 1000; peer: seq 0 ack 0 win 1000");
}

TEST(PeersProbe, NorDoesThatOfAProbeWithAByte) {
  EXPECT_EQ(Trace().peer_sends({.length = 1}),
            "socket: seq 0+1 ack 0 win 1000; peer: seq 0 ack 0 win 1000");
  EXPECT_EQ(Trace().peer_sends({.length = 1, .flags = kAck | kPsh}),
            "socket: seq 0+1 ack 0 win 1000");
}

TEST(PeersProbe, TheSocketsAnswerFollowsOnlyWithRoomThatThePeerNeeds) {
  Trace t;
  t.peer_sends({.seq = -1});
  EXPECT_EQ(t.socket_sends({}), "");
  EXPECT_EQ(t.socket_sends({.window = 2000}), "peer: seq 0 ack 0 win 2000");
}

TEST(PeersProbe, ABurstIsLeftToTheSocket) {
  Trace t;
  t.peer_sends({.seq = -1});
  EXPECT_EQ(t.peer_sends({.seq = -1}), "socket: seq -1 ack 0 win 1000");
  EXPECT_EQ(t.socket_sends({}), "peer: seq 0 ack 0 win 1000");
}

TEST(PeersProbe, OneThatCameBeforeTheRefillIsAnsweredAtItsOwnRcvNxt) {
  Trace t;
  t.kill_application();
  t.lose_table_and_refill({.input = 100, .output_end = 90'000, .flags = kVersioned});
  EXPECT_EQ(t.answer_late({.seq = 99, .ack = 12}), "peer: seq 12 ack 100 win 0");
  EXPECT_EQ(t.answer_late({.seq = 100, .ack = 12}), "");
  EXPECT_EQ(t.answer_late({.seq = 99, .ack = 90'001}), "");
}

TEST(PeersProbe, SoIsOneForASessionThatHasFinished) {
  Trace t;
  t.lose_table_and_refill({.input = 100, .flags = kVersioned | kOutputEnded});
  Trace aborted = t;
  t.call(Op::reset, 0, 0, Reason::finished);
  EXPECT_TRUE(t.answer_late({.seq = 99, .ack = 1}).starts_with("peer: seq 1 ack 100"));
  aborted.call(Op::reset, 0, 0, Reason::aborted);
  EXPECT_EQ(aborted.answer_late({.seq = 99, .ack = 1}), "");
}

}  // namespace
}  // namespace holdfast::protocol
