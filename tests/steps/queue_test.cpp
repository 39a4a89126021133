// Steps with no daemon and no connection.
#include <gtest/gtest.h>
#include <poll.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <filesystem>
#include <holdfast/steps.hpp>
#include <set>
#include <thread>

namespace holdfast {
namespace {

using namespace std::chrono_literals;

class Queue : public testing::Test {
 protected:
  void TearDown() override { std::filesystem::remove_all(options_.directory); }

  const ServerOptions options_{
      .directory = testing::TempDir() + "steps-" + std::to_string(getpid()),
      .plain = true,
      .framing = Framing::delimiter("\n")};
};

TEST_F(Queue, EveryCommitThatSucceedsDuringAStopTakesEffect) {
  std::atomic<std::size_t> committed = 0;
  std::atomic<std::size_t> keys = 0;
  for (int stops = 0; stops < 25; ++stops) {
    Steps steps(options_);
    ASSERT_EQ(steps.begin().rows().size(), committed);
    const std::size_t goal = committed + 50;
    std::vector<std::jthread> threads(8);
    for (std::jthread& thread : threads) {
      thread = std::jthread([&] {
        try {
          for (bool serving = true; serving;) {
            Step step = steps.begin();
            step.put(std::to_string(keys++), "");
            serving = step.commit();
            if (serving && ++committed == goal) steps.stop();
            // Threads that never pause can keep the loop from its lock, and outrun it for good.
            if (committed > goal + 500) std::this_thread::sleep_for(1ms);
          }
        } catch (const std::system_error& error) {
          EXPECT_EQ(error.code().value(), ESHUTDOWN);
        }
      });
    }
  }
}

TEST_F(Queue, BegunStepsOfDifferentProcessesHaveDifferentSequences) {
  std::set<std::uint64_t> sequences;
  for (int starts = 0; starts < 3; ++starts) {
    EXPECT_TRUE(sequences.insert(Steps(options_).begin().sequence()).second);
    std::filesystem::remove_all(options_.directory);  // As if nothing had become durable.
  }
}

TEST_F(Queue, AnEventLoopTakesAndCommitsStepsInBatches) {
  Steps steps(options_);
  const auto is_readable = [&](int patience_ms) {
    pollfd news{steps.descriptor(), POLLIN};
    return poll(&news, 1, patience_ms) == 1;
  };
  std::array<Step, 3> batch;
  ASSERT_EQ(steps.next(batch, 0ms), 0U);
  ASSERT_TRUE(is_readable(0));
  ASSERT_EQ(steps.next(batch, 0ms), 0U);
  EXPECT_FALSE(is_readable(0));
  Step putting = steps.begin();
  for (const char* key : {"a", "b", "c", "d", "e"}) putting.put(key, "", 0ms);
  ASSERT_TRUE(putting.commit());
  for (std::size_t left = 5; left > 0;) {
    ASSERT_TRUE(is_readable(20'000));
    const std::size_t count = steps.next(batch, 0ms);
    ASSERT_EQ(steps.commit(std::span(batch).first(count)), count);
    left -= count;
  }
  EXPECT_TRUE(steps.begin().rows().empty());
  steps.next(batch, 0ms);
  steps.stop();
  while (!steps.stopped()) ASSERT_TRUE(is_readable(20'000));
}

TEST_F(Queue, TheLogMayCallSteps) {
  std::atomic<Steps*> running = nullptr;
  std::atomic<bool> logged = false;
  const auto on_log = [&](std::string_view) {
    if (const Steps* const steps = running) logged = steps->upstream() == 0;
  };
  Steps steps(options_, {.on_log = on_log});
  running = &steps;
  Step putting = steps.begin();
  putting.put("row", "", 0ms);
  ASSERT_TRUE(putting.commit());
  while (!logged) ASSERT_TRUE(steps.next(20s));  // Each is rolled back, which is logged in the end.
  running = nullptr;
}

TEST_F(Queue, StepsGoOnAfterMoreWereRolledBackThanCanBeOut) {
  constexpr std::size_t kMostOut = 65536;
  constexpr std::size_t kRows = kMostOut + 100;
  Steps steps(options_);
  Step putting = steps.begin();
  for (std::size_t row = 0; row < kRows; ++row) putting.put(std::to_string(row), "", 0ms);
  ASSERT_TRUE(putting.commit());
  std::vector<Step> out;
  while (out.size() < kMostOut) ASSERT_TRUE(out.emplace_back(steps.next(60s)));
  ASSERT_FALSE(steps.next(100ms));
  out.clear();
  for (std::size_t left = kRows; left > 0; --left) {
    Step step = steps.next(20s);
    ASSERT_TRUE(step) << left << " are left";
    step.commit();
  }
}

}  // namespace
}  // namespace holdfast
