#include "host/rounds.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <functional>

namespace holdfast::host {
namespace {

using namespace std::chrono_literals;

constexpr Clock::duration kRound = 4ms;
constexpr Clock::duration kSync = 500us;

// A loop that starts each batch as soon as it may.
struct Loop {
  // For one second. `fill` gets the time since the last batch began.
  int count_batches(const std::function<void(Clock::duration)>& fill) {
    int batches = 0;
    for (const Time until = now + 1s; now < until; ++batches) {
      const Time last = now;
      now = std::max(now + kSync, rounds.ends());
      fill(now - last);
      rounds.batch_starts(now);
    }
    return batches;
  }

  // Requests come at their own pace, each from a session that has been quiet for a second.
  int with_crowd(Clock::duration between_requests, std::uint64_t bytes = 300) {
    return count_batches([&](Clock::duration passed) {
      for (owed += passed; owed >= between_requests; owed -= between_requests) {
        rounds.note_session(1s, bytes);
      }
    });
  }

  Rounds rounds{kRound};
  Time now = kAtOnce + 1h;
  Clock::duration owed{};
};

constexpr int kUnpaced = 1s / kSync;
constexpr int kPaced = 1s / kRound;

TEST(Rounds, ACrowdGetsOneBatchInARound) {
  Loop loop;
  loop.with_crowd(500us);
  EXPECT_EQ(loop.with_crowd(500us), kPaced);
}

TEST(Rounds, AThinCrowdKeepsThemAlthoughSomeAreEmpty) {
  Loop loop;
  loop.with_crowd(500us);
  int rounds = 0;
  const auto six_in_every_other = [&](auto) {
    for (int each = ++rounds % 2 * 6; each > 0; --each) loop.rounds.note_session(1s, 300);
  };
  EXPECT_EQ(loop.count_batches(six_in_every_other), kPaced);
}

TEST(Rounds, TooFewToShareABatchDoNotWait) { EXPECT_EQ(Loop().with_crowd(3ms), kUnpaced); }

TEST(Rounds, PeersThatAnswerEachReplyAtOnceDoNotWait) {
  Loop loop;
  const auto all_ask_again = [&](Clock::duration passed) {
    for (int each = 0; each < 100; ++each) loop.rounds.note_session(passed, 300);
  };
  EXPECT_EQ(loop.count_batches(all_ask_again), kUnpaced);
}

TEST(Rounds, AClientThatUsesItsSessionsInTurnHardlyWaits) {
  Loop loop;
  EXPECT_GT(loop.count_batches([&](auto) { loop.rounds.note_session(1s, 300); }),
            kUnpaced * 8 / 10);
}

TEST(Rounds, LargeBatchesDoNotWait) { EXPECT_EQ(Loop().with_crowd(100us, 128 << 10), kUnpaced); }

TEST(Rounds, TheyEndWithTheCrowd) {
  Loop loop;
  loop.with_crowd(500us);
  const auto two_ask_again = [&](Clock::duration passed) {
    loop.rounds.note_session(passed, 300);
    loop.rounds.note_session(passed, 300);
  };
  EXPECT_GT(loop.count_batches(two_ask_again), kUnpaced * 8 / 10);
}

TEST(Rounds, OneCanBeCutShort) {
  Loop loop;
  loop.with_crowd(500us);
  ASSERT_GT(loop.rounds.ends(), loop.now);
  loop.rounds.cut_short();
  EXPECT_LE(loop.rounds.ends(), loop.now);
}

TEST(Rounds, ALengthOfZeroTurnsThemOff) {
  EXPECT_EQ(Loop{.rounds = Rounds(0ms)}.with_crowd(100us), kUnpaced);
}

}  // namespace
}  // namespace holdfast::host
