#include "watch/stall.hpp"

#include <gtest/gtest.h>

namespace holdfast::watch {
namespace {

using namespace std::chrono_literals;
using enum Sighting::State;

class StallTest : public testing::Test {
 protected:
  static constexpr Duration kGap = 100ms;

  void enter(Phase phase) {
    beat_ = (++count_ << Pulse::kPhaseBits) | static_cast<std::uint64_t>(phase);
    look_after(kGap);
  }

  Duration look_after(Duration gap) {
    return stall_.observe(now_ += gap, beat_, grace_, [&] {
      ++looks_;
      return thread_;
    });
  }

  Duration spend(Duration time, Sighting::State state, int percent_of_a_processor = 0) {
    thread_.state = state;
    Duration length{};
    for (; time > 0s; time -= kGap) {
      thread_.processor_time += kGap * percent_of_a_processor / 100;
      thread_.process_time += kGap * percent_of_a_processor / 100;
      length = look_after(kGap);
    }
    return length;
  }

  Stall stall_;
  Sighting thread_;
  Time now_ = Time(1h);
  Duration grace_{};
  std::uint64_t count_ = 0;
  std::uint64_t beat_ = 0;
  int looks_ = 0;
};

TEST_F(StallTest, ACallbackThatBlocksIsAHang) {
  enter(Phase::application);
  EXPECT_EQ(spend(2s, asleep), 2s);
  EXPECT_TRUE(stall_.is_hang());
}

TEST_F(StallTest, ACallbackThatSpinsIsAHang) {
  enter(Phase::application);
  EXPECT_EQ(spend(2s + kGap, runnable, 100), 2s);
  EXPECT_TRUE(stall_.is_hang());
}

TEST_F(StallTest, AFreezeCountsInEveryPhaseAndBlamesNoRequest) {
  for (const Phase phase : {Phase::sleeping, Phase::library, Phase::application}) {
    enter(phase);
    EXPECT_EQ(spend(2s, frozen), 2s);
    EXPECT_FALSE(stall_.is_hang());
  }
}

TEST_F(StallTest, EachBeatStartsTheCountAgain) {
  for (int callback = 0; callback < 5; ++callback) {
    enter(Phase::application);
    EXPECT_EQ(spend(1s, asleep), 1s);
  }
}

TEST_F(StallTest, AStarvedThreadIsChargedOnlyWhatItGot) {
  enter(Phase::application);
  EXPECT_EQ(spend(60s + kGap, runnable, 1), 600ms);
}

TEST_F(StallTest, ACallbackBehindAnotherThreadIsChargedOnlyWhatTheProcessGot) {
  enter(Phase::application);
  EXPECT_EQ(spend(3s + kGap, behind, 10), 300ms);
  EXPECT_EQ(spend(2s, behind, 400), 2300ms);
}

TEST_F(StallTest, WaitsForTheDiskAndTheDaemonDoNotCount) {
  enter(Phase::application);
  EXPECT_EQ(spend(60s, excused), 0s);
  enter(Phase::library);
  EXPECT_EQ(spend(60s, asleep), 0s);
  EXPECT_EQ(spend(60s, hidden), 0s);
}

TEST_F(StallTest, AnEndlessLoopInTheLibraryIsFoundLater) {
  enter(Phase::library);
  EXPECT_EQ(spend(10s + kGap, runnable, 100), 2s);
}

TEST_F(StallTest, AStartDoesNotCount) {
  enter(Phase::unwatched);
  EXPECT_EQ(spend(60s, frozen), 0s);
}

TEST_F(StallTest, TimeForWhichTheWatcherWasStoppedDoesNotCount) {
  enter(Phase::sleeping);
  spend(1s, frozen);
  EXPECT_EQ(look_after(60s), 1s);
}

TEST_F(StallTest, ALoopInAnotherContainerIsJudgedByItsPhase) {
  enter(Phase::sleeping);
  EXPECT_EQ(spend(2s, hidden), 2s);
  EXPECT_FALSE(stall_.is_hang());
}

TEST_F(StallTest, AnIdleLoopCostsNoLook) {
  grace_ = 500ms;
  enter(Phase::sleeping);
  spend(300ms, asleep);
  EXPECT_EQ(looks_, 0);
}

}  // namespace
}  // namespace holdfast::watch
