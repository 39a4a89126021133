#include "daemon/admin/verdict.hpp"

#include <gmock/gmock.h>

#include "cli/moment.hpp"

namespace holdfast::daemon {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr Millis kSince = 1'000'000;

class Verify : public testing::Test {
 protected:
  void reset(int count, const char* reason, Millis time = kSince) {
    for (int i = 0; i < count; ++i) evidence_.add({.wall_time = time, .reason = reason});
  }

  // Ten requests a second, from a minute before the moment.
  void serve(const std::function<u64(Millis since_moment)>& replies_a_second) {
    Traffic::Counts totals;
    for (Millis time = kSince - 60'000; time <= evidence_.time; time += 1000) {
      totals = {totals.requests + 10, totals.replies + replies_a_second(time - kSince)};
      evidence_.traffic.note(time, totals);
    }
  }

  std::vector<std::string> problems() {
    std::vector<std::string> kinds;
    for (const Problem& each : judge(evidence_).problems) {
      kinds.push_back(each.kind + (each.is_final ? "" : ", for now"));
    }
    return kinds;
  }

  Evidence evidence_{
      .since = kSince, .time = kSince + 30'000, .active_owners = 1, .sessions = 1000};
};

TEST_F(Verify, OneBrokenPromiseIsTooMany) {
  reset(1, "stale_store", kSince - 1);
  reset(500, "reset_by_operator");
  EXPECT_THAT(problems(), IsEmpty());
  reset(1, "stale_store");
  EXPECT_THAT(problems(), ElementsAre("sessions_lost"));
}

TEST_F(Verify, AStrayBadMessageIsToleratedUnlessNoSessionIsLeft) {
  reset(2, "bad_message");
  EXPECT_THAT(problems(), IsEmpty());
  evidence_.sessions = 0;
  EXPECT_THAT(problems(), ElementsAre("sessions_lost"));
}

TEST_F(Verify, OnlyAFewResumesMayKeepFailing) {
  evidence_.resuming = 102;
  EXPECT_THAT(problems(), IsEmpty());
  evidence_.resuming = 103;
  EXPECT_THAT(problems(), ElementsAre("sessions_held, for now"));
}

TEST_F(Verify, ClosesAreHeldAgainstTheUsualOnes) {
  // These are by the second, before the moment and after it.
  const auto judged = [&](Traffic::Counts earlier, Traffic::Counts later) {
    evidence_.traffic = {};
    Traffic::Counts totals;
    for (Millis time = kSince - 60'000; time <= evidence_.time; time += 1000) {
      totals = totals - (Traffic::Counts() - (time <= kSince ? earlier : later));
      evidence_.traffic.note(time, totals);
    }
    return problems();
  };
  EXPECT_THAT(judged({10, 10, 0, 10}, {10, 10, 8, 10}), IsEmpty());
  EXPECT_THAT(judged({10, 10, 0, 10}, {10, 10, 10, 10}), ElementsAre("sessions_closed, for now"));
  EXPECT_THAT(judged({10, 10, 10, 10}, {900, 900, 900, 900}), IsEmpty());
  EXPECT_THAT(judged({900, 900, 50, 900}, {10, 10, 50, 10}), IsEmpty());
  EXPECT_THAT(judged({10, 10, 0, 0}, {10, 10, 10, 10}), IsEmpty());  // An older library's zero.
  evidence_.is_draining = true;
  EXPECT_THAT(judged({10, 10, 0, 10}, {10, 10, 10, 10}), IsEmpty());
}

TEST_F(Verify, TwiceTheUsualResetsAreTolerated) {
  for (Millis period = 1; period <= 5; ++period) reset(20, "aborted", kSince - (period * 30'000));
  reset(42, "aborted");
  EXPECT_THAT(problems(), IsEmpty());
  reset(1, "handler_failed");
  EXPECT_THAT(problems(), ElementsAre("sessions_lost"));
}

TEST_F(Verify, TwoEarlierTriesOfABadReleaseDoNotExcuseAThird) {
  for (const Millis ago : {0, 10'000, 40'000}) reset(100, "message_too_long", kSince - ago);
  EXPECT_THAT(problems(), ElementsAre("sessions_lost"));
}

TEST_F(Verify, OnePeerInAHundredMayGiveUp) {
  reset(10, "reset_by_peer");
  EXPECT_THAT(problems(), IsEmpty());
  reset(1, "reset_by_peer");
  EXPECT_THAT(problems(), ElementsAre("sessions_lost"));
}

TEST_F(Verify, RepliesThatStopAtTheMoment) {
  serve([](Millis since) { return since <= 0 ? 10 : 0; });
  EXPECT_THAT(problems(), ElementsAre("replies_stopped, for now"));
}

TEST_F(Verify, RepliesThatStopLater) {
  serve([](Millis since) { return since <= 19'000 ? 10 : 0; });
  EXPECT_THAT(problems(), ElementsAre("replies_stopped, for now"));
}

TEST_F(Verify, TerminalsThatEachWaitForOneLostReply) {
  for (const u64 hung : {50, 100}) {
    evidence_.traffic = {};
    for (u64 second = 0; second <= 90; ++second) {
      // Twenty payments are always with the issuer.
      evidence_.traffic.note(kSince - 60'000 + static_cast<Millis>(1000 * second),
                             {10 * second, 10 * second}, 20 + (second > 70 ? hung : 0));
    }
    EXPECT_EQ(problems().size(), hung == 50 ? 0U : 1U);
  }
  EXPECT_THAT(problems(), ElementsAre("sessions_unanswered, for now"));
}

TEST_F(Verify, AServiceThatAlwaysAnsweredLittleOrNothingIsWell) {
  serve([](Millis) { return 1; });
  EXPECT_THAT(problems(), IsEmpty());
  EXPECT_THAT(judge(evidence_).notes, IsEmpty());
  evidence_.traffic = {};
  serve([](Millis) { return 0; });
  EXPECT_THAT(problems(), IsEmpty());
  EXPECT_THAT(judge(evidence_).notes, ElementsAre(testing::HasSubstr("too little traffic")));
}

TEST_F(Verify, OnlyThePartOfAStallAfterTheMomentCounts) {
  evidence_.events = {{EventKind::frozen, "gateway", kSince - 60'000, 61'000}};
  EXPECT_THAT(problems(), IsEmpty());
  evidence_.events[0].duration += 5000;
  EXPECT_THAT(problems(), ElementsAre("frozen"));
}

TEST_F(Verify, AStoreMayLoseTwoOwners) {
  for (const u64 store : {1, 1, 2, 2}) {
    evidence_.events.push_back({.kind = EventKind::owner_died, .began = kSince, .store_id = store});
  }
  EXPECT_THAT(problems(), IsEmpty());
  evidence_.events.push_back(evidence_.events.back());
  EXPECT_THAT(problems(), ElementsAre("keeps_dying"));
}

TEST_F(Verify, AStoreMayBeStartedFiveTimesHoweverItsOwnersLeave) {
  for (const u64 store : {2, 1, 1, 1, 1, 1}) {
    evidence_.events.push_back(
        {.kind = EventKind::owner_started, .began = kSince, .store_id = store});
  }
  EXPECT_THAT(problems(), IsEmpty());
  evidence_.events.push_back(evidence_.events.back());
  EXPECT_THAT(problems(), ElementsAre("keeps_dying"));
}

TEST_F(Verify, WhatIsWrongNow) {
  evidence_.untried = 1;
  evidence_.commit_lag = 6000;
  evidence_.health = {.levels = {.set_aside = 3, .records_paused = 1, .disk_full = 1},
                      .silence = 2000,
                      .oldest_unhandled = 6000};
  evidence_.health.levels.upstreams[Address::parse("[fd42::9]:9000")] = {0, 1};
  EXPECT_THAT(problems(), ElementsAre("sessions_held, for now", "set_aside, for now",
                                      "frozen, for now", "slow_handling, for now",
                                      "commits_stalled, for now", "records_paused, for now",
                                      "disk_full, for now", "upstream_down, for now"));
}

TEST(Moment, IsATimeAgoOrADate) {
  constexpr Millis kEight = 1'800'000'000'000;  // 2027-01-15T08:00:00Z
  const auto ago = [](const char* text) { return kEight - cli::parse_moment(text, kEight); };
  EXPECT_EQ(ago("1.5m"), 90'000);
  EXPECT_EQ(ago("@1799999999.250000000"), 750);
  EXPECT_EQ(ago("2027-01-15T07:59:59.5Z"), 500);
  EXPECT_EQ(ago("2027-01-15 08:59:00+01:00"), 60'000);
  EXPECT_EQ(ago("99999d"), kEight);
  for (const char* bad : {"", "10", "s", "-1s", "nans", "@", "@1e30", "@1800000001", "2027-01-15",
                          "2027-01-15T07:00:00Z and more"}) {
    EXPECT_THROW(ago(bad), std::runtime_error) << bad;
  }
}

}  // namespace
}  // namespace holdfast::daemon
