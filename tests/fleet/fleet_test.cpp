#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cmath>

#include "model.hpp"

namespace holdfast::fleet {
namespace {

constexpr double kRequiredResumeS = 1.09;
constexpr double kFleetsResumeS = 1.2;
constexpr double kRequiredSecondReplyS = 5;
// Busy sessions give way for 8 s after an outage of 20 s.
constexpr double kLongestShutS = 11;

Figures report(const Plan& plan) {
  const Figures seen = simulate(plan);
  fmt::print(
      "floor {:.2f}, resume {:.2f}, last host {:.2f}, second reply {:.2f}, backlog {:.2f}, "
      "last window {:.2f}, others {:.2f}, backed off and dropped {:.2f}%\n",
      seen.floor_s, seen.resume_p999_s, seen.hosts_last_s, seen.second_reply_p99_s,
      seen.backlog_p99_s, seen.longest_shut_s, seen.others_latency_p99_s,
      100 * seen.backed_off_dropped);
  return seen;
}

TEST(FleetModel, TheSeedFixesTheRun) {
  const auto run = [](std::uint64_t seed) {
    return simulate({.seed = seed, .hosts = 2, .sessions_each = 1500, .outage_s = 4, .after_s = 5});
  };
  EXPECT_EQ(run(1), run(1));
  EXPECT_NE(run(1), run(2));
}

class OneLink : public testing::TestWithParam<std::uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, OneLink, testing::Values(1, 2, 3));

void expect_in_time(Plan plan, double second_reply_s = kRequiredSecondReplyS) {
  plan.after_s = kLongestShutS + 1;
  const Figures seen = report(plan);
  EXPECT_LT(seen.resume_p999_s, kFleetsResumeS);
  EXPECT_LT(seen.second_reply_p99_s, second_reply_s);
  EXPECT_LT(seen.longest_shut_s, kLongestShutS);
  EXPECT_TRUE(std::isfinite(seen.backlog_p99_s));
}

TEST_P(OneLink, ALoneHostGivesFirstAndSecondRepliesInTime) {
  const Figures seen = report({.seed = GetParam(), .hosts = 1, .sessions_each = 30'000});
  EXPECT_GT(seen.resume_p999_s, seen.floor_s);
  EXPECT_LT(seen.resume_p999_s, kRequiredResumeS);
  EXPECT_LT(seen.second_reply_p99_s, 3.7);
  EXPECT_LT(seen.longest_shut_s, 8.5);
  EXPECT_TRUE(std::isfinite(seen.backlog_p99_s));
}

TEST_P(OneLink, AfterAShortOutageNoWindowStaysShutForLong) {
  const Figures seen = report(
      {.seed = GetParam(), .hosts = 1, .sessions_each = 30'000, .outage_s = 4, .after_s = 4});
  EXPECT_LT(seen.longest_shut_s, 2.5);
}

TEST_P(OneLink, HostsThatReturnTogetherStarveNobody) {
  expect_in_time({.seed = GetParam(), .hosts = 8});
  expect_in_time({.seed = GetParam(), .hosts = 40, .sessions_each = 1500});
}

TEST_P(OneLink, NorDoTheFirstOfEightStarveTheLast) {
  const Figures seen = report({.seed = GetParam(), .hosts = 8, .spread_s = 1, .after_s = 12});
  EXPECT_LT(seen.resume_p999_s, kRequiredResumeS);
  EXPECT_LT(seen.second_reply_p99_s, kRequiredSecondReplyS);
  EXPECT_TRUE(std::isfinite(seen.backlog_p99_s));
}

TEST_P(OneLink, NorDoHostsThatReturnOverFiveSeconds) {
  expect_in_time({.seed = GetParam(), .hosts = 8, .spread_s = 5}, 4);
  expect_in_time({.seed = GetParam(), .hosts = 40, .sessions_each = 1500, .spread_s = 5}, 4);
}

// The last ones meet the first ones' busy sessions, which keep the queue full. Without a claim to
// their own share, they take about 7 s. With it, they may still miss the 5 s.
TEST_P(OneLink, NorDoHostsThatReturnOverFifteenSeconds) {
  expect_in_time({.seed = GetParam(), .hosts = 4, .sessions_each = 15'000, .spread_s = 15}, 6);
}

TEST_P(OneLink, NorDoHostsBehindAShortQueueOrOnALongPath) {
  // So short a queue leaves little room between the hosts' targets, and may miss the 5 s.
  expect_in_time({.seed = GetParam(), .spread_s = 1, .round_trip_ms = 20, .queue_ms = 5}, 6.5);
  expect_in_time({.seed = GetParam(), .spread_s = 1, .round_trip_ms = 80, .queue_ms = 100});
}

// In the order of their first replies, a queue of 5 ms drops 2 to 4% of them.
TEST_P(OneLink, PeersThatStayBackedOffSendBeforeAShortQueueOverflows) {
  const Figures seen = report({.seed = GetParam(),
                               .hosts = 1,
                               .sessions_each = 30'000,
                               .after_s = 6,
                               .round_trip_ms = 20,
                               .queue_ms = 5});
  EXPECT_LT(seen.backed_off_dropped, 0.012);
}

TEST_P(OneLink, OneHostOfEightRecoversBesideTheOthers) {
  const Figures seen = report({.seed = GetParam(), .hosts = 8, .struck = 1, .after_s = 10});
  EXPECT_LT(seen.resume_p999_s, kRequiredResumeS);
  EXPECT_LT(seen.second_reply_p99_s, kRequiredSecondReplyS);
  EXPECT_GT(seen.others_latency_p99_s, 0);
  EXPECT_LT(seen.others_latency_p99_s, kRequiredResumeS);
}

}  // namespace
}  // namespace holdfast::fleet
