// What proves a session after its table was lost, and what does not.
#include <gtest/gtest.h>

#include "trace.hpp"

namespace holdfast::protocol {
namespace {

Trace rebuilt(Millis table_age = kQuietMs, u8 flags = 0) {
  Trace t;
  t.kill_application();
  t.lose_table();
  t.wait(table_age);
  t.resume({.input = 100, .output_begin = 10, .output_end = 30, .flags = flags});
  return t;
}

TEST(Rebuild, NoOutputLeavesUntilARetransmissionCoversTheOffset) {
  Trace t = rebuilt();
  EXPECT_EQ(t.socket_sends({.seq = 10, .length = 20, .ack = 100}), "");
  t.peer_sends({.seq = 101, .length = 5, .ack = 10});
  EXPECT_TRUE(t.session().provisional);
  EXPECT_EQ(t.peer_sends({.seq = 95, .length = 10, .ack = 10}),
            "socket: seq 95+10 ack 10 win 1000");
  EXPECT_EQ(t.socket_sends({.seq = 10, .length = 20, .ack = 105}), "peer: seq 10+20 ack 100 win 0");
  EXPECT_EQ(t.call(Op::commit, 105),
            "peer: seq 95 ack 100 win 1005; peer: seq 95 ack 105 win 1000");
}

TEST(Rebuild, NothingIsProofWhileOldSegmentsMayBeOnTheirWay) {
  Trace t = rebuilt(kQuietMs - 1);
  EXPECT_EQ(t.peer_sends({.seq = 100, .length = 10, .ack = 10}), "peer: seq 95 ack 100 win 0");
  t.wait(1);
  t.peer_sends({.seq = 100, .length = 10, .ack = 10});
  EXPECT_FALSE(t.session().provisional);
}

TEST(Rebuild, AnIdlePeerProvesItTwiceAndADuplicateIsOnce) {
  Trace t = rebuilt();
  t.peer_sends({.seq = 100, .ack = 30});
  t.peer_sends({.seq = 100, .ack = 30});
  EXPECT_TRUE(t.session().provisional);
  t.wait(kProbeGapMs);
  t.call(Op::tick, 1);
  t.peer_sends({.seq = 100, .ack = 30});
  EXPECT_FALSE(t.session().provisional);
}

// They may be keep-alives, and the store one byte stale.
TEST(Rebuild, SightingsThatNoProbeAskedForAreNoProof) {
  for (const bool held : {false, true}) {
    Trace t = rebuilt();
    if (held) t.kill_application();
    for (int i = 0; i < 5; ++i) {
      t.peer_sends({.seq = 100, .ack = 30});
      t.wait(1000);
    }
    EXPECT_TRUE(t.session().provisional) << held;
  }
}

TEST(Rebuild, TheWindowStaysShutForInputInFlightUntilThePeerAsksForRoom) {
  Trace t = rebuilt(0);
  t.peer_sends({.seq = 110, .ack = 10});
  for (const Millis gap : {kQuietMs, kProbeGapMs}) {
    t.wait(gap);
    t.call(Op::tick, 1);
    t.peer_sends({.seq = 100, .ack = 10});
  }
  ASSERT_FALSE(t.session().provisional);
  t.wait(Trace::kHoldMs);
  std::string words;
  for (int wake = 0; wake < 4; ++wake) {
    words += t.call(Op::tick, 1);
    EXPECT_TRUE(words.ends_with(" win 0"));
  }
  EXPECT_NE(words.find(" win 1000"), std::string::npos);
  t.peer_sends({.seq = 99, .ack = 10});
  EXPECT_TRUE(t.socket_sends({.seq = 10, .ack = 100}).ends_with(" win 1000"));
}

TEST(Rebuild, OnlyAWitnessedStoreOutwaitsTheHoldTimeForARetry) {
  for (const bool witnessed : {false, true}) {
    Trace t = rebuilt(kQuietMs, witnessed ? kWitnessed : 0);
    t.peer_sends({.seq = 110, .ack = 10});
    t.wait(kLongestRetryMs - 1);
    t.call(Op::tick, 1);
    EXPECT_EQ(t.session().reason, witnessed ? Reason::none : Reason::unproven);
    t.wait(1);
    t.call(Op::tick, 1);
    EXPECT_EQ(t.session().reason, Reason::unproven);
  }
}

TEST(Rebuild, EachTableOutbidsTheLeadOfTheLastHoweverManyKeepAlivesCame) {
  Trace t = rebuilt();
  for (int i = 0; i < 10; ++i) {
    t.wait(1000);
    EXPECT_EQ(t.peer_sends({.seq = 99, .ack = 10}), "peer: seq 94 ack 100 win 1000");
  }
  t.kill_application();
  t.lose_table();
  t.resume({.input = 100, .output_begin = 10, .output_end = 30});
  EXPECT_EQ(t.peer_sends({.seq = 99, .ack = 10}), "peer: seq 158 ack 100 win 0");
  EXPECT_EQ(t.peer_sends({.seq = 99, .ack = 10, .window = 50}), "peer: seq 59 ack 100 win 0");
}

TEST(Rebuild, TheLeadFollowsAPeerWhoseFirstWordWasOld) {
  Trace t = rebuilt();
  t.peer_sends({.seq = 99, .ack = 10, .window = 15});
  EXPECT_EQ(t.peer_sends({.seq = 99, .ack = 20}), "peer: seq 94 ack 100 win 1000");
}

TEST(Rebuild, TheLeadFollowsAPeerThatIsAheadOfTheAdoptedSocket) {
  Detail socket{.facts = {.table_id = 1}, .output_begin = 10, .output_end = 10, .vouched = 5000};
  socket.splice.peer_room = room_of(1024);
  Session s{};
  const World world{.table_id = 2, .owner_alive = true};
  adopt(s, {}, {}, socket, world);
  Segment word{.seq = input_seq(s, 0), .ack = output_seq(s, 4500), .window = 1024, .flags = kAck};
  Arrival arrival{};
  from_peer(s, word, world, arrival);
  EXPECT_EQ(empty_position(s), 5000 + kLeadPerTable);
}

TEST(Rebuild, TheFirstWordSetsTheLeadEvenAfterAChangeOfOwner) {
  for (const Phase phase : {Phase::held, Phase::live}) {
    Detail socket{.facts = {.table_id = 1, .agreed = {.peer_scale = 4}}, .vouched = 100'000};
    socket.splice = {.seq_shift = 1, .peer_room = kAmpleRoom};
    Session s{};
    const World world{.hold_ms = Trace::kHoldMs, .table_id = 2, .owner_alive = true};
    adopt(s, {}, {}, socket, world);
    ASSERT_EQ(empty_position(s), kLeadPerTable);
    enter(s, Phase::held, world);
    enter(s, phase, world);
    Made made{};
    if (phase == Phase::live) settle(s, world, made);
    Segment word{.seq = input_seq(s, 0), .ack = output_seq(s, 0), .window = 9000, .flags = kAck};
    Arrival arrival{};
    from_peer(s, word, world, arrival);
    EXPECT_EQ(empty_position(s), 100'000 + kLeadPerTable);
    EXPECT_EQ(s.closed, phase == Phase::held);
  }
}

// An adopted socket that holds the peer's FIN, uncommitted, after the glimpse that greets the peer.
struct AdoptedWithFin {
  explicit AdoptedWithFin(u8 flags) {
    Detail socket{.facts = {.table_id = 1}, .output_begin = 11, .output_end = 11, .received = 1};
    socket.splice.peer_room = kAmpleRoom;
    adopt(s, {}, {.flags = static_cast<u8>(kFinReceived | flags), .offset = 10}, socket, world);
    Made made{};
    call::greet(s, world, made);
  }

  Segment hear(Offset seq, u8 flags) {
    Segment word{.seq = input_seq(s, seq), .ack = output_seq(s, 11), .window = 999, .flags = flags};
    Arrival arrival{};
    from_peer(s, word, world, arrival);
    return word;
  }

  Session s{};
  World world{.now = kQuietMs, .table_id = 2, .owner_alive = true};
};

TEST(Rebuild, TheGlimpsesEndAtThePeersFirstWordThoughTheSocketHasClosed) {
  AdoptedWithFin adopted(kOutputEnded);
  ASSERT_TRUE(is_socket_finished(adopted.s) && is_guarded(adopted.s, kQuietMs));
  adopted.hear(1, kAck);
  EXPECT_TRUE(adopted.s.closed);
  EXPECT_FALSE(is_guarded(adopted.s, kQuietMs));
}

TEST(Rebuild, TheFirstRetryAfterAGlimpseGetsANewSeq) {
  AdoptedWithFin adopted(0);
  adopted.hear(1, kAck);
  const Offset glimpsed_at = empty_position(adopted.s);
  const Segment answer = adopted.hear(0, kAck | kFin);
  EXPECT_EQ(output_offset(adopted.s, answer.seq), glimpsed_at + 1);
  EXPECT_EQ(answer.window, 0);
}

// The lost table may have sent output up to the edge, and the peer may hold it beyond a hole.
TEST(Rebuild, ARetryMovesTheLeadToNearTheEdgeAndLeavesRoomForTheNextTable) {
  Trace t;
  for (const char* answer : {"peer: seq 946 ack 0 win 0", "peer: seq 978 ack 0 win 0"}) {
    t.kill_application();
    t.lose_table();
    t.resume({.output_end = 5000});
    t.peer_sends({.seq = 300, .ack = 10});
    const Offset before = empty_position(t.session());
    t.peer_sends({.seq = 100, .length = 100, .ack = 10});
    t.peer_sends({.length = 1, .ack = 10});
    EXPECT_EQ(empty_position(t.session()), before + 1);  // Neither is a retry.
    EXPECT_EQ(t.peer_sends({.length = 100, .ack = 10}), answer);
  }
}

TEST(Rebuild, APeerThatGoesOnProbingAnOpenWindowIsOutbidToo) {
  Trace t;
  t.kill_application();
  t.lose_table();
  t.wait(kQuietMs);
  t.resume({.output_end = 5000});
  t.peer_sends({.ack = 10});
  EXPECT_EQ(t.peer_sends({.length = 1, .ack = 10}), "peer: seq 78 ack 0 win 1000");
  EXPECT_EQ(t.peer_sends({.length = 1, .ack = 10}), "peer: seq 950 ack 0 win 1000");
}

TEST(Rebuild, ATicketThatComesAfterTheHoldTimeIsReset) {
  EXPECT_EQ(rebuilt(Trace::kHoldMs - 1).session().reason, Reason::none);
  EXPECT_EQ(rebuilt(Trace::kHoldMs).session().reason, Reason::hold_expired);
}

TEST(Rebuild, AGlimpseOfRoomShowsInputThatAShutWindowHid) {
  Trace t = rebuilt(0);
  t.peer_sends({.seq = 100, .ack = 10});
  t.wait(kQuietMs);
  EXPECT_EQ(t.call(Op::tick, 1),
            "peer: seq 94 ack 100 win 1000; peer: seq 9 ack 100 win 1000; "
            "peer: seq 94 ack 100 win 0");
  t.peer_sends({.seq = 110, .ack = 10});
  EXPECT_TRUE(t.call(Op::tick).ends_with("peer: seq 95 ack 100 win 0"));
  for (int sighting = 0; sighting < 2; ++sighting) {
    t.wait(kProbeGapMs);
    t.call(Op::tick);
    t.peer_sends({.seq = 100, .ack = 10});
  }
  ASSERT_FALSE(t.session().provisional);
  EXPECT_TRUE(t.socket_sends({.seq = 10, .ack = 100}).ends_with(" win 0"));
}

TEST(Rebuild, APeerThatAsksForRoomGetsItBeforeTheProof) {
  Trace t = rebuilt(0);
  EXPECT_EQ(t.peer_sends({.seq = 99, .ack = 10}), "peer: seq 94 ack 100 win 0");
  t.wait(kQuietMs);
  EXPECT_EQ(t.peer_sends({.seq = 99, .ack = 10}), "peer: seq 94 ack 100 win 1000");
}

TEST(Rebuild, KeepAlivesDoNotProveAStoreThatIsOneByteStale) {
  Trace t = rebuilt();
  t.peer_sends({.seq = 101, .ack = 30});
  for (const u32 garbage : {0U, 1U, 0U, 1U}) {
    t.wait(900);
    t.call(Op::tick, 1);
    t.peer_sends({.seq = 100, .length = garbage, .ack = 30});
  }
  EXPECT_TRUE(t.session().provisional);
  t.wait(Trace::kHoldMs);
  EXPECT_EQ(t.peer_sends({.seq = 100, .ack = 30}), "peer: RST 30");
  EXPECT_EQ(t.session().reason, Reason::unproven);
}

TEST(Rebuild, OutputThatTheStoreNeverKnewEndsIt) {
  EXPECT_EQ(rebuilt().peer_sends({.seq = 100, .ack = 31}), "peer: RST 31");
  EXPECT_EQ(rebuilt().peer_sends({.seq = 100, .ack = 20, .sack = {{25, 31}}}), "peer: RST 20");
}

TEST(Rebuild, AStoreThatTheMarksCannotVouchForIsReset) {
  Trace t = rebuilt(kQuietMs, kNoRebuild);
  EXPECT_EQ(t.session().reason, Reason::unproven);
  EXPECT_EQ(t.peer_sends({.seq = 100, .length = 10, .ack = 30}), "peer: RST 30");
}

TEST(Rebuild, AnAdoptionLeadsToJustInsideASmallWindow) {
  Detail socket{.facts = {.table_id = 1}, .output_begin = 10, .output_end = 10, .vouched = 10};
  socket.splice.peer_room = room_of(576);
  Session s{};
  adopt(s, {}, {}, socket, {.table_id = 1 + 576 / kLeadPerTable});
  EXPECT_EQ(empty_position(s), 10 + 575);
}

TEST(Rebuild, AProbeShowsRoomForALeadThatTheAdoptedWindowKeptBack) {
  const Detail socket{.facts = {.table_id = 1}, .output_begin = 10, .output_end = 10};
  Session s{};
  const World world{.table_id = 2, .owner_alive = true};
  adopt(s, {}, {}, socket, world);
  const auto probe = [&](Offset ack) {
    Segment word{.seq = input_seq(s, -1), .ack = output_seq(s, ack), .window = 500, .flags = kAck};
    Arrival arrival{};
    from_peer(s, word, world, arrival);
    return empty_position(s);
  };
  EXPECT_EQ(probe(9), 10);
  EXPECT_EQ(probe(10), 10 + kLeadPerTable);
}

TEST(Rebuild, ASplicedSocketIsAdoptedShutWhateverNumbersItDrew) {
  const auto adopts_shut = [](const Trace& t) {
    Session s{};
    adopt(s, {}, {}, t.detail(), {});
    return s.closed;
  };
  EXPECT_FALSE(adopts_shut(Trace{}));
  for (const bool twin : {false, true}) {
    Trace t;
    t.kill_application();
    t.resume({}, twin);
    EXPECT_TRUE(adopts_shut(t)) << twin;
  }
}

TEST(Rebuild, ASecondLossDoesNotTurnDoubtIntoProof) {
  Detail socket = rebuilt().detail();
  socket.received = socket.input;
  socket.output_end = socket.output_begin;
  Session idle{};
  adopt(idle, {}, {}, socket, {});
  EXPECT_TRUE(idle.provisional);

  ++socket.received;
  Session proved{};
  adopt(proved, {}, {}, socket, {});
  EXPECT_FALSE(proved.provisional);
}

}  // namespace
}  // namespace holdfast::protocol
