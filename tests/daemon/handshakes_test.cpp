#include "daemon/sessions/handshakes.hpp"

#include <gmock/gmock.h>

#include "daemon/sessions/kept_syns.hpp"

namespace holdfast::daemon {
namespace {

constexpr Millis kSentAt = 500'000;

TEST(Handshakes, ASynAckIsRepeatedAsTheKernelWould) {
  std::vector<Millis> ages;
  for (Millis age = 100; age < 200'000; age += 100) {
    if (is_repeat_due(kSentAt, kSentAt + age - 100, kSentAt + age)) ages.push_back(age);
  }
  EXPECT_THAT(ages, testing::ElementsAre(1000, 3000, 7000, 15'000, 31'000));
}

TEST(Handshakes, ALostOwnerRevivesNoneThatTheKernelWouldHaveForgotten) {
  EXPECT_TRUE(is_repeat_due(kSentAt, 0, kSentAt + 62'000));
  EXPECT_FALSE(is_repeat_due(kSentAt, 0, kSentAt + 63'000));
}

TEST(Handshakes, AKeptSynIsWantedUntilItsRepeatIsOverdue) {
  const std::vector<std::vector<Millis>> schedules{
      {0, 1000, 3000, 7000, 15'000, 31'000},            // RFC 6298.
      {0, 1000, 2000, 3000, 4000, 5000, 7000, 11'000},  // Linux since 6.5.
      {0, 3000, 9000, 21'000}};                         // Windows, and RFC 2988.
  for (const std::vector<Millis>& sent : schedules) {
    for (std::size_t i = 1; i < sent.size(); ++i) {
      const protocol::Opening kept{.theirs_at = kSentAt + sent[i - 1], .kept_since = kSentAt};
      EXPECT_TRUE(may_still_dial(kept, kSentAt + sent[i])) << sent[i];
    }
  }
  const protocol::Opening given_up{.theirs_at = kSentAt + 1000, .kept_since = kSentAt};
  EXPECT_FALSE(may_still_dial(given_up, kSentAt + 4000));
}

}  // namespace
}  // namespace holdfast::daemon
