#include "order/arrivals.hpp"

#include <gtest/gtest.h>

#include "times.hpp"

namespace holdfast::order {
namespace {

TEST(Arrivals, APromptReadNeedsNoCall) {
  Arrivals arrivals;
  arrivals.note_empty(at(0));
  EXPECT_TRUE(arrivals.can_date(0, at(5)));
  EXPECT_EQ(arrivals.time_of(10), at(0));
}

TEST(Arrivals, OneAnswerDatesAWholeBacklogAndNothingBehindIt) {
  Arrivals arrivals;
  ASSERT_FALSE(arrivals.can_date(0, at(9000)));
  arrivals.note_answer(at(100), 500, at(9000));
  EXPECT_TRUE(arrivals.can_date(499, at(9500)));
  EXPECT_EQ(arrivals.time_of(500), at(100));
  ASSERT_FALSE(arrivals.can_date(500, at(9600)));
  arrivals.note_answer(at(100), 600, at(9600));  // The filter has seen no break.
  EXPECT_EQ(arrivals.time_of(600), at(9000));
}

TEST(Arrivals, AMessageThatWaitsIsAsOldAsItsLastByte) {
  Arrivals arrivals;
  arrivals.keep(15, at(0));
  arrivals.keep(30, at(1000));
  EXPECT_EQ(arrivals.time_of(15), at(0));
  EXPECT_EQ(arrivals.time_of(16), at(1000));
  arrivals.forget_through(15);
  EXPECT_EQ(arrivals.oldest(), at(1000));
  arrivals.forget_through(30);
  EXPECT_EQ(arrivals.oldest(), kNever);
}

}  // namespace
}  // namespace holdfast::order
