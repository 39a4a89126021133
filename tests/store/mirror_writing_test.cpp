// Two copies while the store serves.
#include "mirror_fixture.hpp"

namespace holdfast::store {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::HasSubstr;

using Writing = EitherCopy;
INSTANTIATE_TEST_SUITE_P(OfTheMirror, Writing, testing::Bool());

TEST_P(Writing, ABatchIsNotDurableUntilTheSlowerCopyHasSyncedIt) {
  fill();
  std::latch stall(1);
  disk.confine_faults_to(harmed());
  disk.stall = &stall;
  change(1).input.append("payment");
  const int syncs = disk.syncs;
  store->commit(now);
  std::vector<Durable> durable;
  EXPECT_TRUE(eventually(
      [&] { return on_disk("payment", spared()) && disk.syncs > syncs && disk.stalled > 0; }));
  // The copies share a disk, so the first to finish does not even wake the loop. This look takes
  // the last batch's event, if that came late.
  EXPECT_FALSE(store->finish(durable));
  pollfd event{.fd = store->event_fd(), .events = POLLIN};
  EXPECT_EQ(poll(&event, 1, 100), 0);
  EXPECT_FALSE(store->finish(durable));
  disk.stall = nullptr;
  stall.count_down();
  EXPECT_THAT(finish(), testing::SizeIs(1));
  close();
}

TEST_P(Writing, GoesOnWithoutACopyThatFailsUntilTheNextOpening) {
  fill();
  disk.confine_faults_to(harmed());
  disk.sync_error = EIO;
  pay("at the failure");
  EXPECT_TRUE(store->lacks_copy());
  EXPECT_THAT(store->take_notices(), ElementsAre(HasSubstr(harmed().string() + " has failed")));
  checkpoint();
  pay("after it");
  expect_everything();
  EXPECT_TRUE(store->lacks_copy());
  open();
  pay("after a restart");
  disk.reset();
  expect_everything_in_each_copy();
}

TEST_P(Writing, ReadsNewRecordsFilesFromTheCopyThatIsLeft) {
  fill();
  disk.confine_faults_to(harmed());
  disk.write_error = EIO;
  pay("at the failure");
  checkpoint();
  EXPECT_EQ(read_records(), records);
}

TEST_P(Writing, EndsForGoodWhenTheSecondCopyFailsToo) {
  fill();
  disk.confine_faults_to(harmed());
  disk.sync_error = EIO;
  pay("at the failure");
  disk.confine_faults_to(spared());
  EXPECT_THROW(commit(), std::system_error);
  disk.reset();
  EXPECT_THROW(finish(), std::system_error);
}

TEST_P(Writing, ARehearsalNeedsOnlyOneCopyThatCanBeSynced) {
  fill();
  disk.confine_faults_to(harmed());
  disk.sync_error = EROFS;
  EXPECT_NO_THROW(sync_copies({path, mirror}, keys));
  disk.confine_faults_to({});
  EXPECT_THROW(sync_copies({path, mirror}, keys), std::system_error);
}

TEST_P(Writing, IsFencedWhicheverCopyIsLeft) {
  fill();
  disk.confine_faults_to(harmed());
  disk.sync_error = EIO;
  pay("at the failure");
  const auto successor = Lease::take_over(path, [] {});
  EXPECT_THROW(commit(), Fenced);
}

TEST_P(Writing, WaitsForRoomOnADiskThatBothCopiesShare) {
  fill();
  disk.confine_faults_to(harmed());
  disk.write_error = ENOSPC;
  store->commit(now);
  EXPECT_TRUE(eventually([&] { return store->disk_full(); }));
  disk.reset();
  finish();
  EXPECT_FALSE(store->lacks_copy());
}

using Mirror = MirrorTest;

TEST_F(Mirror, ThatIsDeletedWhileInUseHasFailed) {
  fill();
  remove_all(mirror);
  pay("after it");
  EXPECT_TRUE(store->lacks_copy());
  expect_everything_in_each_copy();
}

TEST_F(Mirror, DoesNotKeepAServerWhoseDirectoryAndLeaseAreDeleted) {
  fill();
  remove_all(path);
  EXPECT_THROW(commit(), std::system_error);
  expect_everything_in_each_copy();
}

TEST_F(Mirror, ThatCannotBeMadeStopsOnlyANewStore) {
  const std::filesystem::path impossible = "/dev/null/twin";
  const std::filesystem::path possible = std::exchange(mirror, impossible);
  EXPECT_THROW(open(), std::system_error);
  mirror = possible;
  fill();
  mirror = impossible;
  expect_everything();
  EXPECT_TRUE(store->lacks_copy());
}

TEST_F(Mirror, IsOutOfReachOfAWriteThatAFrozenHolderHadBegun) {
  fill();
  store.reset();
  const auto frozen = Lease::take_for(*lease, mirror);
  const UniqueFd old_pieces = open_file(AT_FDCWD, mirror / "pieces", O_WRONLY);
  std::unique_ptr<Lease> successor;
  frozen->change(kPiecesFile, [&] {
    successor = Lease::take_over(path, [] {});
    const Store opened(*successor, gate, found, keys, limits, nullptr, mirror);
    write_at(old_pieces.get(), "a write that was already under way", 0);
  });
  EXPECT_EQ(all_files(mirror)["pieces"], file("pieces"));
  EXPECT_THROW(frozen->change(0, [] {}), Fenced);
  EXPECT_THROW(Lease::take_for(*lease, mirror), Fenced);
}

TEST_F(Mirror, NeitherCopyTakesTheSyncNoteOfAHolderThatWakesAfterATakeover) {
  fill();
  store.reset();
  const auto frozen_mirror = Lease::take_for(*lease, mirror);
  const auto successor = Lease::take_over(path, [] {});
  const auto successors_mirror = Lease::take_for(*successor, mirror);
  for (const Lease* each : {successor.get(), successors_mirror.get()}) {
    each->note_sync({.sequence = 27});
  }
  for (const Lease* each : {lease.get(), frozen_mirror.get()}) {
    each->note_sync({.sequence = 15});
    EXPECT_EQ(Lease::read_note(each->directory()).sequence, 27U);
  }
}

TEST_F(Mirror, NeverHasClearTextUnderAKey) {
  keys = Keys(key_of('k'));
  fill();
  EXPECT_FALSE(on_disk("in-a-", mirror));
  expect_everything_in_each_copy();
}

TEST_F(Mirror, HasItsDeadDataErasedToo) {
  limits.log_erasure = limits.erase_delay = 0ms;
  fill();
  ASSERT_TRUE(on_disk("in-a-piece", mirror) && on_disk("first-in-a-file", mirror));
  forget(1);
  forget(3);
  read_records(1);
  settle();
  EXPECT_TRUE(eventually([&] { return !on_disk("in-a-piece", mirror); }));
  EXPECT_TRUE(eventually([&] { return !on_disk("first-in-a-", mirror); }));
  EXPECT_TRUE(on_disk("second-in-a-file", mirror));
}

// The two threads do not keep pace, so a kill may find either copy at any step of a batch.
TEST_F(Mirror, SurvivesAKillWithTheCopiesAtAnyTwoStepsOfABatch) {
  struct Batch {
    std::vector<Files> steps;
    std::array<Contents, 2> contents;  // Before and after.
    std::array<std::vector<std::string>, 2> records;
  };
  limits.log_erasure = limits.erase_delay = 1h;
  fill();
  std::vector<Batch> batches(4);
  for (Batch& batch : batches) {
    const auto note_step = [&] {
      Files step = all_files(path);
      if (batch.steps.empty() || batch.steps.back() != step) batch.steps.push_back(std::move(step));
    };
    batch.contents[0] = acknowledged;
    batch.records[0] = records;
    now += limits.checkpoint_time;
    change(10 + records.size()).state.assign(std::string(600, 's'));
    disk.confine_faults_to(path);
    disk.before_each_change(note_step);
    pay("payment");
    disk.reset();
    batch.contents[1] = acknowledged;
    batch.records[1] = records;
  }
  for (const Batch& batch : batches) {
    for (std::size_t pair = 0; pair < batch.steps.size() * batch.steps.size(); ++pair) {
      restore(batch.steps[pair / batch.steps.size()], path);
      restore(batch.steps[pair % batch.steps.size()], mirror);
      const bool kept =
          read_best({path, mirror}, *read_store_id({path, mirror}, keys), keys, gate.assess)
              .records.end == batch.records[1].size();
      acknowledged = batch.contents[kept ? 1 : 0];
      records = batch.records[kept ? 1 : 0];
      expect_everything_in_each_copy();
      ASSERT_FALSE(HasFailure()) << "batch " << &batch - batches.data() << ", pair " << pair;
    }
  }
}

}  // namespace
}  // namespace holdfast::store
