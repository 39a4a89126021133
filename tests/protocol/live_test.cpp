// A session with a socket and an owner.
#include <gtest/gtest.h>

#include "trace.hpp"

namespace holdfast::protocol {
namespace {

TEST(Live, TheAckWaitsForTheCommitAndTheWindowsEdgeStaysPut) {
  Trace t;
  EXPECT_EQ(t.peer_sends({.length = 13}), "socket: seq 0+13 ack 0 win 1000");
  EXPECT_EQ(t.socket_sends({.ack = 13, .window = 987}), "");
  EXPECT_EQ(t.commit(6), "peer: seq 0 ack 6 win 994");
  EXPECT_EQ(t.socket_sends({.length = 2, .ack = 13, .window = 987}), "peer: seq 0+2 ack 6 win 994");
}

TEST(Live, AReplyCarriesItsOwnAck) {
  Trace t;
  t.peer_sends({.length = 5, .window = 2000});
  EXPECT_EQ(t.commit(5, kReplyFollows), "");
  EXPECT_EQ(t.socket_sends({.length = 2, .ack = 5}), "peer: seq 0+2 ack 5 win 1000");
}

TEST(Live, ACommitGoesWithItsReplyEvenBehindOtherOutput) {
  Trace t;
  t.socket_sends({.length = 2});
  t.peer_sends({.length = 5});
  EXPECT_TRUE(t.commits_with({.seq = 2, .length = 3, .ack = 5}, 4));
  EXPECT_EQ(t.socket_sends({.seq = 2, .length = 3, .ack = 5}), "peer: seq 2+3 ack 4 win 1001");
}

TEST(Live, NoCommitIsTakenFromThePageThatACallWouldRefuseOrAnnounce) {
  Trace t;
  t.socket_sends({.length = 2});
  t.peer_sends({.length = 5});
  const Line reply{.seq = 2, .length = 3, .ack = 5};
  for (const Offset input : {Offset{-1}, Offset{0}, Offset{6}, kNever}) {
    EXPECT_FALSE(t.commits_with(reply, input)) << input;
  }
  EXPECT_FALSE(t.commits_with(reply, 5, false)) << "a fenced owner";
  EXPECT_FALSE(t.commits_with({.seq = 2, .ack = 5}, 5)) << "an empty segment";
  EXPECT_FALSE(t.commits_with({.length = 2, .ack = 5}, 5)) << "a retransmission";
  EXPECT_FALSE(t.commits_with({.seq = 2, .length = 3, .ack = 5, .flags = kAck | kFin}, 5));
  t.kill_application();
  EXPECT_FALSE(t.commits_with(reply, 5)) << "a held session";
  EXPECT_EQ(t.session().in.committed, 0);
}

TEST(Live, AnAckDoesNotWaitForAReplyThatThePeersWindowMayHoldBack) {
  Trace t;
  t.peer_sends({.length = 5, .window = 1400});
  EXPECT_EQ(t.commit(5, kReplyFollows), "peer: seq 0 ack 5 win 995");
}

TEST(Live, ACommitBeyondTheInputIsRefused) {
  Trace t;
  t.peer_sends({.length = 5});
  EXPECT_EQ(t.commit(6), "");
  EXPECT_EQ(t.status(), Status::out_of_range);
  EXPECT_EQ(t.commit(5, kInputEnded), "");
  EXPECT_EQ(t.status(), Status::out_of_range);
}

TEST(Live, ADuplicateAckShowsTheHoleButNoSackBlock) {
  Trace t;
  t.peer_sends({.seq = 10, .length = 10});
  EXPECT_EQ(t.socket_sends({.sack = {{10, 20}}}), "peer: seq 0 ack 0 win 1000");
}

TEST(Live, OneAckCoversWhatLayBehindAHoleUnlessThePeerAsksAgain) {
  for (const bool asks : {false, true}) {
    Trace t;
    t.peer_sends({.seq = 10, .length = 20});
    t.peer_sends({.length = 10});
    EXPECT_EQ(t.socket_sends({.ack = 30, .window = 970}), "");
    EXPECT_EQ(t.commit(20), "");
    EXPECT_EQ(t.socket_sends({.ack = 30, .window = 970}), "");
    if (asks) {
      t.peer_sends({.length = 10});
      EXPECT_EQ(t.socket_sends({.ack = 30, .window = 970}), "peer: seq 0 ack 20 win 980");
    }
    EXPECT_EQ(t.commit(30), "peer: seq 0 ack 30 win 970");
  }
}

TEST(Live, AStalledCommitShutsTheWindowAndTheCommitReopensItFirst) {
  Trace t;
  t.peer_sends({.length = 5});
  t.socket_sends({.ack = 5, .window = 995});
  t.wait(kStallMs);
  // The filter answers, since the socket might die first.
  EXPECT_EQ(t.peer_sends({.length = 5}), "peer: seq 0 ack 0 win 0");
  EXPECT_EQ(t.commit(5), "peer: seq 0 ack 1 win 999; peer: seq 0 ack 5 win 995");
}

// Linux may give up at its second timeout, 200 ms being its shortest.
TEST(Live, TheFirstTimeoutShutsTheWindowButNeitherATailProbeNorThePathsCopy) {
  Trace t;
  t.peer_sends({.length = 15});
  t.socket_sends({.ack = 15, .window = 985});
  t.wait(5000);
  t.commit(5);
  EXPECT_EQ(t.peer_sends({.seq = 5, .length = 5}), "socket: seq 5+5 ack 0 win 1000");
  t.wait(200);
  EXPECT_EQ(t.peer_sends({.seq = 10, .length = 5}), "socket: seq 10+5 ack 0 win 1000");
  EXPECT_EQ(t.peer_sends({.seq = 5, .length = 5}), "peer: seq 1 ack 5 win 0");
}

TEST(Live, AStalledRetryThatBringsNewsReachesTheSocketAndIsAnsweredWithoutIt) {
  Trace t;
  t.peer_sends({.length = 5});
  t.socket_sends({.length = 9, .ack = 5, .window = 995});
  t.wait(kStallMs);
  EXPECT_EQ(t.peer_sends({.length = 5, .ack = 9}),
            "socket: seq 0+5 ack 9 win 1000; peer: seq 9 ack 0 win 0");
  EXPECT_EQ(t.socket_sends({.seq = 9, .ack = 5, .window = 995}), "");
  EXPECT_EQ(t.peer_sends({.length = 8, .ack = 9}),
            "socket: seq 0+8 ack 9 win 1000; peer: seq 9 ack 0 win 0");
}

TEST(Live, OnlyAnExactResetEndsIt) {
  Trace t;
  EXPECT_EQ(t.peer_sends({.seq = 5000, .flags = kRst}), "");
  EXPECT_EQ(t.peer_sends({.seq = 7, .flags = kRst}), "peer: seq 0 ack 0 win 1000");
  EXPECT_EQ(t.session().phase, Phase::live);
  EXPECT_EQ(t.peer_sends({.flags = kRst}), "socket: RST");
  EXPECT_EQ(t.session().reason, Reason::reset_by_peer);
}

TEST(Live, ASynOrAnAckOfUnsentOutputDrawsOneChallenge) {
  Trace t;
  EXPECT_EQ(t.peer_sends({.seq = 77, .flags = kSyn}), "peer: seq 0 ack 0 win 1000");
  EXPECT_EQ(t.peer_sends({.length = 3, .ack = 1}), "");
  t.wait(kAnswerGapMs);
  EXPECT_EQ(t.peer_sends({.length = 3, .ack = 1}), "peer: seq 0 ack 0 win 1000");
  EXPECT_EQ(t.session().in.received, 0);
}

TEST(Live, AnAckFromBehindAShrunkenWindowStillCounts) {
  Trace t;
  t.peer_sends({.length = 50});
  t.socket_sends({.length = 9, .ack = 50});
  t.commit(50);
  EXPECT_EQ(t.peer_sends({.seq = 0, .ack = 9}), "socket: seq 50 ack 9 win 1000");
  EXPECT_EQ(t.session().out.acked, 9);
}

TEST(Live, AMicrosecondClockMayWrapWhileThePeerIsIdle) {
  Clock clock{};
  hear_tsval(clock, {.tsval = {1}, .has_timestamps = true}, 1);
  const Segment later{.tsval = {2'400'000'000}, .has_timestamps = true};
  EXPECT_TRUE(is_old_duplicate(clock, later, 2));
  EXPECT_FALSE(is_old_duplicate(clock, later, 2'400'001));
}

TEST(Live, ATsvalOfZeroSaysNothingOfThePeersClock) {
  Clock clock{};
  hear_tsval(clock, {.tsval = {0}, .has_timestamps = true}, 1);
  const Segment next{.tsval = {2'400'000'000}, .has_timestamps = true};
  EXPECT_FALSE(is_old_duplicate(clock, next, 2));
  hear_tsval(clock, next, 2);
  EXPECT_EQ(clock.echo, next.tsval);
  EXPECT_EQ(clock.first_echo, next.tsval);
}

TEST(Live, ACommitEchoesTheTsvalOfInputThatCameInFragments) {
  Trace t;
  t.wait(400);
  t.peer_sends({.length = 500, .partial = true});
  const Seq tsval = t.last().tsval;
  t.socket_sends({.ack = 900, .window = 100, .echo = tsval});
  t.commit(900);
  EXPECT_EQ(t.last().tsecr, tsval);
}

TEST(Live, OnceTheNumbersCanHaveWrappedNoOlderSegmentIsCopied) {
  constexpr Offset kWrapped = Offset{1} << 32;
  Trace t;
  t.kill_application();
  t.lose_table_and_refill({.input = kWrapped});
  t.peer_sends({.seq = kWrapped, .length = 5});
  t.peer_sends({.seq = kWrapped + 5, .length = 5, .age = 500});
  EXPECT_EQ(t.session().copy.end, kWrapped + 5);
  t.peer_sends({.seq = kWrapped + 5, .length = 5});
  EXPECT_EQ(t.session().copy.end, kWrapped + 10);
}

TEST(Live, AResetFromAPeerThatHasClosedInOrderFinishesTheSession) {
  for (const bool has_our_fin : {false, true}) {
    Trace t;
    t.commit(0, kShutDown);
    t.socket_sends({.flags = kFin | kAck});
    t.peer_sends({.ack = has_our_fin ? 1 : 0, .flags = kFin | kAck});
    t.kill_application();
    t.resume({.flags = kInputEnded | kOutputEnded});
    ASSERT_EQ(t.session().in.last_ack_sent, 1);
    EXPECT_EQ(t.peer_sends({.seq = 1, .flags = kRst}), has_our_fin ? "" : "socket: RST");
    EXPECT_EQ(t.session().reason, has_our_fin ? Reason::finished : Reason::reset_by_peer);
  }
}

TEST(Live, AnUpdateCanBeRepeated) {
  Trace t;
  t.peer_sends({.length = 1000});
  t.socket_sends({.ack = 1000});
  EXPECT_EQ(t.commit(1000, kPaused), "peer: seq 0 ack 1000 win 0");
  EXPECT_EQ(t.commit(1000, kPaused), "");
  EXPECT_EQ(t.commit(1000), "peer: seq 0 ack 1000 win 1000");
  EXPECT_EQ(t.commit(1000), "");
  EXPECT_EQ(t.commit(500), "");
  EXPECT_EQ(t.status(), Status::ok);
  EXPECT_EQ(t.session().in.committed, 1000);
}

// The socket reassembles it, and the application may read it before the socket has acknowledged.
TEST(Live, AFragmentsUnknownLengthCountsOnlyUntilTheSocketsAck) {
  Trace t;
  t.peer_sends({.length = 8, .partial = true});
  EXPECT_EQ(t.session().in.received, 8);
  EXPECT_EQ(t.commit(10), "peer: seq 0 ack 10 win 990");
  t.socket_sends({.ack = 10});
  t.commit(11);
  EXPECT_EQ(t.status(), Status::out_of_range);
  t.kill_application();
  t.resume({.input = 5000});
  EXPECT_EQ(t.session().reason, Reason::input_ahead);
}

TEST(Live, ASegmentFarLeftOfTheWindowDoesNotShutIt) {
  Trace t;
  t.peer_sends({.length = 5});
  t.socket_sends({.ack = 5});
  t.wait(kStallMs);
  t.peer_sends({.seq = -(Offset{1} << 30), .length = 5});
  EXPECT_EQ(t.session().window, Window::open);
}

// Linux gives up at its second timeout behind an open window, if it has been retrying for long.
TEST(Live, AfterACommitOfPartOfAStallTheFirstRetryShutsTheWindowAgain) {
  Trace t;
  t.peer_sends({.length = 10});
  t.socket_sends({.ack = 10});
  t.wait(2000);
  t.peer_sends({.length = 10});
  EXPECT_TRUE(t.commit(5).ends_with(" ack 5 win 1005"));
  t.wait(200);
  EXPECT_TRUE(t.peer_sends({.seq = 5, .length = 5}).ends_with(" ack 5 win 0"));
}

// With a SYN cookie there is no socket until a segment makes one, and its stream starts there.
TEST(Live, OnlyTheFirstByteMayMakeTheSocket) {
  for (const Offset seq : {-1, 0, 2}) {
    Trace t(false);
    t.set_socket_exists(false);
    const std::string words = t.peer_sends({.seq = seq, .length = seq < 0 ? 0U : 10U});
    EXPECT_EQ(words.starts_with("socket:"), seq == 0) << seq;
    EXPECT_EQ(is_on_offer(t.session()), seq != 0) << seq;
  }
}

TEST(Close, ThePeersFinIsAPositionToCommit) {
  Trace t;
  t.peer_sends({.length = 3, .flags = kAck | kFin});
  EXPECT_EQ(t.socket_sends({.ack = 4}), "");
  EXPECT_EQ(t.commit(3), "peer: seq 0 ack 3 win 1001");
  EXPECT_EQ(t.commit(3, kInputEnded), "peer: seq 0 ack 4 win 1000");
}

TEST(Close, TheAckThatClosesTheSocketReachesIt) {
  Trace t;
  t.peer_sends({.flags = kAck | kFin});
  t.commit(0, kShutDown);
  t.socket_sends({.ack = 1, .flags = kAck | kFin});
  EXPECT_EQ(t.peer_sends({.seq = 1, .ack = 1}), "socket: seq 1 ack 1 win 1000");
}

TEST(Close, ATombstoneInvitesAndAnswersTheFinOfAPausedSession) {
  Trace t;
  t.peer_sends({.length = 1000});
  EXPECT_EQ(t.commit(1000, kPaused), "peer: seq 0 ack 1000 win 0");
  t.commit(1000, kPaused | kShutDown);
  t.socket_sends({.ack = 1000, .flags = kAck | kFin});
  t.call(Op::close);
  EXPECT_EQ(t.status(), Status::unfinished);
  t.peer_sends({.seq = 1000, .ack = 1});
  t.call(Op::close);
  EXPECT_EQ(t.peer_sends({.seq = 999, .ack = 1}), "peer: seq 1 ack 1000 win 65535");
  EXPECT_EQ(t.peer_sends({.seq = 1000, .ack = 1, .flags = kAck | kFin}),
            "peer: seq 1 ack 1001 win 65534");
  EXPECT_EQ(t.peer_sends({.seq = 1001, .length = 1, .ack = 1}), "peer: RST 1");
}

}  // namespace
}  // namespace holdfast::protocol
