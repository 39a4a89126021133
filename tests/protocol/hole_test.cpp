// A peer without SACK that has a long run of input to send again.
#include "trace.hpp"

namespace holdfast::protocol {
namespace {

constexpr Offset kMss = 1460;
constexpr u16 kRoom = 60'000;

class Holes : public testing::Test {
 protected:
  Holes() { t_.socket_sends({.window = kRoom}); }

  std::string peer_sends(Offset number) {
    return t_.peer_sends({.seq = number * kMss, .length = kMss});
  }

  // How many duplicate ACKs the peer gets for six segments, from that one on.
  int duplicates_for(Offset first) {
    int count = 0;
    for (Offset number = first; number < first + 6; ++number) {
      peer_sends(number);
      count += t_.socket_sends({.window = kRoom}).empty() ? 0 : 1;
    }
    return count;
  }

  // The socket takes that segment, and it is committed. Returns how many the peer knows to be.
  Offset acknowledged_after(Offset number) {
    peer_sends(number);
    t_.socket_sends({.ack = (number + 1) * kMss, .window = kRoom});
    t_.commit((number + 1) * kMss);
    return t_.session().in.last_ack_sent / kMss;
  }

  void crash_in_fast_recovery() {
    ASSERT_EQ(duplicates_for(1) + duplicates_for(7), 12);
    t_.kill_application();
  }

  Trace t_{Stack{}};
};

TEST_F(Holes, AShortOneDrawsEveryDuplicateAck) { EXPECT_EQ(duplicates_for(4), 6); }

TEST_F(Holes, ALongOneDrawsTooFewForAFastRetransmit) {
  EXPECT_EQ(duplicates_for(9), 2);
  EXPECT_EQ(acknowledged_after(0), 1);
  EXPECT_EQ(acknowledged_after(1), 2);
}

TEST_F(Holes, AFastRecoveryGetsNoAckUntilItTimesOut) {
  crash_in_fast_recovery();
  t_.resume({});
  EXPECT_EQ(acknowledged_after(0), 0);
  EXPECT_EQ(acknowledged_after(0), 1);
  EXPECT_EQ(acknowledged_after(1), 2);
}

TEST_F(Holes, APeerThatMayHaveUsedItsRetriesIsAcknowledgedAtOnce) {
  crash_in_fast_recovery();
  t_.wait(1000);
  t_.resume({});
  EXPECT_EQ(acknowledged_after(0), 1);
}

TEST_F(Holes, InAnOutageTheWindowStaysOpenUntilTheFirstTimeout) {
  crash_in_fast_recovery();
  EXPECT_EQ(peer_sends(13), "");
  EXPECT_EQ(peer_sends(0), "");
  EXPECT_EQ(peer_sends(0), "peer: seq 1 ack 0 win 0");
}

TEST_F(Holes, APeerThatHasMissedOurAckIsAnsweredInAnOutage) {
  ASSERT_EQ(duplicates_for(3) + duplicates_for(9), 12);
  acknowledged_after(0);
  acknowledged_after(1);
  t_.kill_application();
  EXPECT_NE(peer_sends(0), "");
}

TEST_F(Holes, TheFirstAckAfterAnOutageLeavesNoRoomForNewData) {
  duplicates_for(9);
  t_.kill_application();
  t_.wait(1000);
  peer_sends(0);
  t_.resume({});
  t_.socket_sends({.ack = kMss, .window = kRoom});
  EXPECT_EQ(t_.commit(kMss),
            "peer: seq 1 ack 1 win 21899; peer: seq 0 ack 1460 win 60000; "
            "peer: seq 1 ack 1460 win 60000");
}

// Whether the ACK for the last byte of a request waits, as lwIP needs after a zero window.
bool keeps_last_byte(const Stack& stack) {
  Trace t(stack);
  t.kill_application();
  t.peer_sends({.length = 10});
  t.wait(1000);
  t.resume({});
  t.commit(10);
  return t.session().in.last_ack_sent == 9;
}

TEST(LastByte, ItIsTheOrderOfTheOptionsThatRulesOutLwipAndNotTheScale) {
  EXPECT_FALSE(keeps_last_byte({.timestamps = false, .kin = Kin::linux_like, .scale = 0}));
  EXPECT_TRUE(keeps_last_byte({.timestamps = false, .scale = 0}));
  EXPECT_TRUE(keeps_last_byte({.timestamps = false, .scale = 7}));
}

// The first segment of a flight is lost in an outage.
int answers_to_a_flight(Trace& t, Offset first, Offset last) {
  int answers = 0;
  for (Offset at = first; at <= last; at += 1000) {
    if (t.peer_sends({.seq = at, .length = 1000}).find("peer:") != std::string::npos) ++answers;
  }
  return answers;
}

Trace held_with_room(Kin kin) {
  Trace t(Stack{.timestamps = false, .kin = kin});
  t.socket_sends({.window = 60'000});
  t.kill_application();
  return t;
}

TEST(Jam, APeerThatMayBeLwipGetsNoThirdDuplicateBehindAZeroWindow) {
  Trace t = held_with_room(Kin::unknown);
  EXPECT_EQ(answers_to_a_flight(t, 1000, 7000), 2);
  EXPECT_EQ(answers_to_a_flight(t, 0, 7000), 8);  // Those are retries.
  Trace linux_like = held_with_room(Kin::linux_like);
  EXPECT_EQ(answers_to_a_flight(linux_like, 1000, 7000), 7);
}

TEST(Jam, NorFromASocketThatWaitsItsTurn) {
  Trace t = held_with_room(Kin::unknown);
  answers_to_a_flight(t, 1000, 2000);
  t.set_credit(Credit::spent);
  t.resume({});
  ASSERT_TRUE(is_zero(t.session().window));
  EXPECT_EQ(answers_to_a_flight(t, 3000, 3000), 0);
  EXPECT_EQ(t.socket_sends({.window = 60'000}), "");
}

}  // namespace
}  // namespace holdfast::protocol
