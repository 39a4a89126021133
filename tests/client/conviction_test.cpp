#include "client/conviction.hpp"

#include <gtest/gtest.h>

namespace holdfast::client {
namespace {

using namespace std::chrono_literals;
using Time = Conviction::Time;

struct Outcome {
  int deaths = 0;
  Time::duration lasted{};
};

// Every try is a crash, which adds to the word, and each successor starts at once.
Outcome fail_until_reset(Time start, bool others_succeed, bool is_one_of_few) {
  Outcome outcome;
  Time now = start;
  for (Conviction it(now); !it.is_final(); ++outcome.deaths) {
    now = std::max(now, it.next_try(now, others_succeed));
    it = Conviction(it.after_death(now, others_succeed, is_one_of_few).word() + 3, now);
  }
  outcome.lasted = now - start;
  return outcome;
}

TEST(Conviction, NoSessionIsResetWithinAQuarterOfAnHourAndDeathsGrowRare) {
  // The second start is just before the word's clock comes round.
  for (const Time start : {Time(5s), Time(std::chrono::seconds((1 << 24) - 100))}) {
    for (const bool others_succeed : {false, true}) {
      const Outcome outcome = fail_until_reset(start, others_succeed, true);
      EXPECT_GE(outcome.lasted, 15min);
      EXPECT_LE(outcome.lasted, 16min + 1s);
      EXPECT_LE(outcome.deaths, 24);
    }
  }
}

TEST(Conviction, ManyThatFailWhileNoneSucceedsHaveAnHour) {
  EXPECT_GE(fail_until_reset(Time(5s), false, false).lasted, 1h);
  EXPECT_LE(fail_until_reset(Time(5s), true, false).lasted, 16min + 1s);
}

TEST(Conviction, AnotherStreamsSuccessEndsThePauseOnlyOnce) {
  const Time now(100s);
  const Conviction failed = Conviction(now).after_death(now, false, true);
  EXPECT_GT(failed.next_try(now, false), now);
  EXPECT_EQ(failed.next_try(now, true), now);
  EXPECT_GT(failed.after_death(now, true, true).next_try(now, true), now);
}

}  // namespace
}  // namespace holdfast::client
