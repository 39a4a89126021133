// A lost table is refilled from the version records, and its sessions are resumed, adopted or
// reset.
#include <gtest/gtest.h>

#include "trace.hpp"

namespace holdfast::protocol {
namespace {

constexpr Stored kStore{.input = 100, .output_begin = 10, .output_end = 30, .flags = kVersioned};
constexpr Stored kTrimmed{.input = 100, .output_begin = 30, .output_end = 30, .flags = kVersioned};
constexpr Offset kLap = Offset{1} << 32;

Trace refilled(const Stored& record = kStore) {
  Trace t;
  t.kill_application();
  t.lose_table_and_refill(record);
  return t;
}

TEST(Refill, ThePeerGetsTheRecordsAckAndAZeroWindowAtItsOwnRcvNxt) {
  EXPECT_EQ(refilled().peer_sends({.seq = 99, .ack = 30, .window = 0}),
            "peer: seq 30 ack 100 win 0");
  EXPECT_EQ(refilled().peer_sends({.seq = 99, .ack = 12, .window = 0}),
            "peer: seq 12 ack 100 win 0");
  EXPECT_EQ(refilled().peer_sends({.seq = 100, .ack = 30}), "");
}

TEST(Refill, APeerThatMissedTheLastAckIsAnsweredToo) {
  EXPECT_EQ(refilled().peer_sends({.seq = 10, .length = 20, .ack = 12}),
            "peer: seq 12 ack 100 win 0");
}

TEST(Refill, TheNewSocketStartsAfterTheLostTablesCopy) {
  Trace t = refilled();
  EXPECT_EQ(t.deposit(90, 30), Status::ok);
  EXPECT_EQ(t.deposit(120, 10), Status::ok);
  EXPECT_EQ(t.deposit(140, 10), Status::ok);
  EXPECT_EQ(t.peer_sends({.seq = 99, .ack = 30, .window = 0}), "peer: seq 30 ack 100 win 0");
  t.resume(kTrimmed);
  EXPECT_EQ(t.detail().splice.input_start, 130);
  EXPECT_EQ(t.deposit(130, 10), Status::not_yours);
}

TEST(Refill, ADepositThatCannotBeInputIsRefused) {
  EXPECT_EQ(refilled().deposit(-1, 10), Status::out_of_range);
  EXPECT_EQ(refilled().deposit(100, kFetchBytes + 1), Status::out_of_range);
  EXPECT_EQ(refilled({.input = 100, .flags = kInputEnded}).deposit(100, 1), Status::out_of_range);
}

TEST(Refill, OurClockIsNeverBelowThePeersEcho) {
  Trace t = refilled();
  t.peer_sends({.seq = 99, .ack = 30});
  const Seq ahead = t.last().tsval + 5000;
  t.peer_sends({.seq = 99, .ack = 30, .echo = ahead});
  EXPECT_EQ(t.last().tsval, ahead);
  t.resume(kTrimmed);
  t.socket_sends({.seq = 30, .length = 1, .ack = 100});
  EXPECT_EQ(t.last().tsval, ahead);
}

TEST(Refill, EvenASilentPeerIsResetOnTime) {
  Trace t = refilled();
  t.wait(Trace::kHoldMs - 1);
  EXPECT_EQ(t.call(Op::tick), "");
  t.wait(1);
  EXPECT_TRUE(t.call(Op::tick).starts_with("peer: RST 30; peer: SYN-ACK"));
  EXPECT_EQ(t.session().reason, Reason::hold_expired);
  EXPECT_EQ(t.peer_sends({.seq = 100, .ack = 12}), "peer: RST 12");
}

TEST(Refill, StoredOutputWaitsForTheAnswerThatSaysWhereThePeerIs) {
  Trace t = refilled();
  EXPECT_EQ(t.resume(kStore), "peer: seq 9 ack 100 win 0");
  EXPECT_EQ(t.detail().splice.output_start, 10);
  EXPECT_EQ(t.syn_ack().window, 0);
  const std::string answer = t.peer_sends({.seq = 100, .ack = 30, .window = 100});
  EXPECT_TRUE(answer.starts_with("socket: seq 100 ack 10 win 100")) << answer;
  EXPECT_EQ(t.session().out.acked, 30);
}

TEST(Refill, APeerThatAnswersNoProbeIsSentStoredOutputAtTheThird) {
  Trace t = refilled();
  t.resume(kStore);
  EXPECT_EQ(t.socket_sends({.seq = 9, .ack = 100}), "peer: seq 9 ack 100 win 0");
  EXPECT_EQ(t.socket_sends({.seq = 9, .ack = 100}), "peer: seq 9 ack 100 win 0");
  EXPECT_EQ(t.socket_sends({.seq = 9, .ack = 100}), "socket: seq 100 ack 10 win 64");
  EXPECT_EQ(t.socket_sends({.seq = 10, .length = 5, .ack = 100}), "peer: seq 10+5 ack 100 win 0");
  EXPECT_EQ(t.peer_sends({.seq = 100, .ack = 30}), "socket: seq 100 ack 15 win 1000");
}

TEST(Refill, InputThatCameMeanwhileIsCarriedAndItsCommitReopens) {
  Trace t = refilled();
  EXPECT_EQ(t.peer_sends({.seq = 100, .length = 10, .ack = 30}), "peer: seq 94 ack 100 win 0");
  EXPECT_EQ(t.resume(kStore), "");
  EXPECT_EQ(t.detail().splice.input_start, 110);
  EXPECT_EQ(t.detail().splice.output_start, 30);
  EXPECT_TRUE(t.commit(110).ends_with("peer: seq 94 ack 110 win 1000"));
}

// The owner may have died between its store's sync and the record's confirmation.
TEST(Refill, TheStoresOffsetsCountAndNotTheRecords) {
  Trace t = refilled();
  t.resume({.input = 150, .output_begin = 30, .output_end = 70, .flags = kVersioned});
  EXPECT_EQ(t.socket_sends({.seq = 30, .length = 40, .ack = 150}), "peer: seq 30+40 ack 150 win 0");
}

TEST(Refill, ThePeerIsFoundPastAnyWrap) {
  for (const Offset base : {kLap / 2 - 20, kLap - 20, 5 * kLap - 20}) {
    const Stored store{base + 100, base + 10, base + 30, kVersioned};
    Trace t = refilled(store);
    t.peer_sends({.seq = base + 100, .length = 10, .ack = base + 25});
    t.resume(store);
    EXPECT_EQ(t.detail().splice.input_start, base + 110);
    EXPECT_EQ(t.detail().splice.output_start, base + 25);
  }
}

TEST(Refill, AStoreThatCannotBeRightIsReset) {
  constexpr Stored kRecord{.input = kLap + 100, .output_end = kLap + 30};
  const std::pair<Stored, Reason> cases[] = {
      {{kLap + 100, kLap + 10, kLap + 30, kVersioned}, Reason::none},
      {{kLap + 100, kLap + 10, kLap + 30}, Reason::unproven},
      {{kLap + 100, kLap / 2, kLap + 30, kVersioned}, Reason::unproven},
      {{100, kLap + 10, kLap + 30, kVersioned}, Reason::input_behind},
      {{kLap + 100, 10, 30, kVersioned}, Reason::output_missing},
      {{kLap + 100, kLap + 10, kLap + 29, kVersioned}, Reason::output_missing},
  };
  for (const auto& [stored, reason] : cases) {
    Trace t = refilled(kRecord);
    EXPECT_EQ(t.resume(stored) == "peer: RST 30", reason != Reason::none);
    EXPECT_EQ(t.session().reason, reason);
  }
}

TEST(Refill, OutputThatTheStoreNeverKnewEndsIt) {
  for (const Line& line :
       {Line{.seq = 100, .ack = 31}, {.seq = 100, .ack = 20, .sack = {{25, 31}}}}) {
    Trace early = refilled();
    early.peer_sends(line);
    early.resume(kStore);
    EXPECT_EQ(early.session().reason, Reason::output_missing);

    Trace late = refilled();
    late.resume(kStore);
    EXPECT_EQ(late.peer_sends(line), fmt::format("peer: RST {}", line.ack));
  }
}

TEST(Refill, AStraySegmentChangesNothing) {
  Trace t = refilled();
  t.peer_sends({.seq = 1'000'000, .ack = 5000});
  t.peer_sends({.seq = 1'000'000, .ack = 20});
  t.resume(kStore);
  EXPECT_EQ(t.status(), Status::ok);
  EXPECT_EQ(t.detail().splice.output_start, 10);
}

TEST(Refill, ALaterConnectionFromTheSamePortIsResetAndTheSessionIsLeftAlone) {
  for (const Offset ack : {-5'000'000, 5'000'000}) {
    Trace t = refilled();
    t.resume(kStore);
    EXPECT_EQ(t.peer_sends({.seq = 1'000'000, .length = 5, .ack = ack}),
              fmt::format("peer: RST {}", ack));
    // An old duplicate's ACK may be the peer's very RCV.NXT.
    EXPECT_EQ(t.peer_sends({.seq = -1'000'000, .ack = 10}).find("RST"), std::string::npos);
    EXPECT_EQ(t.session().phase, Phase::live);
  }
}

TEST(Refill, OnlyASessionThatWasNeverSavedIsOfferedAsNew) {
  Trace unknown = refilled({});
  unknown.resume({.flags = kFresh});
  EXPECT_EQ(unknown.status(), Status::not_yours);

  Trace unsaved = refilled({.flags = kFresh});
  unsaved.peer_sends({.length = 10});
  unsaved.resume({.flags = kFresh});
  EXPECT_EQ(unsaved.session().phase, Phase::live);
  EXPECT_EQ(unsaved.detail().splice.input_start, 10);
}

TEST(Refill, WithNoEntryThereIsNothingToResume) {
  Trace t;
  t.kill_application();
  t.lose_table();
  t.resume(kStore);
  EXPECT_EQ(t.status(), Status::not_found);
}

constexpr const char* kPulse =
    "peer: seq 30 ack 100 win 1000; peer: seq 29 ack 100 win 1000; peer: seq 30 ack 100 win 0";

TEST(Unheard, AnIdlePeersAnswerOpensTheWindowAndLeavesTheSeqAlone) {
  Trace t = refilled();
  EXPECT_EQ(t.resume(kTrimmed), kPulse);
  EXPECT_EQ(t.peer_sends({.seq = 100, .ack = 30}),
            "socket: seq 100 ack 30 win 1000; peer: seq 30 ack 100 win 1000");
  EXPECT_TRUE(t.tick().starts_with("peer: seq 30 ack 100 win 1000"));
}

TEST(Unheard, APeerThatAnswersNoProbeGetsItsWindowToo) {
  Trace t = refilled();
  t.resume(kTrimmed);
  const Millis start = t.now();
  while (t.tick() == kPulse) ASSERT_LT(t.now() - start, 2 * kLongRetryMs);
  EXPECT_NE(t.last().window, 0);
  // It was only out of reach.
  t.peer_sends({.seq = 110, .ack = 30});
  EXPECT_TRUE(t.tick().ends_with("ack 100 win 0"));
}

TEST(Unheard, TheWindowStaysZeroForInputInFlightUntilThatIsCommitted) {
  Trace t = refilled();
  t.resume(kTrimmed);
  for (int round = 0; round < 8; ++round) {
    t.peer_sends({.seq = 110, .ack = 30});
    const std::string words = t.tick();
    EXPECT_NE(words.find(" win 1000"), std::string::npos);
    EXPECT_TRUE(words.ends_with(" win 0"));
  }
  EXPECT_TRUE(t.peer_sends({.seq = 100, .length = 10, .ack = 30}).starts_with("socket:"));
  EXPECT_TRUE(t.commit(110).ends_with("ack 110 win 990"));
}

TEST(Unheard, InputThatShowsOnlyWhenOutputHasPassedSndWl1ShutsTheWindowAgain) {
  Trace t = refilled();
  t.resume(kTrimmed);
  t.peer_sends({.seq = 100, .ack = 30});
  t.socket_sends({.seq = 30, .length = 500, .ack = 100});
  t.peer_sends({.seq = 110, .ack = 530});
  EXPECT_TRUE(t.tick().ends_with("ack 100 win 0"));
}

TEST(Unheard, APeerThatAsksForRoomGetsIt) {
  Trace t = refilled();
  t.resume(kTrimmed);
  t.peer_sends({.seq = 110, .ack = 30});
  EXPECT_TRUE(t.peer_sends({.seq = 99, .ack = 30}).ends_with(" ack 100 win 1000"));
}

TEST(LostWl1, EachTablePassesTheLastHoweverManyKeepAlivesCame) {
  Trace t = refilled();
  for (int i = 0; i < 10; ++i) {
    t.wait(1000);
    EXPECT_EQ(t.peer_sends({.seq = 99, .ack = 10}), "peer: seq 94 ack 100 win 0");
  }
  t.lose_table_and_refill(kStore);
  EXPECT_EQ(t.peer_sends({.seq = 99, .ack = 10}), "peer: seq 158 ack 100 win 0");
  EXPECT_EQ(t.peer_sends({.seq = 99, .ack = 10, .window = 50}), "peer: seq 59 ack 100 win 0");
}

// The lost table may have sent output up to the edge, and the peer may hold it beyond a hole.
TEST(LostWl1, ARetryMovesTheSeqToNearTheEdgeAndLeavesRoomForTheNextTable) {
  Trace t;
  t.kill_application();
  for (const char* answer : {"peer: seq 946 ack 0 win 0", "peer: seq 978 ack 0 win 0"}) {
    t.lose_table_and_refill({.output_end = 5000});
    EXPECT_EQ(t.peer_sends({.seq = 100, .length = 100, .ack = 10}), "peer: seq 10 ack 0 win 0");
    EXPECT_EQ(t.peer_sends({.length = 100, .ack = 10}), answer);
  }
}

TEST(LostWl1, ADuplicateAckThatNobodyAskedForIsAWindowProbe) {
  Trace t = refilled();
  t.resume(kTrimmed);
  t.peer_sends({.seq = 100, .ack = 30});
  t.wait(kLongRetryMs);
  EXPECT_EQ(t.peer_sends({.seq = 100, .ack = 30}),
            "socket: seq 100 ack 30 win 1000; peer: seq 94 ack 100 win 1000");
  EXPECT_TRUE(t.peer_sends({.seq = 100, .ack = 30}).starts_with("socket:"));
}

TEST(LostWl1, ItIsForgottenOnceOutputHasPassedIt) {
  Trace t = refilled();
  t.resume(kTrimmed);
  t.peer_sends({.seq = 100, .ack = 30});
  t.socket_sends({.seq = 30, .length = 100, .ack = 100});
  t.peer_sends({.seq = 100, .length = 10, .ack = 130});
  EXPECT_TRUE(t.commit(110).ends_with("peer: seq 130 ack 110 win 990"));
}

// The peer ignores the first pulse, and its answer hides the input that it is retrying.
TEST(LostWl1, OutputThatMayPassItOpensNoWindowBeforeAPulseFromThere) {
  Trace t = refilled();
  t.resume(kTrimmed);
  t.peer_sends({.seq = 100, .ack = 30});
  EXPECT_EQ(t.socket_sends({.seq = 30, .length = 100, .ack = 100}),
            "peer: seq 30+100 ack 100 win 0");
  t.peer_sends({.seq = 100, .ack = 130});
  EXPECT_EQ(t.tick(),
            "peer: seq 130 ack 100 win 1000; peer: seq 129 ack 100 win 1000; "
            "peer: seq 130 ack 100 win 0");
  Trace idle = t;
  EXPECT_EQ(idle.peer_sends({.seq = 100, .ack = 130}),
            "socket: seq 100 ack 130 win 1000; peer: seq 130 ack 100 win 1000");
  EXPECT_EQ(idle.socket_sends({.seq = 130, .length = 5, .ack = 100}),
            "peer: seq 130+5 ack 100 win 1000");
  t.peer_sends({.seq = 110, .ack = 130});
  EXPECT_EQ(t.session().window, Window::zero_retrying);
}

TEST(LostWl1, TheOwnerIsToldToRecordEachFurtherBandLongBeforeItIsUsed) {
  Trace t;
  t.peer_sends({.length = 500});
  t.socket_sends({.ack = 500, .window = 500});
  t.wait(kStallMs);
  Stored record;
  for (; record.input < 200; ++record.input) {
    t.peer_sends({.seq = record.input, .length = 100});
    const Offset wl1 = t.session().updates.floor;
    ASSERT_EQ(wl1, record.input);
    Trace lost = t;
    lost.lose_table_and_refill(record);
    lost.peer_sends({.seq = record.input - 1});
    EXPECT_GE(lost.session().updates.floor, wl1 + kSeqsPerTable / 4);
    t.commit(record.input + 1);
    ASSERT_EQ((t.flags() & kSeqAhead) != 0, wl1 > 0);
    if (wl1 > 0) record.seq_bands = t.seq_bands();
  }
}

// It answers the first pulse as an idle peer would, whether or not it has taken the window.
TEST(LostWl1, APeerThatOnlyAcknowledgesIsPulsedFromTheNewBandIfTheRecordSaysSo) {
  Trace t;
  t.kill_application();
  Stored record = kTrimmed;
  record.seq_bands = 1;
  t.lose_table_and_refill(record);
  t.resume(kTrimmed);
  EXPECT_EQ(t.peer_sends({.seq = 100, .ack = 30}), "socket: seq 100 ack 30 win 1000");
  EXPECT_EQ(t.tick(),
            "peer: seq 158 ack 100 win 1000; peer: seq 29 ack 100 win 1000; "
            "peer: seq 158 ack 100 win 0");
  EXPECT_EQ(t.peer_sends({.seq = 100, .ack = 30}),
            "socket: seq 100 ack 30 win 1000; peer: seq 158 ack 100 win 1000");
}

TEST(LostWl1, SoIsAnyPeerAtItsSecondTableLoss) {
  Trace t = refilled();
  t.lose_table_and_refill(kTrimmed);
  t.resume(kTrimmed);
  t.peer_sends({.seq = 100, .ack = 30});
  EXPECT_TRUE(t.tick().starts_with("peer: seq 158 ack 100 win 1000"));
}

// The late answer has become its SND.WL1, and its next window probe may be a minute away.
TEST(LostWl1, SoIsAPeerWhoseInputCameBeforeTheRefill) {
  Trace t = refilled(kTrimmed);
  EXPECT_EQ(t.call(Op::answer, 0, kIfHeld),
            "peer: seq 30 ack 100 win 0; peer: seq 93 ack 100 win 0");
  t.resume(kTrimmed);
  t.peer_sends({.seq = 100, .ack = 30});
  EXPECT_TRUE(t.tick().starts_with("peer: seq 94 ack 100 win 1000"));
  EXPECT_EQ(t.peer_sends({.seq = 100, .ack = 30}),
            "socket: seq 100 ack 30 win 1000; peer: seq 94 ack 100 win 1000");
}

TEST(LateAnswer, ItStaysInsideTheWindowOfTheMissedSegment) {
  Trace t = refilled({.input = 100, .output_end = 200'000, .flags = kVersioned});
  EXPECT_EQ(t.answer_late({.seq = 100, .length = 5, .ack = 3000}, kIfHeld),
            "peer: seq 3000 ack 100 win 0; peer: seq 4000 ack 100 win 0");
}

// 13 bytes received and 6 committed; 20 bytes sent and acknowledged.
constexpr Detail kSocket{
    .received = 13, .acked = 20, .sent = 20, .window = 987, .peer_window = 576};

Trace outlived() {
  Trace t;
  t.lose_table_and_refill({.input = 6, .output_end = 20});
  return t;
}

TEST(Adopt, ARefilledEntryDoesNotHarmALiveSocket) {
  Trace t = outlived();
  for (const int flags : {int{kAck}, kAck | kFin, kAck | kRst}) {
    EXPECT_EQ(t.socket_sends({.seq = 20, .ack = 13, .flags = static_cast<u8>(flags)}), "");
  }
  t.commit(13);
  EXPECT_EQ(t.status(), Status::not_found);
  t.adopt(13, kSocket);
  EXPECT_EQ(t.socket_sends({.seq = 20, .length = 5, .ack = 13, .window = 987}),
            "peer: seq 20+5 ack 13 win 987");
}

// More of the same ACK would tell the peer nothing, and a NAT takes them for retransmissions.
TEST(Adopt, AnIdlePeersEchoEndsTheRepeats) {
  Trace t = outlived();
  t.adopt(13, kSocket);
  EXPECT_NE(t.tick(), "");
  t.peer_sends({.seq = 13, .ack = 20, .echo = t.last().tsval});
  t.tick();
  EXPECT_EQ(t.tick(), "");
}

TEST(Adopt, ItNeedsNoRefill) {
  Trace t;
  t.lose_table();
  EXPECT_EQ(t.adopt(13, kSocket), "peer: seq 20 ack 13 win 987");
  t.call(Op::refill, 6);
  EXPECT_EQ(t.session().phase, Phase::live);
}

TEST(Adopt, TheAckDoesNotGoBackFromTheRecords) {
  Trace t = outlived();
  t.peer_sends({.seq = 5, .ack = 20});
  t.adopt(3, kSocket);
  EXPECT_EQ(t.session().in.last_ack_sent, 6);
}

TEST(Adopt, AWindowThatTheRefillShutIsReopenedAtTheSameSeq) {
  Trace t;
  t.lose_table_and_refill({.input = 13, .output_end = 20});
  EXPECT_EQ(t.peer_sends({.seq = 12, .ack = 20}), "peer: seq 84 ack 13 win 0");
  EXPECT_EQ(t.adopt(13, kSocket), "peer: seq 20 ack 13 win 987; peer: seq 84 ack 13 win 987");
}

TEST(Adopt, InputThatOnlyTheRefilledEntrySawKeepsTheWindowZero) {
  Trace t;
  t.lose_table_and_refill({.input = 13, .output_end = 20});
  t.peer_sends({.seq = 13, .length = 5, .ack = 20});
  EXPECT_TRUE(t.adopt(13, kSocket).ends_with(" win 0"));
  EXPECT_EQ(t.peer_sends({.seq = 13, .length = 5, .ack = 20}),
            "socket: seq 13+5 ack 20 win 1000; peer: seq 85 ack 13 win 0");
}

TEST(Adopt, ASplicedSocketIsAdoptedWithAZeroWindowWhateverNumbersItDrew) {
  const auto adopts_zero = [](Trace t) {
    t.lose_table();
    t.adopt(0, {.window = 1000, .peer_window = 1000});
    return is_zero(t.session().window);
  };
  EXPECT_FALSE(adopts_zero(Trace{}));
  for (const bool twin : {false, true}) {
    Trace t;
    t.kill_application();
    t.resume({}, twin);
    EXPECT_TRUE(adopts_zero(t)) << twin;
  }
}

TEST(Adopt, TheSeqStaysJustInsideASmallWindow) {
  Trace t;
  for (Offset i = 0; i < 576 / kSeqsPerTable; ++i) t.lose_table();
  t.adopt(13, kSocket);
  t.peer_sends({.seq = 13, .length = 5, .ack = 20, .window = 576});
  EXPECT_LT(update_seq(t.session()), 20 + 576);
}

TEST(Refuse, AHeldSessionIsResetWithTheGivenReasonAndALiveOneIsNot) {
  Trace t;
  EXPECT_EQ(t.refuse({}, Reason::stale_store), "");
  EXPECT_EQ(t.status(), Status::not_yours);
  t.kill_application();
  EXPECT_EQ(t.refuse({}, Reason::stale_store), "peer: RST 0");
  EXPECT_EQ(t.session().reason, Reason::stale_store);
}

TEST(Refuse, AfterARebootTheResetsStartWithinASecondAndGoOnUntilAnswered) {
  Trace t;
  t.kill_application();
  t.lose_table();
  const Millis start = t.now();
  EXPECT_EQ(t.refuse(kStore, Reason::rebooted), "");
  EXPECT_EQ(t.session().reason, Reason::rebooted);
  EXPECT_EQ(t.tick(), "");
  EXPECT_EQ(t.tick(), "peer: RST 30");
  EXPECT_LE(t.now() - start + kFirstGapMs, 1000);
  for (int round = 0; round < 4; ++round) {
    EXPECT_GE(t.next_tick_in(), kRebootSpreadMs);
    EXPECT_EQ(t.tick(), "peer: SYN; peer: RST 30");
  }
  EXPECT_EQ(t.peer_sends({.seq = 100, .ack = 17}), "peer: RST 17");
  t.peer_sends({.seq = 100, .flags = kRst});
  EXPECT_EQ(t.tick(), "");
}

}  // namespace
}  // namespace holdfast::protocol
