// Every other test of a Trace has shifted sockets too. These cover a change of the numbering.
#include "trace.hpp"

namespace holdfast::protocol {
namespace {

constexpr Detail kIdleSocket{.window = 1000, .peer_window = 1000};

// Six bytes reach the socket at their offset, and the peer gets their ACK only with the commit.
void expect_a_request_at(Trace& t, Offset at) {
  const std::string delivered = t.peer_sends({.seq = at, .length = 6});
  EXPECT_TRUE(delivered.starts_with(fmt::format("socket: seq {}+6 ", at))) << delivered;
  t.socket_sends({.ack = at + 6});
  EXPECT_EQ(t.session().in.socket_rcv_nxt, at + 6);
  EXPECT_EQ(t.session().in.last_ack_sent, at);
  const std::string sent = t.commit(at + 6);
  EXPECT_NE(sent.find(fmt::format(" ack {} ", at + 6)), std::string::npos) << sent;
}

class EitherNumbering : public testing::TestWithParam<bool> {
 protected:
  Trace t_{true, GetParam()};
};

INSTANTIATE_TEST_SUITE_P(Shift, EitherNumbering, testing::Bool());

TEST_P(EitherNumbering, AnAdoptedSocketKeepsItsOwn) {
  t_.lose_table_and_refill({});
  t_.adopt(0, kIdleSocket);
  EXPECT_NE(t_.flags() & kShiftKept, 0);
  EXPECT_EQ(t_.session().shifted, GetParam());
  expect_a_request_at(t_, 0);
}

TEST_P(EitherNumbering, TheNextSocketIsShiftedAndTheOldOneIsStillReset) {
  expect_a_request_at(t_, 0);
  const Seq old_rcv_nxt = input_seq(t_.session(), 6) - peer_shift(GetParam());
  t_.kill_application();
  t_.resume({.input = 6});
  EXPECT_TRUE(t_.session().shifted);
  EXPECT_EQ(t_.old_socket_sends({.ack = 6}), "socket: RST");
  EXPECT_EQ(t_.last().seq, old_rcv_nxt);
  expect_a_request_at(t_, 6);
}

TEST_P(EitherNumbering, AnOlderDaemonIsKeptOutOnlyWhileASocketIsShifted) {
  EXPECT_EQ(t_.session().splice.shift_in_use != 0, GetParam());
  t_.kill_application();
  EXPECT_EQ(t_.session().splice.shift_in_use, 0);
}

TEST_P(EitherNumbering, ThePeerTellsThatOfAnUnclaimedSocket) {
  const Seq committed = input_seq(t_.session(), 0);
  t_.take_facts_from_socket();
  t_.adopt(0, kIdleSocket);
  EXPECT_LE(t_.last().ack - committed, 0);
  t_.peer_sends({.seq = kPeerShift + 9, .ack = 1 << 20});  // Forged.
  t_.peer_sends({.seq = 9 - kPeerShift, .ack = -1});
  EXPECT_TRUE(is_isn_in_doubt(t_.session().facts));
  expect_a_request_at(t_, 0);
  EXPECT_FALSE(is_isn_in_doubt(t_.session().facts));
  EXPECT_EQ(t_.session().shifted, GetParam());
}

TEST_P(EitherNumbering, ItsResetTellsItToo) {
  t_.take_facts_from_socket();
  t_.adopt(0, kIdleSocket);
  t_.peer_sends({.flags = kRst});
  EXPECT_EQ(t_.session().reason, Reason::reset_by_peer);
}

TEST_P(EitherNumbering, ASpliceMayComeBeforeThePeerHasTold) {
  t_.take_facts_from_socket();
  t_.adopt(0, kIdleSocket);
  t_.kill_application();
  t_.resume({});
  expect_a_request_at(t_, 0);
}

TEST_P(EitherNumbering, TheDoubtReturnsWithTheTicketAndALaterSocketSettlesIt) {
  t_.take_facts_from_socket();
  t_.adopt(0, kIdleSocket);
  t_.peer_sends({});
  t_.kill_application();
  t_.resume({});
  t_.lose_table_and_refill({});
  t_.adopt(0, kIdleSocket);
  t_.socket_sends({});
  EXPECT_EQ(t_.session().in.received, 0);
  expect_a_request_at(t_, 0);
}

TEST_P(EitherNumbering, OnlyAnUnshiftedSocketCanBeServedAsPlainTcp) {
  t_.take_facts_from_socket();
  t_.adopt(0, kIdleSocket, kUnprotected);
  EXPECT_EQ(t_.peer_sends({}), GetParam() ? "peer: RST 0" : "socket: seq 0 ack 0 win 1000");
}

TEST_P(EitherNumbering, ARedialClearsTimeWaitAfterATableLoss) {
  const Seq rcv_nxt = input_seq(t_.session(), 0) - peer_shift(GetParam());
  t_.lose_table_and_refill({});
  t_.call(Op::reset, 0, 0, Reason::finished);
  EXPECT_TRUE(t_.old_socket_sends({}).starts_with("peer:"));
  EXPECT_EQ(t_.peer_sends({.flags = kRst}), "socket: RST");
  EXPECT_EQ(t_.last().seq, rcv_nxt);
}

}  // namespace
}  // namespace holdfast::protocol
