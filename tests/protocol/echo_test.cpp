// The TSecr that a peer is given.
#include "trace.hpp"

namespace holdfast::protocol {
namespace {

// Returns the TSval of ten bytes of input, which the socket then takes.
u32 arrives(Trace& t, Offset start) {
  t.peer_sends({.seq = start, .length = 10});
  const Seq tsval = t.session().clock.echo;
  t.socket_sends({.ack = t.session().in.received, .echo = tsval});
  return tsval.raw;
}

u32 echo_of_commit(Trace& t, Offset input) {
  EXPECT_NE(t.commit(input), "");
  return t.last().tsecr.raw;
}

TEST(Echo, APeerThatMayBeLinuxWithoutSackGetsNoneForInputThatCameOnce) {
  for (const Kin kin : {Kin::linux_like, Kin::unknown}) {
    Trace t(Stack{.kin = kin});
    const u32 tsval = arrives(t, 0);
    EXPECT_EQ(echo_of_commit(t, 10), 0U);
    EXPECT_NE(t.socket_sends({.length = 5, .ack = 10, .echo = {tsval}}), "");
    EXPECT_EQ(t.last().tsecr.raw, 0U);
  }
}

TEST(Echo, AnyOtherPeerAlwaysGetsOne) {
  for (const Stack stack : {Stack{.sack = true, .kin = Kin::linux_like}, {.kin = Kin::other}}) {
    Trace t(stack);
    const u32 tsval = arrives(t, 0);
    EXPECT_EQ(echo_of_commit(t, 10), tsval);
  }
}

// An upstream's SYN cookie keeps its options there.
TEST(Echo, TheAckThatEndsAHandshakeHasIt) {
  Trace t(Stack{});
  const Seq tsval = t.session().clock.echo;
  EXPECT_NE(t.socket_sends({.echo = tsval}), "");
  EXPECT_EQ(t.last().tsecr, tsval);
}

TEST(Echo, ARetransmissionsIsEchoedUntilAnAckHasCoveredIt) {
  Trace t(Stack{});
  t.peer_sends({.seq = 10, .length = 10});
  t.wait(50);
  const u32 tsval = arrives(t, 0);
  EXPECT_EQ(echo_of_commit(t, 5), tsval);
  EXPECT_EQ(echo_of_commit(t, 15), tsval);
  EXPECT_EQ(echo_of_commit(t, 20), 0U);
}

TEST(Echo, APeerThatHasMissedAnAckGetsOne) {
  Trace t(Stack{});
  arrives(t, 0);
  t.commit(10);
  t.wait(200);
  EXPECT_EQ(t.peer_sends({.length = 10}), "peer: seq 0 ack 10 win 1000");
  EXPECT_EQ(t.last().tsecr, t.session().clock.echo);
}

TEST(Echo, TheRepeatsOfTheAckThatEndsAStallHaveIt) {
  Trace t(Stack{});
  arrives(t, 0);
  arrives(t, 10);
  t.wait(200);
  EXPECT_EQ(t.peer_sends({.length = 10}), "peer: seq 0 ack 0 win 0");
  const Seq tsval = t.session().clock.echo;
  EXPECT_EQ(echo_of_commit(t, 20), tsval.raw);
  t.peer_sends({.seq = 20, .length = 10});  // So the timer sends no probe behind its ACK.
  EXPECT_EQ(t.tick(), "peer: seq 0 ack 20 win 1000");
  EXPECT_EQ(t.last().tsecr, tsval);
}

TEST(Echo, InputAfterALongSilenceGetsNone) {
  Trace t(Stack{});
  arrives(t, 0);
  t.commit(10);
  t.wait(10'000);
  arrives(t, 10);
  EXPECT_EQ(echo_of_commit(t, 20), 0U);
}

TEST(Echo, OurSocketGetsNoneWhileARetransmissionStaysInFlight) {
  for (const bool sack : {false, true}) {
    Trace t(Stack{.sack = sack});
    t.socket_sends({.length = 9000});
    const Seq tsval = t.last().tsval;
    t.socket_sends({.length = 4000});
    t.peer_sends({.ack = 2000, .echo = tsval});
    EXPECT_EQ(t.last().tsecr.raw, sack ? tsval.raw : 0);
    t.peer_sends({.ack = 4000, .echo = tsval});
    EXPECT_EQ(t.last().tsecr, tsval);
  }
}

}  // namespace
}  // namespace holdfast::protocol
