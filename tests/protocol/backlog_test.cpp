// What shows that a peer has sent all that we kept in its buffer.
#include "trace.hpp"

namespace holdfast::protocol {
namespace {

constexpr u8 kPushed = kAck | kPsh;

// A request has been answered, and a second one of ten bytes has waited a second for its ACK.
class Backlogs : public testing::Test {
 protected:
  explicit Backlogs(const Stack& stack = {.sack = true}) : t(stack) {
    send(10);
    t.commit(sent);
    t.wait(500);
    began = t.now();
    send(10);
    t.wait(1000);
  }

  void send(u32 length, u8 flags = kPushed, Seq echo = {}) {
    t.peer_sends({.seq = sent, .length = length, .flags = flags, .echo = echo});
    sent += length;
    t.socket_sends({.ack = sent, .window = 60'000});
  }

  void ask_and_hear(Offset snd_nxt) {
    t.wait(400);
    EXPECT_NE(t.call(Op::ask), "");
    t.peer_sends({.seq = snd_nxt, .echo = t.last().tsval});
  }

  [[nodiscard]] Millis hidden() const { return hidden_since(t.session(), t.now()); }

  Trace t;
  Offset sent = 0;
  Millis began = 0;
};

// Nothing shows this peer's flights, or which of our segments it has had.
class UntimedBacklogs : public Backlogs {
 protected:
  UntimedBacklogs() : Backlogs({.sack = true, .timestamps = false}) {}
};

TEST_F(Backlogs, OneEndsWhenThePeerHasOurAckAndNothingInFlight) {
  EXPECT_EQ(hidden(), began);
  EXPECT_EQ(t.call(Op::ask), "");
  const Seq earlier = t.last().tsval;
  t.commit(sent);
  t.peer_sends({.seq = sent, .echo = earlier});
  EXPECT_EQ(hidden(), began);
  ask_and_hear(sent);
  EXPECT_EQ(hidden(), 0);
}

TEST_F(Backlogs, ALongOneThatStopsAtAShortSegmentEndsAtOnce) {
  t.commit(sent);
  for (int i = 0; i < 20; ++i) send(1000, kAck);
  send(300);
  t.commit(sent);
  t.wait(50);
  EXPECT_NE(t.call(Op::ask), "");
  t.peer_sends({.seq = sent, .echo = t.last().tsval});
  EXPECT_EQ(hidden(), 0);
  EXPECT_EQ(unheard_since(t.session(), t.now()), 0);
}

TEST_F(Backlogs, OneThatStopsAtAFullSegmentIsUnheardUntilItsWriterGoesOn) {
  t.commit(sent);
  for (int i = 0; i < 20; ++i) send(1000, kAck);
  send(1000);
  t.commit(sent);
  for (int i = 0; i < 8; ++i) ask_and_hear(sent);
  EXPECT_EQ(hidden(), began);
  t.wait(400);
  for (int i = 0; i < 4; ++i) t.peer_sends({.seq = sent, .echo = t.last().tsval});
  EXPECT_EQ(hidden(), 0);
  EXPECT_EQ(unheard_since(t.session(), t.now()), began);
  send(300);
  t.commit(sent);
  ask_and_hear(sent);
  EXPECT_EQ(unheard_since(t.session(), t.now()), 0);
}

// Each round trip's writes leave as the ACK for the last one's arrives.
TEST_F(Backlogs, WritesThatAreKeptApartEndOneOnlyOnceTheirFlightsShrink) {
  const auto round = [&](int writes) {
    t.wait(10);
    t.commit(sent);
    const Seq echo = t.last().tsval;
    for (int i = 0; i < writes; ++i) send(10, kPushed, echo);
  };
  for (const int writes : {2, 4, 8, 16, 17, 18, 18, 17, 19, 20}) {
    round(writes);
    EXPECT_EQ(hidden(), began);
  }
  for (const int writes : {3, 4, 3, 4, 3, 4}) round(writes);
  EXPECT_EQ(hidden(), 0);
}

TEST_F(Backlogs, SteadyWritesWhoseFlightsNeverGrewEndOne) {
  for (int round = 0; round < 8; ++round) {
    t.wait(10);
    t.commit(sent);
    const Seq echo = t.last().tsval;
    for (int i = 0; i < 5; ++i) send(10, kPushed, echo);
  }
  EXPECT_EQ(hidden(), 0);
}

TEST_F(Backlogs, SuchFlightsEndNoneAfterALongStall) {
  t.wait(3000);
  for (int round = 0; round < 8; ++round) {
    t.wait(10);
    t.commit(sent);
    const Seq echo = t.last().tsval;
    for (int i = 0; i < 5; ++i) send(10, kPushed, echo);
  }
  EXPECT_EQ(hidden(), began);
}

TEST_F(Backlogs, ATerminalsWriterIsNotTakenToBeBlockedForGood) {
  t.commit(sent);
  for (int i = 0; i < 20; ++i) send(1000, kAck);
  t.commit(sent);
  for (int i = 0; i < 8; ++i) ask_and_hear(sent);
  t.wait(400);
  EXPECT_EQ(unheard_since(t.session(), t.now()), began);
  EXPECT_EQ(unheard_since(t.session(), t.now() + kLongestBacklogMs), 0);
}

TEST_F(Backlogs, ATerminalsPromptAckBeginsNone) {
  t.commit(sent);
  ask_and_hear(sent);
  send(10);
  t.wait(50);
  t.commit(sent);
  EXPECT_EQ(hidden(), 0);
}

TEST_F(Backlogs, ALostFlightIsNotTakenForSilence) {
  t.commit(sent);
  for (int i = 0; i < 20; ++i) ask_and_hear(sent + 30);
  send(10);
  send(10);
  EXPECT_EQ(hidden(), began);
  send(10);
  t.commit(sent);
  ask_and_hear(sent);
  EXPECT_EQ(hidden(), 0);
}

TEST_F(Backlogs, SilenceCountsOnlyFromAProbe) {
  t.commit(sent);
  t.wait(2 * kSilentBacklogMs);
  EXPECT_NE(t.call(Op::ask), "");
  EXPECT_EQ(t.call(Op::ask), "");
  t.wait(kSilentBacklogMs - 1);
  EXPECT_EQ(hidden(), began);
  t.wait(1);
  EXPECT_EQ(hidden(), 0);
}

TEST_F(UntimedBacklogs, OneThatIsGivenUpKeepsItsDateUntilThePeerRunsDry) {
  const auto unheard = [&] { return unheard_since(t.session(), t.now()); };
  t.commit(sent);
  EXPECT_NE(t.call(Op::ask), "");
  EXPECT_EQ(unheard(), 0);
  t.wait(kSilentBacklogMs);
  EXPECT_EQ(unheard(), began);
  send(1448, kAck);
  t.commit(sent);
  EXPECT_EQ(unheard(), began);
  for (int i = 0; i < 3; ++i) send(10);
  EXPECT_EQ(unheard(), began);
  t.commit(sent);
  EXPECT_EQ(unheard(), 0);
}

TEST_F(Backlogs, AnUnheardPeerThatLacksOurAckShowsNothingByItsAnswer) {
  const Seq earlier = t.last().tsval;
  t.commit(sent);
  EXPECT_NE(t.call(Op::ask), "");
  t.wait(kSilentBacklogMs);
  t.peer_sends({.seq = sent, .echo = earlier});
  EXPECT_EQ(unheard_since(t.session(), t.now()), began);
}

TEST_F(Backlogs, APeerThatWasNeverAskedIsNotUnheard) {
  t.commit(sent);
  t.wait(kLongestBacklogMs);
  send(10);
  EXPECT_EQ(hidden(), 0);
  EXPECT_EQ(unheard_since(t.session(), t.now()), 0);
}

TEST_F(Backlogs, TheAnswerToAProbeInTheSameTickAsTheAckIsProof) {
  t.commit(sent);
  EXPECT_NE(t.call(Op::ask), "");
  t.peer_sends({.seq = sent, .echo = t.last().tsval});
  EXPECT_EQ(hidden(), 0);
}

TEST_F(Backlogs, SoIsAnEchoOfThatAckIfNoEarlierSegmentHadItsTsval) {
  t.commit(sent);
  const Seq echo = t.last().tsval;
  t.wait(5);
  EXPECT_NE(t.call(Op::ask), "");
  t.peer_sends({.seq = sent, .echo = echo});
  EXPECT_EQ(hidden(), 0);
}

TEST_F(Backlogs, AnswersToProbesFromBeforeTheLatestAckShowNothing) {
  t.commit(sent);
  EXPECT_NE(t.call(Op::ask), "");
  t.wait(100);
  EXPECT_NE(t.call(Op::ask), "");
  const Seq echo = t.last().tsval;
  send(1448, kAck);
  t.commit(sent);
  EXPECT_NE(t.call(Op::ask), "");
  for (int i = 0; i < 2; ++i) t.peer_sends({.seq = sent, .echo = echo});
  EXPECT_EQ(hidden(), began);
  t.wait(kLongestTripMs);
  for (int i = 0; i < 2; ++i) t.peer_sends({.seq = sent, .echo = echo});
  EXPECT_EQ(hidden(), 0);
}

TEST_F(Backlogs, AnAnswerWithAnOlderEchoShowsNothingHoweverLateItComes) {
  t.commit(sent);
  EXPECT_NE(t.call(Op::ask), "");
  const Seq echo = t.last().tsval;
  t.wait(100);
  send(1448, kAck);
  t.commit(sent);
  EXPECT_NE(t.call(Op::ask), "");
  t.wait(2 * kLongestTripMs);
  for (int i = 0; i < 2; ++i) t.peer_sends({.seq = sent, .echo = echo - 1});
  EXPECT_EQ(hidden(), began);
}

TEST_F(Backlogs, ProbesBringTooFewCopiesOfOurAckToSignalALoss) {
  t.commit(sent);
  int copies = 0;
  for (int i = 0; i < 9; ++i) {
    copies += t.call(Op::ask).find(';') != std::string::npos ? 1 : 0;
    t.wait(100);
  }
  EXPECT_EQ(copies, 2);
}

TEST_F(Backlogs, TheyBringNoneWhileEachAckGoesOutTwice) {
  t.commit(sent);
  Session s = t.session();
  s.updates.floor = s.out.sent + 1;
  Made made{};
  call::ask(s, {.now = t.now()}, made);
  EXPECT_EQ(made.count, 1);
  made.count = 0;
  call::ask(s, {.now = t.now() + kLongestTripMs}, made);
  EXPECT_EQ(made.count, 2);
}

TEST_F(Backlogs, ALimitedWindowThatIsUsedUpShowsNothing) {
  t.commit(sent);
  Session s = t.session();
  s.queue = Queue::limited;
  s.in.offered = sent + 100;
  s.backlog.was_told = true;
  hear_of_backlog(s, {.flags = kAck}, sent, 0, true, {.now = t.now()});
  EXPECT_EQ(hidden_since(s, t.now()), began);
  backlog::end(s, sent, t.now());
  note_room(s, 0, sent, sent + 100, t.now());
  EXPECT_EQ(hidden_since(s, t.now() + 60'000), t.now());
}

TEST_F(Backlogs, AnIdlePeerIsAskedIfAMoveHasDroppedItsInput) {
  t.commit(sent);
  Session s = t.session();
  const Millis now = t.now() + 300'000;
  EXPECT_TRUE(may_be_left_unasked(s, now));
  note_move(s, now, now);
  note_missed_input(s, {.flags = kIfHeld, .missed = {.seq = input_seq(s, sent)}}, now);
  EXPECT_TRUE(is_worth_asking(s, now));
  EXPECT_EQ(hidden_since(s, now + kSilentBacklogMs), now);
}

TEST_F(UntimedBacklogs, ShortSegmentsEndOneUnlessFullOnesLieBetween) {
  t.commit(sent);
  for (int i = 0; i < 3; ++i) {
    send(1448, kAck);
    send(200);
  }
  send(200);
  EXPECT_EQ(hidden(), began);
  send(200);
  EXPECT_EQ(hidden(), 0);
}

TEST_F(UntimedBacklogs, WritesOfSeveralSegmentsEndOneIfTheyAreAsLongAsUsual) {
  const auto write = [&] {
    send(1448, kAck);
    send(552);
    t.commit(sent);
  };
  for (int i = 0; i < 20; ++i) write();
  while (hidden() != 0) ask_and_hear(sent);
  send(10);
  t.wait(300);
  t.commit(sent);
  write();
  EXPECT_NE(hidden(), 0);
  write();
  EXPECT_EQ(hidden(), 0);
}

TEST_F(Backlogs, AFinInSequenceEndsOne) {
  t.commit(sent);
  t.peer_sends({.seq = sent + 10, .flags = kAck | kFin});
  EXPECT_EQ(hidden(), began);
  send(10);
  EXPECT_EQ(hidden(), 0);
}

TEST_F(Backlogs, AFinBeyondAHoleBeginsOne) {
  t.commit(sent);
  ask_and_hear(sent);
  t.peer_sends({.seq = sent + 10, .flags = kAck | kFin});
  EXPECT_EQ(hidden(), t.now());
  send(10);
  EXPECT_EQ(hidden(), 0);
}

TEST_F(Backlogs, APeerThatIsAlwaysAheadDoesNotStopTime) {
  while (sent < 3 * kTerminalsBuffer) {
    t.commit(sent);
    t.wait(1);
    send(1448, kAck);
  }
  EXPECT_GT(hidden(), began + 1000);
}

TEST_F(Backlogs, AfterAMoveShortSegmentsMayBeRetransmissions) {
  t.commit(sent);
  ask_and_hear(sent);
  Session s = t.session();
  const World world{.now = t.now() + 300};
  note_move(s, t.now(), world.now);
  for (int i = 0; i < 4; ++i) {
    hear_of_backlog(s, {.length = 10, .flags = kPushed}, sent, 0, false, world);
  }
  EXPECT_EQ(hidden_since(s, world.now), t.now());
  hear_of_backlog(s, {.flags = kAck}, sent, 0, false, world);
  EXPECT_EQ(hidden_since(s, world.now), 0);
}

// Its answer could show nothing, and Linux would answer no other for half a second.
TEST(BacklogBehindAKeptByte, NoProbeIsSpentBeforeThatByteHasHadTimeForItsAck) {
  Trace t(Stack{.timestamps = false});
  t.kill_application();
  t.peer_sends({.length = 10});
  t.wait(1000);
  t.resume({});
  t.commit(10);
  ASSERT_EQ(t.session().in.last_ack_sent, 9);
  EXPECT_EQ(t.call(Op::ask), "");
  t.wait(kLateAckMs);
  EXPECT_NE(t.call(Op::ask), "");
}

TEST(BacklogOfAHandshake, OneThatWasHalfOpenAtAMoveDatesItsInputFromOurSynAck) {
  Session s{};
  establish(s, {.ours_at = 1000, .theirs_at = 1000, .moved_at = 1020, .protect = true}, 1, 1, 1300);
  begin_wait(s, 1300);
  EXPECT_EQ(s.backlog.began_at, 1000);
}

TEST_F(Backlogs, AfterAMoveAnIdlePeerIsNotProbed) {
  t.commit(sent);
  Session s = t.session();
  const Millis now = t.now() + 300'000;
  note_move(s, now, now);
  EXPECT_EQ(hidden_since(s, now), now);
  EXPECT_FALSE(is_worth_asking(s, now));
  EXPECT_EQ(hidden_since(s, now + kSilentBacklogMs), 0);
}

TEST_F(Backlogs, AMoveLeavesAPeerUnaskedThatALostTableHadLeftSo) {
  t.commit(sent);
  Session s = t.session();
  s.born_at = s.in.waiting_since = t.now();
  leave_unasked(s, t.now());
  const Millis now = t.now() + 1000;
  note_move(s, now, now);
  EXPECT_FALSE(is_worth_asking(s, now));
  EXPECT_EQ(hidden_since(s, now + kSilentBacklogMs), 0);
}

TEST_F(Backlogs, AHeldPeerThatOnlyKeepsAliveIsGivenUpAsSilent) {
  t.commit(sent);
  ask_and_hear(sent);
  Session s = t.session();
  s.phase = Phase::held;
  s.window = Window::zero;
  note_room(s, 0, sent, sent, t.now());
  ASSERT_TRUE(is_worth_asking(s, t.now()));
  EXPECT_FALSE(note_asked(s, t.now()));
  EXPECT_EQ(hidden_since(s, t.now() + kSilentBacklogMs), 0);
  EXPECT_EQ(unheard_since(s, t.now() + kSilentBacklogMs), t.now());
}

TEST_F(Backlogs, APauseThatClosesTheWindowBeginsOne) {
  t.commit(sent);
  ask_and_hear(sent);
  Session s = t.session();
  s.paused = true;
  note_room(s, 0, sent, sent + 100, t.now());
  EXPECT_EQ(hidden_since(s, t.now() + 60'000), t.now());
}

// Its messages are of nearly a segment, so none looks short.
class BusyUpstream : public Backlogs {
 protected:
  BusyUpstream() {
    t.commit(sent);
    ask_and_hear(sent);
    s = t.session();
    s.facts.agreed.outbound = true;
    now = t.now();
    for (int i = 0; i < 500; ++i) write_and_commit(2);
  }

  void write_and_commit(Millis sync, u32 length = 1300) {
    s.in.waiting_since = now += 10;
    hear_of_backlog(s, {.length = length, .flags = kPushed}, s.in.received, 0, false, {.now = now});
    s.in.socket_rcv_nxt = s.in.received += length;
    note_late_ack(s, now += sync);
    s.in.offered = s.in.received + 60'000;
    note_room(s, 0, s.in.received, s.in.offered, now);
    s.in.last_ack_sent = s.in.committed = s.in.received;
  }

  // They are all alike, and each leaves as the ACK for the last one arrives.
  void write_flights(u32 length) {
    for (int i = 0; i < 6; ++i) {
      const Segment write{
          .length = length, .flags = kPushed, .tsecr = s.clock.last, .has_timestamps = true};
      s.clock.last = s.clock.last + 10;
      for (int j = 0; j < 4; ++j) {
        hear_of_backlog(s, write, s.in.received, 0, false, {.now = now});
        s.in.socket_rcv_nxt = s.in.received += length;
      }
      write_and_commit(2, length);
    }
  }

  Session s{};
  Millis now = 0;
};

TEST_F(BusyUpstream, PromptAcksKeepNothingBackForLong) {
  EXPECT_GT(hidden_since(s, now), now - 200);
}

TEST_F(BusyUpstream, AStallKeepsItsDateUntilTheMessagesAreAsBefore) {
  const Millis stall = now;
  write_and_commit(1000);
  EXPECT_LE(hidden_since(s, now + 5000), stall + 10);
  for (int i = 0; i < 3; ++i) write_and_commit(2);
  EXPECT_GT(hidden_since(s, now), stall + 1000);
}

TEST_F(BusyUpstream, TheWriteThatEndsOneKeepsItsDateUntilItCanBeRead) {
  const Millis stall = now + 10;
  write_and_commit(150);
  // As under Nagle's rule, each follows the ACK for the last.
  while (s.backlog.since != 0) {
    s.in.socket_rcv_nxt = s.in.received;
    note_late_ack(s, now);
    s.in.last_ack_sent = s.in.committed = s.in.received;
    begin_wait(s, now += 60);
    hear_of_backlog(s, {.length = 13, .flags = kPushed}, s.in.received, 0, false, {.now = now});
    s.in.received += 13;
  }
  EXPECT_NE(hidden_since(s, now), 0);
  EXPECT_LE(hidden_since(s, now), stall);
  EXPECT_EQ(hidden_since(s, now + kSilentBacklogMs), 0);  // The socket may have refused it.
  s.in.socket_rcv_nxt = s.in.received;
  EXPECT_EQ(hidden_since(s, now), now);
}

TEST_F(BusyUpstream, WritesThatWereNeverMergedLeaveItInDoubtForATime) {
  const Millis stall = now + 10;
  write_and_commit(500);
  write_flights(1300);
  EXPECT_GT(hidden_since(s, now), stall + 500);
  EXPECT_NE(unheard_since(s, now + 15'000), 0);
  EXPECT_LE(unheard_since(s, now), stall);
  EXPECT_EQ(unheard_since(s, now + kLongestBacklogMs), 0);
}

TEST_F(BusyUpstream, ItsSilenceEndsThatDoubt) {
  write_and_commit(500);
  write_flights(1300);
  ASSERT_NE(unheard_since(s, now), 0);
  const Segment answer{.flags = kAck, .tsecr = s.clock.last + 1, .has_timestamps = true};
  hear_of_backlog(s, answer, s.in.received, 0, false, {.now = now});
  EXPECT_EQ(unheard_since(s, now), 0);
}

TEST_F(BusyUpstream, WritesThatWereMergedLeaveNone) {
  write_and_commit(500);
  for (int i = 0; i < 8; ++i) write_and_commit(2, 5200);
  write_flights(1300);
  EXPECT_GT(hidden_since(s, now), now - 200);
  EXPECT_EQ(unheard_since(s, now), 0);
}

}  // namespace
}  // namespace holdfast::protocol
