#include "order/input_horizon.hpp"

#include <gtest/gtest.h>

#include "times.hpp"

namespace holdfast::order {
namespace {

class Horizon : public testing::Test {
 public:
  InputHorizon horizon;
  InputHorizon::Source issuer{horizon};
  InputHorizon::Source terminal{horizon};
  Deadline deadline{.due = at(3000), .set_at = at(0)};
};

TEST_F(Horizon, ADeadlineIsOnTimeWhenNothingWaits) {
  EXPECT_EQ(horizon.passes_at(deadline), at(3000));
  EXPECT_EQ(horizon.passes_at({}), kNever);
}

TEST_F(Horizon, EarlierInputHoldsItWithoutLimit) {
  issuer.set(at(3000));
  EXPECT_EQ(horizon.passes_at(deadline), kNever);
  issuer.set(at(3001));
  EXPECT_EQ(horizon.passes_at(deadline), at(3000));
}

class LimitedHorizon : public testing::Test {
 public:
  InputHorizon horizon{std::chrono::seconds(5)};
  InputHorizon::Source terminal{horizon};
  Deadline deadline{.due = at(3000), .set_at = at(0)};
};

TEST_F(LimitedHorizon, InputHoldsItUntilTheLimit) {
  terminal.set(at(500));
  EXPECT_EQ(horizon.passes_at(deadline), at(8000));
  terminal.set(kNever);
  EXPECT_EQ(horizon.passes_at(deadline), at(3000));
}

TEST_F(Horizon, OnlyEarlierInputHoldsASessionsOwnTimer) {
  terminal.set(at(500));
  EXPECT_TRUE(terminal.holds_back(deadline));
  terminal.set(at(3001));
  EXPECT_FALSE(terminal.holds_back(deadline));
}

TEST_F(Horizon, SourcesWithOneTimeCountApartAndLeaveWithTheirSessions) {
  {
    InputHorizon::Source second(horizon);
    second.set(at(500));
    issuer.set(at(500));
    issuer.set(kNever);
    EXPECT_EQ(horizon.oldest(), at(500));
  }
  EXPECT_EQ(horizon.oldest(), kNever);
}

TEST_F(LimitedHorizon, BothWaitsCountFromTheEndOfAnAbsence) {
  horizon.note_absence(at(1000), at(20'000));
  EXPECT_EQ(horizon.passes_at(deadline), at(21'000));
  terminal.set(at(1500));
  EXPECT_EQ(horizon.passes_at(deadline), at(25'000));
  EXPECT_EQ(horizon.earliest(deadline), at(21'000));
}

TEST_F(Horizon, AnAbsenceDoesNotConcernADeadlineThatWasSetAfterIt) {
  horizon.note_absence(at(1000), at(20'000));
  EXPECT_EQ(horizon.passes_at({.due = at(20'100), .set_at = at(20'000)}), at(20'100));
}

TEST_F(Horizon, AServerThatIsAlwaysLateStillRunsItsTimers) {
  for (int ms = 2900; ms < 9000; ms += 500) horizon.note_absence(at(ms), at(ms + 500));
  EXPECT_EQ(horizon.passes_at(deadline), at(5900));
}

}  // namespace
}  // namespace holdfast::order
