// Versions of a session whose record is lost twice.
#include <gtest/gtest.h>

#include "control/version_rule.hpp"

namespace holdfast::control {
namespace {

TEST(OfferedVersions, DoNotRepeatWhenTheIncarnationDoes) {
  constexpr std::uint64_t kFirst = 123'456;
  constexpr std::uint64_t kSecond = kFirst + (1U << 21);
  const VersionState earlier = state_of_offered(kFirst);
  const VersionState later = state_of_offered(kSecond);
  ASSERT_EQ(earlier.incarnation, later.incarnation);
  const std::uint64_t version = version_after(later, version_before_first(later, kSecond));
  const VersionState confirmed = after_confirm(later, version).value_or(VersionState{});
  ASSERT_TRUE(continues(confirmed, version));

  std::uint64_t lost_save = version_before_first(earlier, kFirst);
  for (int saves = 0; saves < 1000; ++saves) {
    lost_save = version_after(earlier, lost_save);
    EXPECT_FALSE(continues(confirmed, lost_save));
  }
}

}  // namespace
}  // namespace holdfast::control
