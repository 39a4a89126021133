#include "order/handled_mark.hpp"

#include <gtest/gtest.h>

#include "times.hpp"

namespace holdfast::order {
namespace {

TEST(HandledMark, ItIsTheOldestThatWaitsOrElseTheSweepsStart) {
  HandledMark mark;
  mark.add_owed(at(30));
  mark.add_uncommitted(1, at(20), 0, 10, at(100));
  EXPECT_EQ(mark.finish(at(100)), at(20));
  mark.add_owed(at(30));
  EXPECT_EQ(mark.finish(at(200)), at(30));
  EXPECT_EQ(mark.finish(at(300)), at(300));
}

TEST(HandledMark, ItFollowsAnUploadOnlyAsFarAsThatIsCommitted) {
  HandledMark mark;
  const auto sweep = [&](int time, std::uint64_t committed, std::uint64_t arrived) {
    mark.add_uncommitted(1, at(0), committed, arrived, at(time));
    return mark.finish(at(time));
  };
  EXPECT_EQ(sweep(100, 0, 10), at(0));
  EXPECT_EQ(sweep(200, 9, 20), at(0));
  EXPECT_EQ(sweep(300, 10, 30), at(100));
  EXPECT_EQ(sweep(400, 35, 40), at(300));
}

}  // namespace
}  // namespace holdfast::order
