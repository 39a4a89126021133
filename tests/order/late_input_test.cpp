#include "order/late_input.hpp"

#include <gtest/gtest.h>

#include "times.hpp"

namespace holdfast::order {
namespace {

TEST(LateInput, ADateStandsUntilTheBacklogIsReadAndHandled) {
  LateInput input;
  input.note_answer(at(100), kNever, at(5000));
  input.note_answer(at(5001), kNever, at(5010));
  EXPECT_EQ(input.since(), at(100));
  input.note_answer(kNever, at(5001), at(9000));
  EXPECT_EQ(input.since(), at(100));
  input.note_answer(kNever, kNever, at(9001));
  EXPECT_EQ(input.since(), kNever);
}

TEST(LateInput, ASecondBacklogKeepsItsOwnDate) {
  LateInput input;
  input.date_back(at(100));
  input.note_answer(at(2000), at(1900), at(2010));
  input.note_answer(kNever, at(7000), at(8000));
  EXPECT_EQ(input.since(), at(2000));
}

TEST(LateInput, NorDoesAServerThatIsOftenAway) {
  LateInput input;
  for (int ms = 1000; ms <= 9000; ms += 1000) {
    input.date_back(at(ms));
    input.note_answer(at(ms), kNever, at(ms + 300));
    input.note_answer(at(ms + 200), kNever, at(ms + 900));
  }
  EXPECT_GE(input.since(), at(7000));
}

TEST(LateInput, ALinkThatIsNeverIdleDoesNotStopTime) {
  LateInput input;
  for (int ms = 100; ms <= 1000; ms += 10) input.note_answer(at(ms - 15), at(ms - 25), at(ms));
  EXPECT_GE(input.since(), at(900));
}

}  // namespace
}  // namespace holdfast::order
