#include "backend/sent_log.hpp"

#include <gtest/gtest.h>

#include <array>
#include <fstream>
#include <optional>
#include <sstream>

#include "base/random.hpp"

namespace holdfast::front {
namespace {

using namespace std::chrono_literals;

class SentLogTest : public testing::Test {
 protected:
  ~SentLogTest() override { remove(file_); }

  void restart(std::uint64_t boot = 1, bool is_new_store = false) {
    log_.emplace(file_, SentLog::Start{boot, is_new_store, now_ += 1s, 8});
  }
  void send(std::uint64_t connection, std::uint64_t sequence) {
    log_->add(connection, sequence);
    log_->write(now_ += 1s);
  }

  const std::filesystem::path file_ = testing::TempDir() + std::to_string(random_id());
  const Time early_ = Time() + 1h;
  Time now_ = early_;
  std::optional<SentLog> log_;
};

TEST_F(SentLogTest, OnlyWhatWasWrittenIsInDoubtHoweverManyRestartsLater) {
  restart(1, true);
  EXPECT_FALSE(log_->may_have(7, 1, early_));
  send(7, 1);
  send(7, 2);
  log_->add(9, 1);
  for (int count = 0; count < 3; ++count, now_ += 24h) {
    restart();
    EXPECT_TRUE(log_->may_have(7, 1, early_) && log_->may_have(7, 2, early_));
    EXPECT_FALSE(log_->may_have(7, 3, early_) || log_->may_have(9, 1, early_));
  }
}

TEST_F(SentLogTest, WhatCameBeforeARebootOrTheFilesLossIsInDoubt) {
  restart(1, true);
  restart(2);
  EXPECT_TRUE(log_->may_have(7, 1, Time() - 1s));
  EXPECT_FALSE(log_->may_have(7, 1, early_));
  const std::filesystem::path copy = file_.native() + "-copy";
  copy_file(file_, copy);
  send(7, 1);
  rename(copy, file_);
  for (int count = 0; count < 2; ++count) {
    restart(2);
    EXPECT_TRUE(log_->may_have(7, 1, early_));
    EXPECT_FALSE(log_->may_have(7, 2, now_ + 1s));
  }
  const Time arrived = now_;
  remove(file_);
  restart(2);
  EXPECT_TRUE(log_->may_have(7, 2, arrived));
}

TEST_F(SentLogTest, NothingThatWasSentIsEverClearedWhileTheRingGoesRound) {
  struct Connection {
    std::vector<Time> arrivals;  // Of those that were sent.
  };
  for (unsigned seed = 1; seed <= 50; ++seed) {
    std::minstd_rand random(seed);
    std::array<Connection, 12> connections;
    remove(file_);
    restart(1, true);
    for (int turn = 0; turn < 40; ++turn) {
      for (auto count = random() % 5; count > 0; --count) {
        const std::size_t id = random() % connections.size();
        connections.at(id).arrivals.push_back(now_ += 1s);
        log_->add(id, connections.at(id).arrivals.size());
      }
      log_->write(now_);
      restart();
      for (std::size_t id = 0; const Connection& each : connections) {
        for (std::size_t sequence = 0; const Time arrived : each.arrivals) {
          ASSERT_TRUE(log_->may_have(id, ++sequence, arrived)) << seed;
        }
        ASSERT_FALSE(log_->may_have(id++, each.arrivals.size() + 1, now_)) << seed;
      }
    }
  }
}

TEST_F(SentLogTest, AFileThatHasChangedSinceItsLastEntryMayBeAnOldCopy) {
  now_ = Clock::now() + 1h;
  restart(1, true);
  send(7, 1);
  const Time written = now_;
  for (const bool was_replaced : {false, true}) {
    const Time changed = was_replaced ? written + 1s : written;
    log_.emplace(file_, SentLog::Start{1, false, now_ += 2s, 8, changed});
    EXPECT_EQ(log_->may_have(7, 2, written), was_replaced);
  }
}

TEST_F(SentLogTest, ARollbackIsFoundByTheMarkEvenIfItLeadsToAnEarlierBoot) {
  now_ = Clock::now() + 1h;  // Later than the file's making.
  const auto contents = [&] { return (std::stringstream() << std::ifstream(file_).rdbuf()).str(); };
  for (const std::uint64_t boot : {1, 2}) {
    for (const bool rolls_back : {false, true}) {
      remove(file_);
      restart(1, true);
      const std::string copy = contents();
      restart(boot);
      send(7, 1);
      const Time arrived = now_;
      if (rolls_back) std::ofstream(file_, std::ios::in) << copy;
      log_.emplace(file_, SentLog::Start{boot, false, now_ += 1s, 8, {}, log_->mark()});
      EXPECT_TRUE(log_->may_have(7, 1, arrived));
      EXPECT_EQ(log_->may_have(7, 2, arrived), rolls_back);
    }
  }
}

TEST_F(SentLogTest, AMarkOfAnEarlierBootPutsNothingInDoubt) {
  restart(1, true);
  send(7, 1);
  const std::uint64_t mark = log_->mark();
  for (int count = 0; count < 2; ++count) {
    log_.emplace(file_, SentLog::Start{2, false, Time() + 1min, 8, {}, mark});
    EXPECT_FALSE(log_->may_have(7, 2, Time() + 1s));
  }
}

TEST_F(SentLogTest, ASnapshotThatLacksAnEarlierEntryIsNotTrusted) {
  restart(1, true);
  send(7, 1);
  send(9, 1);
  std::ofstream(file_, std::ios::in).seekp(32) << std::string(32, '\0');
  restart();
  EXPECT_TRUE(log_->may_have(7, 1, early_));
}

TEST_F(SentLogTest, ARepeatDoesNotHideALaterMessage) {
  restart(1, true);
  send(7, 1);
  send(7, 2);
  restart();
  send(7, 1);
  for (std::uint64_t other = 10; other < 17; ++other) send(other, 1);
  restart();
  EXPECT_TRUE(log_->may_have(7, 2, early_));
}

}  // namespace
}  // namespace holdfast::front
