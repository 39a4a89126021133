#include <fmt/format.h>
#include <gtest/gtest.h>

#include <cmath>

#include "model.hpp"

namespace holdfast::fleet {
namespace {

constexpr double kRequiredResumeS = 1.09;
constexpr double kRequiredSecondReplyS = 5;

Figures report(const Plan& plan) {
  const Figures seen = simulate(plan);
  fmt::print(
      "floor {:.2f}, resume {:.2f}, last host {:.2f}, second reply {:.2f}, backlog {:.2f}, "
      "others {:.2f}\n",
      seen.floor_s, seen.resume_p999_s, seen.hosts_last_s, seen.second_reply_p99_s,
      seen.backlog_p99_s, seen.others_latency_p99_s);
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

TEST_P(OneLink, ALoneHostGivesSecondRepliesInTime) {
  const Figures seen = report({.seed = GetParam(), .hosts = 1, .sessions_each = 30'000});
  EXPECT_GT(seen.resume_p999_s, seen.floor_s);
  EXPECT_LT(seen.second_reply_p99_s, kRequiredSecondReplyS);
  EXPECT_TRUE(std::isfinite(seen.backlog_p99_s));
}

// A known miss, which must go on showing until the pacer is mended. Then turn the comparison round.
TEST_P(OneLink, EightHostsResumeInTimeButStillStarveSecondReplies) {
  const Figures seen = report({.seed = GetParam(), .hosts = 8, .spread_s = 1});
  EXPECT_LT(seen.resume_p999_s, kRequiredResumeS);
  EXPECT_TRUE(std::isfinite(seen.backlog_p99_s));
  EXPECT_GT(seen.second_reply_p99_s, kRequiredSecondReplyS) << "this expected failure has passed";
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
