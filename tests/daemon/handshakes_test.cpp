#include "daemon/sessions/handshakes.hpp"

#include <gmock/gmock.h>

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

}  // namespace
}  // namespace holdfast::daemon
