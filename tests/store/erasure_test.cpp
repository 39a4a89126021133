#include "fixture.hpp"

namespace holdfast::store {
namespace {

using namespace std::chrono_literals;

const std::string kBallast(100'000, '.');

// Each kind of secret is put where it comes to rest, and then dies beside bytes that live on.
class Erasure : public StoreTest {
 protected:
  void bury_secrets() {
    open();
    change(1).input.append("consumed-secret" + kBallast);
    change(2).output.append("acknowledged-secret" + kBallast);
    change(3).state.assign(kBallast + "replaced-secret" + kBallast);
    change(4).state.assign(kBallast + "shortened-secret");
    change(5).state.assign("forgotten-secret" + kBallast);
    change(6).state.assign("small-secret");
    store->records().append(1, "released-secret");
    store->records().append(1, "unreleased");
    commit();
    checkpoint();
    checkpoint();
    ASSERT_THAT(file("pieces"), testing::HasSubstr("acknowledged-secret"));
    ASSERT_THAT(files(), testing::Contains(testing::StartsWith("records-")));

    change(1).input.drop_before(15);
    sessions.at(2).output.drop_before(19);
    store->trimmed();
    change(3).state.assign(kBallast + "replaced-public" + kBallast);
    change(4).state.assign(kBallast);
    forget(5);
    change(6).state.assign("small-public");
    read_records(1);
    kept = contents();
  }

  void expect_the_rest_intact() {
    open();
    EXPECT_TRUE(contents() == kept);
    EXPECT_THAT(read_records(), testing::ElementsAre("1:unreleased"));
  }

  Contents kept;
};

TEST_F(Erasure, TakesWhatDiedAndNothingElseAndThenRests) {
  limits.log_erasure = limits.erase_delay = 0ms;
  bury_secrets();
  settle();
  EXPECT_TRUE(eventually([&] { return !on_disk("-secret"); }));
  expect_the_rest_intact();
}

TEST_F(Erasure, OfATornFirstBatchSparesTheBatchThatTakesItsPlace) {
  limits.log_erasure = limits.log_age = 1h;
  open();
  change(1).input.append(kBallast + "torn-secret");
  commit();
  close_before_sync();
  flip_bit("log-0", kBlock);
  open();
  change(2).input.append("committed");
  store->records().append(2, "payment");
  commit();
  kept = contents();
  ASSERT_TRUE(eventually([&] { return !on_disk("-secret"); }));
  open();
  EXPECT_EQ(contents(), kept);
  EXPECT_THAT(read_records(), testing::ElementsAre("0:payment"));
}

TEST_F(Erasure, IsFinishedByTheSuccessorOfACrash) {
  limits.log_erasure = limits.erase_delay = 1h;
  bury_secrets();
  settle();
  ASSERT_TRUE(on_disk("replaced-secret"));
  limits.log_erasure = limits.erase_delay = 0ms;
  open();
  store->records().peek();
  settle();
  EXPECT_TRUE(eventually([&] { return !on_disk("-secret"); }));
  expect_the_rest_intact();
}

TEST_F(Erasure, IsCompleteAfterACleanStop) {
  bury_secrets();
  store->save_trims();
  commit();
  close();
  erase_dead_data(path, gate, keys, mirror);
  EXPECT_FALSE(on_disk("-secret"));
  expect_the_rest_intact();
}

TEST_F(Erasure, AfterAStopGivesWayToASuccessor) {
  bury_secrets();
  store->save_trims();
  commit();
  close();
  disk.before_each_change([&] { Lease::try_acquire(path); });
  disk.written = 0;
  erase_dead_data(path, gate, keys, mirror);
  disk.reset();
  EXPECT_LT(disk.written, 4 * kBlock);
  expect_the_rest_intact();
}

TEST_F(Erasure, OfABacklogLetsABatchThrough) {
  limits.log_erasure = 1h;
  open();
  for (int i = 0; i < 16; ++i) store->records().append(1, std::string(1 << 20, 'r'));
  commit();
  checkpoint();
  std::latch stall(1);
  disk.stalled = 0;
  disk.stall = &stall;
  ASSERT_EQ(read_records().size(), 16);
  disk.written = disk.batch_writes = 0;
  std::atomic<std::uint64_t> erased_first = 0;
  disk.before_each_change([&] {
    if (disk.batch_writes == 0) erased_first = disk.written.load();
  });
  ASSERT_TRUE(eventually([] { return disk.stalled > 0; }));
  store->commit(now);
  stall.count_down();
  finish();
  close();
  disk.stall = nullptr;
  disk.reset();
  EXPECT_LE(erased_first, 256 << 10);
}

TEST_F(Erasure, AheadOfAStopWaitsForNoDeadline) {
  limits.log_age = limits.log_erasure = limits.erase_delay = 1h;
  open();
  change(1).input.append(std::string(4 << 20, '.') + "consumed-secret" + std::string(2 << 20, '.'));
  commit();
  change(1).input.drop_before(sessions.at(1).input.end());
  ASSERT_FALSE(store->hasten_erasure());
  settle();
  ASSERT_TRUE(eventually([&] { return store->hasten_erasure(); }));
  EXPECT_FALSE(on_disk("-secret"));
}

// By the real clock and the real limits. Checkpoints run back to back on such a disk.
TEST_F(Erasure, TakesUnderEightSecondsOnASlowDiskThatIsKeptBusy) {
  open();
  for (std::uint64_t id = 1; id <= 1000; ++id) change(id).state.assign(kBallast.substr(0, 16'384));
  commit();
  const Clock::time_point died = Clock::now();
  for (int i = 0; i < 20'000; ++i)
    store->records().append(1, "card-secret" + kBallast.substr(0, 400));
  commit();
  read_records();
  while (Clock::now() < died + 8s) {
    store->records().append(1, "heartbeat");
    store->commit(Clock::now());
    finish();
    read_records();
    std::this_thread::sleep_for(50ms);
  }
  EXPECT_FALSE(on_disk("-secret"));
}

}  // namespace
}  // namespace holdfast::store
