// A disk that fills up or fails, and files that are taken away.
#include "fixture.hpp"

namespace holdfast::store {
namespace {

class Failure : public StoreTest {
 protected:
  Failure() {
    open();
    change(1).input.append("safe");
    commit();
    safe = contents();
    change(1).input.append(" and more");
  }

  void commit_to_a_full_disk() {
    disk.write_error = ENOSPC;
    disk.batch_writes = 0;
    store->commit(now);
    while (disk.batch_writes < 3) usleep(1000);
  }

  Contents safe;
};

TEST_F(Failure, AFullDiskDelaysTheBatchAndLosesNothing) {
  commit_to_a_full_disk();
  std::vector<Durable> durable;
  EXPECT_FALSE(store->finish(durable));
  EXPECT_TRUE(store->disk_full());
  disk.write_error = 0;
  EXPECT_EQ(finish().at(0).input_end, 13);
  EXPECT_FALSE(store->disk_full());
  open();
  EXPECT_EQ(sessions.at(1).input.view(), "safe and more");
}

TEST_F(Failure, StoppingOnAFullDiskKeepsWhatWasCommitted) {
  commit_to_a_full_disk();
  close();
  disk.write_error = 0;
  open();
  EXPECT_EQ(contents(), safe);
}

TEST_F(Failure, AShortWriteIsCompleted) {
  disk.write_error = Disk::kShortWrite;
  store->records().append(1, "record");
  commit();
  disk.write_error = 0;
  open();
  EXPECT_EQ(sessions.at(1).input.view(), "safe and more");
  EXPECT_THAT(read_records(), testing::ElementsAre("0:record"));
}

TEST_F(Failure, AFailedSyncIsFinalEvenIfTheDiskRecovers) {
  disk.sync_error = EIO;
  EXPECT_THROW(commit(), std::system_error);
  disk.sync_error = 0;
  EXPECT_THROW(finish(), std::system_error);
}

TEST_F(Failure, NoSpaceAtSyncIsFinalToo) {
  disk.sync_error = ENOSPC;
  EXPECT_THROW(commit(), std::system_error);
}

TEST_F(Failure, AFailedWriteIsFinal) {
  disk.write_error = EIO;
  EXPECT_THROW(commit(), std::system_error);
}

TEST_F(Failure, ABatchFoundInThePageCacheIsWrittenAndSyncedBeforeItCounts) {
  disk.sync_error = EIO;
  EXPECT_THROW(commit(), std::system_error);
  EXPECT_THROW(open(), std::system_error);
  disk.sync_error = disk.batch_writes = disk.syncs = 0;
  open();
  EXPECT_EQ(disk.batch_writes, 1);
  EXPECT_EQ(disk.syncs, 1);
  EXPECT_EQ(sessions.at(1).input.view(), "safe and more");
}

// The reader is away until records fill the disk, and then releases them all.
class FullDisk : public StoreTest, public testing::WithParamInterface<int> {
 protected:
  void fill() {
    open();
    disk.limit(path, std::uint64_t{100'000} * GetParam());
    for (std::vector<Durable> durable; !store->disk_full(); now += limits.log_age) {
      if (store->records().end() < 2 || GetParam() > 3) {
        store->records().append(1, std::string(100'000, 'r'));
      }
      store->commit(now);
      while (!store->finish(durable) && !store->disk_full()) await_event();
    }
  }
};
// With the least room, it is the first records file that does not fit.
INSTANTIATE_TEST_SUITE_P(RecordsThatFit, FullDisk, testing::Values(3, 20));

TEST_P(FullDisk, GetsRoomFromWhatTheReaderReleases) {
  fill();
  EXPECT_THAT(read_records(), testing::Not(testing::Contains(testing::HasSubstr("damaged"))));
  finish();
  open();
  EXPECT_THAT(read_records(), testing::Not(testing::Contains(testing::HasSubstr("damaged"))));
}

TEST_P(FullDisk, ReportsNoLossAfterACrashThatFollowsTheRelease) {
  fill();
  disk.write_error = ENOSPC;
  read_records();
  ASSERT_TRUE(eventually([&] {
    return std::ranges::any_of(files(), [](auto& name) { return name.starts_with("spent-"); });
  }));
  close();
  disk.reset();
  open();
  EXPECT_THAT(read_records(), testing::Not(testing::Contains(testing::HasSubstr("damaged"))));
}

TEST_F(Failure, NothingIsCommittedToALogThatWasReplacedByACopy) {
  std::filesystem::copy(path / "log-0", path / "copy");
  std::filesystem::rename(path / "copy", path / "log-0");
  EXPECT_THAT([&] { commit(); },
              testing::ThrowsMessage<std::system_error>(testing::HasSubstr("log-0 was moved")));
  open();
  EXPECT_EQ(contents(), safe);
}

TEST_F(Failure, NothingIsCommittedToADirectoryThatWasSetAsideForACopy) {
  std::filesystem::rename(path, root / "aside");
  std::filesystem::copy(root / "aside", path);
  EXPECT_THROW(commit(), std::system_error);
}

TEST_F(Failure, ADirectoryThatWasMovedIsFollowedThroughALink) {
  std::filesystem::rename(path, root / "moved");
  std::filesystem::create_symlink("moved", path);
  commit();
  open();
  EXPECT_EQ(sessions.at(1).input.view(), "safe and more");
}

// As a file system that copies on write does when it is full.
class RefusedPage : public StoreTest {
 protected:
  void SetUp() override {
    limits.log_erasure = limits.erase_delay = {};
    open();
    change(1).input.append("before");
    commit();
    disk.refuses_lease = ENOSPC;
    ASSERT_TRUE(Mapping::absorb_fault(lease->pulse().data()));
  }
};

TEST_F(RefusedPage, IsWaitedOutAsAFullDiskIs) {
  change(1).input.append("after");
  const Contents expected = contents();
  store->commit(now);
  ASSERT_TRUE(eventually([&] { return store->disk_full() || lease->fenced(); }));
  EXPECT_TRUE(lease->current());
  EXPECT_FALSE(on_disk("after"));
  disk.reset();
  finish();
  open();
  EXPECT_EQ(contents(), expected);
}

TEST_F(RefusedPage, HidesNoTakeover) {
  const auto successor = Lease::take_over(path, [] {});
  EXPECT_TRUE(lease->fenced());
  disk.reset();
  EXPECT_THROW(commit(), Fenced);
}

TEST_F(RefusedPage, IsAFailureIfTheDiskIsDead) {
  disk.refuses_lease = EIO;
  EXPECT_THROW(lease->check_fence(), std::system_error);
  EXPECT_THROW(commit(), std::system_error);
}

}  // namespace
}  // namespace holdfast::store
