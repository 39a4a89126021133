// Health pages, the stalls that they show, and the log of events.
#include <fcntl.h>
#include <gmock/gmock.h>

#include <fstream>
#include <random>

#include "base/random.hpp"
#include "client/health_writer.hpp"
#include "daemon/health/monitor.hpp"

namespace holdfast::daemon {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using namespace std::chrono_literals;

// Looks every 100 ms, as the daemon does, from 10 s to 20 s.
std::vector<Stall> ended_stalls(const std::function<Waits(Millis)>& waits_at) {
  Stalls stalls;
  std::vector<Stall> ended;
  for (Millis time = 10'000; time <= 20'000; time += 100) {
    std::ranges::copy_if(stalls.update(waits_at(time), time), std::back_inserter(ended),
                         &Stall::is_over);
  }
  return ended;
}

bool is_within(Millis time, Millis from, Millis until) { return time >= from && time < until; }

TEST(Stalls, NoneForAnIdleLoopOrAnOwnerThatNeverPublishes) {
  EXPECT_THAT(ended_stalls([](Millis time) { return Waits{time / 250 * 250}; }), IsEmpty());
  EXPECT_THAT(ended_stalls([](Millis) { return Waits{}; }), IsEmpty());
}

TEST(Stalls, AFreezeIsNotBlamedOnTheDiskOrTheApplication) {
  const auto waits = [](Millis time) {
    const Millis since = is_within(time, 12'000, 16'300) ? 12'000 : 0;
    return Waits{is_within(time, 12'000, 16'000) ? 12'000 : time, since, since};
  };
  EXPECT_THAT(ended_stalls(waits), ElementsAre(Stall{EventKind::frozen, 12'000, 16'000, true}));
}

TEST(Stalls, EachSlowSyncIsItsOwn) {
  const auto waits = [](Millis time) {
    return Waits{time, 0, is_within(time, 12'000, 16'000) ? time / 2000 * 2000 : 0};
  };
  EXPECT_THAT(ended_stalls(waits), ElementsAre(Stall{EventKind::slow_sync, 12'000, 14'000, true},
                                               Stall{EventKind::slow_sync, 14'000, 16'000, true}));
}

TEST(Stalls, ABacklogIsOneStall) {
  const auto waits = [](Millis time) {
    return Waits{time, is_within(time, 12'000, 18'000) ? std::max<Millis>(12'000, time - 2000) : 0};
  };
  EXPECT_THAT(ended_stalls(waits),
              ElementsAre(Stall{EventKind::slow_handling, 12'000, 18'000, true}));
}

TEST(Stalls, InputFromAnOutageIsNotTheSuccessorsFault) {
  const auto waits = [](Millis time) { return Waits{time, time < 10'500 ? 1000 : 0}; };
  EXPECT_THAT(ended_stalls(waits), IsEmpty());
}

TEST(Stalls, AWaitCannotHaveBegunBeforeALookThatFoundNone) {
  const auto waits = [](Millis time) { return Waits{time, time == 17'000 ? 10'000 : 0}; };
  EXPECT_THAT(ended_stalls(waits), IsEmpty());
}

TEST(Stalls, NoPageCanFloodTheLog) {
  std::mt19937 dice(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the same in every run.
  const auto any = [&](Millis time) { return static_cast<Millis>(dice() % 3 * time / 2); };
  const auto waits = [&](Millis time) { return Waits{any(time), any(time), any(time)}; };
  for (int round = 0; round < 100; ++round) EXPECT_LE(ended_stalls(waits).size(), 11 * kStallKinds);
}

class MonitorTest : public testing::Test {
 protected:
  MonitorTest() { std::filesystem::create_directory(folder_); }
  ~MonitorTest() override { std::filesystem::remove_all(folder_); }

  static OwnerRecord owner(u64 number, Standing standing = Standing::active) {
    return {.cookie = number, .store_id = number, .service = "gateway", .standing = standing};
  }

  std::filesystem::path folder_ = testing::TempDir() + fmt::format("health-{:x}", random_id());
  const Health::Time now_ = Health::Time::clock::now();
  std::array<client::HealthWriter, 3> writers_;
};

TEST_F(MonitorTest, SumsTheActiveOwnersAndKeepsTheWorstWait) {
  Monitor monitor(folder_);
  const Address issuer = Address::parse("[fd42::9]:9000");
  for (u64 i = 0; i < writers_.size(); ++i) {
    const std::array upstreams{Health::Upstream{issuer, i == 0}};
    writers_.at(i).move_to(
        monitor.provide(owner(i + 1, i == 2 ? Standing::standby : Standing::active)).get());
    writers_.at(i).publish({.at = now_,
                            .oldest_unhandled = i == 1 ? now_ - 900ms : Health::kNone,
                            .memory_bytes = 100 * (i + 1),
                            .memory_budget_bytes = 400,
                            .copies = 2,
                            .upstreams = upstreams});
  }
  const ServiceHealth health = monitor.health_of("gateway");
  EXPECT_EQ(health.reporting, 2U);
  EXPECT_GE(health.oldest_unhandled, 900);
  EXPECT_EQ(health.levels.memory_bytes, 300U);
  EXPECT_EQ(health.levels.memory_use, 0.5);
  EXPECT_EQ(health.levels.mirrored, 2U);
  EXPECT_EQ(health.levels.upstreams.at(issuer).connected, 1U);
  EXPECT_EQ(health.levels.upstreams.at(issuer).wanted, 2U);
}

TEST_F(MonitorTest, TotalsCountOnceAcrossANewPageAndOutliveTheirOwner) {
  Monitor monitor(folder_);
  for (const u64 syncs : {5, 7}) {
    writers_[0].move_to(monitor.provide(owner(1)).get());
    writers_[0].publish({.at = now_, .syncs = syncs});
  }
  monitor.sample({}, now() + 1);
  EXPECT_EQ(monitor.health_of("gateway").reporting, 0U);
  EXPECT_EQ(monitor.health_of("gateway").totals.syncs, 7U);
}

TEST_F(MonitorTest, AnOwnerCanNeitherResizeItsPageNorWriteNonsenseThatSpreads) {
  Monitor monitor(folder_);
  const UniqueFd page = monitor.provide(owner(1));
  EXPECT_NE(ftruncate(page.get(), 0), 0);
  EXPECT_NE(ftruncate(page.get(), 1 << 30), 0);
  EXPECT_NE(fcntl(page.get(), F_ADD_SEALS, F_SEAL_FUTURE_WRITE), 0);
  const std::string ones(control::HealthPage::kBytes, '\xff');
  ASSERT_EQ(write(page.get(), ones.data(), ones.size()), std::ssize(ones));
  const ServiceHealth wild = monitor.health_of("gateway");
  EXPECT_EQ(wild.oldest_unhandled, 0);
  EXPECT_LE(wild.totals.syncs, UINT64_MAX / 8192);
  ASSERT_EQ(fallocate(page.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, 0, 4096), 0);
  EXPECT_EQ(monitor.health_of("gateway").totals.syncs, wild.totals.syncs);
  EXPECT_EQ(monitor.health_of("other").totals.syncs, 0U);
}

TEST_F(MonitorTest, ADrainsRateIsDividedAmongThoseThatHeedIt) {
  Monitor monitor(folder_);
  for (u64 i = 0; i < writers_.size(); ++i) {
    writers_.at(i).move_to(monitor.provide(owner(i + 1)).get());
  }
  EXPECT_EQ(writers_[0].drain_rate() + writers_[1].drain_rate(), 0);
  monitor.sample({}, 0);
  monitor.share_out({{"gateway", 5}});
  EXPECT_EQ(writers_[0].drain_rate(), 2.5);
  monitor.share_out({{"other", 5}});
  EXPECT_EQ(writers_[0].drain_rate(), 0);
}

TEST_F(MonitorTest, AnOwnerThatHasBegunToServeSinceTheLastSampleCanBeDrained) {
  Monitor monitor(folder_);
  writers_[0].move_to(monitor.provide(owner(1, Standing::standby)).get());
  EXPECT_EQ(monitor.health_of("gateway").heeding_drain, 0U);
  EXPECT_EQ(writers_[0].drain_rate(), 0);
  EXPECT_EQ(monitor.health_of("gateway").heeding_drain, 1U);
}

TEST_F(MonitorTest, TheNextDaemonReadsTheLastWordOnEachEvent) {
  {
    EventLog log(folder_);
    log.record({EventKind::owner_died, "gateway", 500});
    log.record({EventKind::frozen, "gateway", 1000, 1000, false, 7, 42});
    log.record({EventKind::slow_sync, "gateway", 1500, 1000, false, 8, 43});
    log.record({EventKind::frozen, "gateway", 1000, 4000, true, 7, 42});
  }
  std::ofstream(folder_ / "events", std::ios::app) << "3000 gateway frozen 1000 over 7 4";
  std::vector<std::string> story;
  for (const Event& each : EventLog(folder_).read(600)) story.push_back(explain(each));
  EXPECT_THAT(story, ElementsAre(testing::StartsWith("process 42 was frozen for 4.00 s"),
                                 "the disk took at least 1.00 s for one sync of process 43"));
}

TEST_F(MonitorTest, TheLogIsBounded) {
  EventLog log(folder_, 1000);
  for (Millis time = 1; time <= 1000; ++time) log.record({EventKind::owner_died, "gateway", time});
  const std::vector<Event> kept = log.read(0);
  EXPECT_LT(kept.size(), 50U);
  EXPECT_EQ(kept.back().began, 1000);
}

}  // namespace
}  // namespace holdfast::daemon
