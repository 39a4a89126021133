// Our socket has lost many segments of one flight, and the peer has no SACK.
#include "trace.hpp"

namespace holdfast::protocol {
namespace {

constexpr u32 kMss = 536;

class Repairs : public testing::Test {
 protected:
  void send_flight(u32 segments) { t_.socket_sends({.length = segments * kMss}); }

  bool resends(Offset number) {
    return !t_.socket_sends({.seq = number * kMss, .length = kMss}).empty();
  }

  // Every other segment is lost. Returns the one whose repair is dropped, or -1.
  Offset recover(Offset segments, Millis round_trip) {
    for (Offset number = 2; number < segments; number += 2) {
      t_.peer_sends({.ack = number * kMss});
      if (!resends(number)) return number;
      t_.wait(round_trip);
    }
    return -1;
  }

  Trace t_{Stack{}};
};

TEST_F(Repairs, ALongFastRecoveryIsLedToOneTimeout) {
  send_flight(100);
  ASSERT_EQ(recover(100, 100), 10);
  t_.wait(300);
  EXPECT_TRUE(resends(10));
  for (Offset number = 12; number < 100; number += 4) {  // Its slow start is left alone.
    t_.wait(100);
    t_.peer_sends({.ack = number * kMss});
    EXPECT_TRUE(resends(number) && resends(number + 1)) << number;
  }
}

TEST_F(Repairs, OneThatIsNearlyOverIsLeftAlone) {
  send_flight(13);
  EXPECT_EQ(recover(13, 100), -1);
}

TEST_F(Repairs, SoIsOneThatIsQuickerThanATimeout) {
  send_flight(100);
  EXPECT_EQ(recover(100, 2), -1);
}

TEST_F(Repairs, SoIsAnyWithSack) {
  t_ = Trace(Stack{.sack = true});
  send_flight(100);
  EXPECT_EQ(recover(100, 100), -1);
}

}  // namespace
}  // namespace holdfast::protocol
