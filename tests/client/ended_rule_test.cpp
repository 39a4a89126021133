#include "client/ended_rule.hpp"

#include <gtest/gtest.h>

namespace holdfast::client {
namespace {

using control::VersionState;
using protocol::Reason;

constexpr std::uint64_t version(std::uint64_t incarnation, std::uint64_t count) {
  return incarnation << control::kCountBits | count;
}

constexpr VersionState kEnded{version(2, 5), 2, true, Reason::reset_by_peer};

TEST(EndedRule, ACurrentRowTakesTheRecordAndLeavesItEnded) {
  for (const std::uint64_t row : {version(2, 5), version(2, 6)}) {
    EXPECT_EQ(after_loading_ended(kEnded, row), (VersionState{row, 3, true, kEnded.ended}));
  }
}

TEST(EndedRule, AnOlderRowOrOneOfAnotherHistoryDoesNot) {
  EXPECT_FALSE(after_loading_ended(kEnded, version(2, 4)));
  EXPECT_FALSE(after_loading_ended({version(2, 5), 3, true, kEnded.ended}, version(2, 6)));
}

TEST(EndedRule, NoRowPassesBetweenConsumingAndConfirming) {
  const VersionState consumed = vouching_for(kEnded, 2, std::nullopt);
  EXPECT_FALSE(after_loading_ended(consumed, version(2, 5)));
  EXPECT_FALSE(after_loading_ended(consumed, version(2, 6)));
  const VersionState confirmed = vouching_for(consumed, 2, version(2, 6));
  EXPECT_FALSE(after_loading_ended(confirmed, version(2, 5)));
  EXPECT_TRUE(after_loading_ended(confirmed, version(2, 6)));
}

TEST(EndedRule, AnOvertakenStreamCanOnlyCastDoubt) {
  const VersionState left = vouching_for(kEnded, 1, version(1, 9));
  EXPECT_FALSE(after_loading_ended(left, version(1, 9)));
  EXPECT_FALSE(after_loading_ended(left, version(2, 5)));
}

TEST(EndedRule, ALiveRecordIsLeftAlone) {
  constexpr VersionState kLive{version(2, 5), 2, true};
  EXPECT_FALSE(after_loading_ended(kLive, version(2, 5)));
  EXPECT_EQ(vouching_for(kLive, 2, std::nullopt), kLive);
}

}  // namespace
}  // namespace holdfast::client
