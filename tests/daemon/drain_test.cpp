#include "client/drain.hpp"

#include <gtest/gtest.h>

namespace holdfast::client {
namespace {

using namespace std::chrono_literals;

constexpr order::Time kStart{1000s};

int close_due(Drain& drain, order::Time now) {
  int closed = 0;
  for (; drain.due() <= now; ++closed) drain.note_closed(now);
  return closed;
}

TEST(Drain, KeepsItsRateUntilItIsEnded) {
  Drain drain;
  int closed = close_due(drain, kStart);
  for (order::Time now = kStart; now < kStart + 10s; now += 1ms) {
    drain.set_rate(20, now);
    closed += close_due(drain, now);
  }
  EXPECT_EQ(closed, 200);
  drain.set_rate(0, kStart + 10s);
  EXPECT_EQ(close_due(drain, kStart + 20s), 0);
}

TEST(Drain, SendsNoBurstAfterAFreeze) {
  Drain drain;
  drain.set_rate(128, kStart);
  EXPECT_EQ(close_due(drain, kStart + 60s), 13);
}

TEST(Question, IsOpenFromARequestUntilItsAnswer) {
  Question question(false, kStart);
  EXPECT_FALSE(question.is_open(kStart));
  question.note_input(kStart, true);
  question.note_input(kStart + 20s, true);
  EXPECT_TRUE(question.is_open(kStart + 49s));
  EXPECT_FALSE(question.is_open(kStart + 50s));
  question.note_output();
  EXPECT_FALSE(question.is_open(kStart + 21s));
}

TEST(Question, MayHaveBeenLeftByAPredecessor) {
  EXPECT_TRUE(Question(true, kStart).is_open(kStart + 29s));
}

TEST(Question, IsNotRenewedByAStreamThatIsNeverAnswered) {
  Question question;
  for (order::Time now = kStart; now <= kStart + 30s; now += 1s) question.note_input(now, false);
  EXPECT_FALSE(question.is_open(kStart + 30s));
}

}  // namespace
}  // namespace holdfast::client
