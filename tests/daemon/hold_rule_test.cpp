#include "daemon/owners/hold_rule.hpp"

#include <gtest/gtest.h>

namespace holdfast::daemon {
namespace {

constexpr Millis kSecond = 1000;

// One session, which is held from time zero, and a sweep in each second.
class Holds : public testing::Test {
 protected:
  void pass(Millis seconds) {
    for (const Millis end = now_ + seconds * kSecond; now_ < end; now_ += kSecond) {
      if (now_ >= hold_.deadline) continue;
      hold_.deadline = rule_.next_deadline(store_, hold_, now_).value_or(hold_.deadline);
    }
  }

  void start_and_crash(Millis seconds) {
    pass(seconds);
    rule_.begin_recovery(store_);
    rule_.lose_owner(store_, now_);
  }

  Millis reset_at() {
    pass(10'000);
    return hold_.deadline / kSecond;
  }

  const HoldRule::Store store_{1, "gateway"};
  HoldRule rule_;
  HoldRule::Hold hold_{0, 60 * kSecond, 60 * kSecond};
  Millis now_ = 0;
};

TEST_F(Holds, EndOnTimeIfNobodyComes) { EXPECT_EQ(reset_at(), 60); }

TEST_F(Holds, GainNothingFromOwnersThatAreNotAdmitted) {
  for (int i = 0; i < 20; ++i) {
    pass(5);
    rule_.lose_owner(store_, now_);
  }
  EXPECT_EQ(reset_at(), 60);
}

TEST_F(Holds, GainNothingFromARefusedStartAfterAnAdmittedOne) {
  start_and_crash(10);
  pass(50);
  rule_.lose_owner(store_, now_);
  EXPECT_EQ(reset_at(), 70);
}

TEST_F(Holds, GainNothingFromAnotherStoreOrService) {
  rule_.begin_recovery({2, "gateway"});
  rule_.begin_recovery({1, "other"});
  EXPECT_EQ(reset_at(), 60);
}

TEST_F(Holds, LastOneHoldTimeBeyondTheLastCrashEvenIfNoSweepSawItsOwner) {
  for (int i = 0; i < 5; ++i) start_and_crash(50);
  EXPECT_EQ(reset_at(), 310);
}

TEST_F(Holds, EndAfterFifteenMinutesOfCrashes) {
  for (int i = 0; i < 200; ++i) start_and_crash(10);
  EXPECT_EQ(reset_at(), 900);
}

TEST_F(Holds, EndAfterFifteenMinutesOfAHang) {
  rule_.begin_recovery(store_);
  EXPECT_EQ(reset_at(), 900);
}

TEST_F(Holds, EndOnTimeIfAQuickRecoveryLeavesThem) {
  start_and_crash(5);
  rule_.begin_recovery(store_);
  pass(30);
  rule_.finish_recovery(store_);
  rule_.lose_owner(store_, now_);
  EXPECT_EQ(reset_at(), 60);
}

TEST_F(Holds, EndWithinOneStepIfALongRecoveryLeavesThem) {
  rule_.begin_recovery(store_);
  pass(301);
  rule_.finish_recovery(store_);
  EXPECT_EQ(reset_at(), 320);
}

TEST_F(Holds, KeepALaterDeadlineOfTheOperators) {
  hold_.deadline = 3600 * kSecond;
  rule_.begin_recovery(store_);
  EXPECT_EQ(reset_at(), 3600);
}

}  // namespace
}  // namespace holdfast::daemon
