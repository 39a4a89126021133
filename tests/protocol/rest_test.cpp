// A socket that outlives the table, while its peer waits for nothing.
#include "trace.hpp"

namespace holdfast::protocol {
namespace {

constexpr Detail kIdle{.sent_bound = 20,
                       .received = 13,
                       .acked = 20,
                       .sent = 20,
                       .window = 1000,
                       .peer_window = 1000,
                       .calm = {.seconds = Trace::kHoldMs / 1000}};

class AtRest : public testing::Test {
 protected:
  AtRest() { t_.lose_table_and_refill({.input = 13, .output_end = 20, .flags = kVersioned}); }

  Trace t_;
};

TEST_F(AtRest, ThePeerIsSentNothingUntilItSpeaks) {
  EXPECT_EQ(t_.adopt(13, kIdle), "");
  EXPECT_EQ(t_.flags() & kPeerWaits, 0);
  EXPECT_EQ(t_.tick(), "");
  t_.peer_sends({.seq = 13, .length = 5, .ack = 20});
  EXPECT_EQ(t_.commit(18).substr(0, 27), "peer: seq 20 ack 18 win 995");
}

TEST_F(AtRest, NorWhenTheApplicationRestarts) {
  Detail socket = kIdle;
  socket.window = 60'000;
  t_.adopt(13, socket);
  t_.kill_application();
  EXPECT_EQ(t_.resume({.input = 13, .output_begin = 20, .output_end = 20}), "");
  EXPECT_FALSE(has_timer(t_.session()));
}

TEST_F(AtRest, ThatOfRelease050IsConverted) {
  t_.adopt(13, kIdle);
  Session old = t_.session();
  old.window = Window::reopened_unheard;
  Session waking = old;
  waking.timer = Timer::probe;
  convert_rest(old);
  convert_rest(waking);
  EXPECT_EQ(old.window, Window::open);
  EXPECT_EQ(waking.window, Window::reopened_unheard);
}

TEST_F(AtRest, NotIfTheLostTableMayHaveBeenRepeatingAReopening) {
  Detail socket = kIdle;
  --socket.calm.seconds;
  EXPECT_NE(t_.adopt(13, socket), "");
  EXPECT_NE(t_.flags() & kPeerWaits, 0);
}

TEST_F(AtRest, NotIfTheRefilledEntryHasSentAZeroWindow) {
  t_.call(Op::answer);
  EXPECT_NE(t_.adopt(13, kIdle), "");
}

TEST_F(AtRest, NotIfAnotherTableCameAndWentUnknownToTheOwner) {
  t_.lose_table_and_refill({.input = 13, .output_end = 20, .flags = kVersioned});
  EXPECT_NE(t_.adopt(13, kIdle), "");
}

TEST(Commit, OneThatReopensTheWindowSaysThatThePeerWaits) {
  Trace t;
  t.peer_sends({.length = 5});
  t.socket_sends({.ack = 5});
  t.commit(2);
  EXPECT_EQ(t.flags() & kPeerWaits, 0);
  t.wait(kStallMs);
  t.peer_sends({.seq = 2, .length = 3});
  t.commit(5);
  EXPECT_NE(t.flags() & kPeerWaits, 0);
}

}  // namespace
}  // namespace holdfast::protocol
