// A copy that has failed or hangs, and is made again while the store serves.
#include "store/remake.hpp"

#include <random>

#include "mirror_fixture.hpp"

namespace holdfast::store {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::HasSubstr;

class Remaking : public EitherCopy {
 protected:
  Remaking() {
    limits.tick = 1ms;
    limits.hang_ticks = 60'000;
  }

  void fail_copy() {
    disk.confine_faults_to(harmed());
    disk.sync_error = EIO;
    pay("at the failure");
    ASSERT_TRUE(store->lacks_copy());
  }

  bool is_made_again() {
    return idle_until([&] { return !store->lacks_copy(); });
  }
};
INSTANTIATE_TEST_SUITE_P(OfTheMirror, Remaking, testing::Bool());

TEST_P(Remaking, GivesACopyAllThatItHasMissed) {
  fill();
  fail_copy();
  change(6).state.assign(std::string(3000, 'x'));
  pay("in its absence");
  checkpoint();
  disk.reset();
  ASSERT_TRUE(is_made_again());
  EXPECT_THAT(store->take_notices(), Contains(HasSubstr(harmed().string() + " was made again")));
  pay("after its return");
  expect_everything_in(harmed());
}

TEST_P(Remaking, LetsTheCopyGoOnAloneAfterASecondFault) {
  fill();
  fail_copy();
  checkpoint();
  disk.reset();
  ASSERT_TRUE(is_made_again());
  disk.confine_faults_to(spared());
  disk.sync_error = EIO;
  pay("at the second failure");
  EXPECT_EQ(store->failures(), 2);
  checkpoint();
  close();
  disk.reset();
  expect_everything_in(harmed());
}

TEST_P(Remaking, LeavesTheLoopReadingNothingFromTheMirrorWhoseDiskMayHang) {
  fill();
  fail_copy();
  store->records().peek();
  disk.reset();
  ASSERT_TRUE(is_made_again());
  disk.confine_faults_to(mirror);
  disk.loops_reads = 0;
  append("in-a-later-file");
  checkpoint();
  EXPECT_EQ(read_records(), records);
  EXPECT_EQ(disk.loops_reads, 0);
}

TEST_P(Remaking, ErasesWhatHasDiedInTheCopysAbsence) {
  limits.log_erasure = limits.erase_delay = 0ms;
  fill();
  fail_copy();
  forget(1);
  forget(3);
  read_records(1);
  settle();
  ASSERT_TRUE(on_disk("in-a-piece", harmed()) && on_disk("first-in-a-", harmed()));
  disk.reset();
  EXPECT_TRUE(idle_until([&] {
    return !store->lacks_copy() && !on_disk("in-a-piece", harmed()) &&
           !on_disk("first-in-a-", harmed());
  }));
  EXPECT_TRUE(on_disk("second-in-a-file", harmed()));
}

TEST_P(Remaking, ErasesARecordsFileThatWasReleasedInTheCopysAbsence) {
  fill();
  fail_copy();
  read_records();
  settle();
  ASSERT_TRUE(on_disk("second-in-a-file", harmed()));
  disk.reset();
  ASSERT_TRUE(is_made_again());
  EXPECT_FALSE(on_disk("second-in-a-file", harmed()));
}

TEST_P(Remaking, ErasesTheDeadBytesThatItHasCopied) {
  limits.log_erasure = 1h;
  limits.erase_delay = 0ms;
  fill();
  fail_copy();
  change(7).input.append("dead" + std::string(30000, '.') + "dead-in-a-log");
  commit();
  forget(7);
  settle();
  ASSERT_TRUE(on_disk("dead-in-a-log", spared()));
  disk.reset();
  EXPECT_TRUE(
      idle_until([&] { return !store->lacks_copy() && !on_disk("dead-in-a-log", harmed()); }));
}

TEST_P(Remaking, KeepsWhatDamageHasSparedOnlyInTheFailedCopy) {
  limits.log_erasure = limits.erase_delay = 0ms;
  fill();
  checkpoint();
  fail_copy();
  spoil(spared(), "in-a-piece");
  spoil(spared(), "first-in-a-file");
  disk.reset();
  ASSERT_TRUE(is_made_again());
  expect_everything_in(harmed());
}

TEST_P(Remaking, SurvivesAKillAtAnyOfItsSteps) {
  limits.log_erasure = limits.erase_delay = 1h;
  fill();
  fail_copy();
  change(6).state.assign(std::string(3000, 'x'));
  pay("in its absence");
  checkpoint();
  const Files twin = all_files(spared());
  std::vector<Files> steps;
  disk.before_each_change([&] {
    Files step = all_files(harmed());
    if (steps.empty() || steps.back() != step) steps.push_back(std::move(step));
  });
  disk.sync_error = 0;
  ASSERT_TRUE(is_made_again());
  close();
  disk.reset();
  ASSERT_GT(steps.size(), 5);
  const auto has_changed = [&](const Files& step) {
    return std::ranges::any_of(
        kFileNames, [&](const char* name) { return step.at(name) != steps.front().at(name); });
  };
  for (const Files& step : steps) {
    restore(twin, spared());
    restore(step, harmed());
    expect_everything_in_each_copy();
    // One that has begun to change must not serve without its twin, unless it is whole.
    if (!step.contains(kHalfMadeName) && has_changed(step)) {
      restore(step, harmed());
      expect_everything_in(harmed());
    }
    ASSERT_FALSE(HasFailure()) << "step " << &step - steps.data();
  }
}

TEST_P(Remaking, IsExactUnderTrafficHoweverOftenTheCopyFails) {
  limits.log_erasure = limits.erase_delay = 0ms;
  limits.log_bytes = 64 << 10;
  std::mt19937 random(GetParam() ? 1 : 2);
  const auto work = [&] {
    now += 100ms;
    const std::uint64_t id = 10 + (random() % 20);
    change(id).state.assign(std::string(random() % 5000, static_cast<char>('a' + (random() % 26))));
    if (random() % 4 == 0) forget(id);
    pay(std::string(random() % 3000, 'p'));
    if (random() % 8 == 0) {
      records.erase(records.begin(), records.begin() + std::ssize(read_records(random() % 12)));
    }
  };
  fill();
  for (int round = 0; round < 10; ++round) {
    fail_copy();
    for (unsigned batches = random() % 40; batches > 0; --batches) work();
    disk.reset();
    for (const auto until = Clock::now() + 60s; store->lacks_copy(); work())
      ASSERT_LT(Clock::now(), until);
    pay("last");
    expect_everything_in(harmed());
    ASSERT_FALSE(HasFailure()) << "round " << round;
    open();
  }
}

class RemakingTheMirror : public Remaking {};
INSTANTIATE_TEST_SUITE_P(Alone, RemakingTheMirror, testing::Values(true));

TEST_P(RemakingTheMirror, FillsAnEmptyPlace) {
  fill();
  remove_all(mirror);
  pay("at the failure");
  ASSERT_TRUE(is_made_again());
  EXPECT_EQ(store->births()[1], births_of(open_directory(mirror).get()));
  expect_everything_in(mirror);
}

TEST_P(RemakingTheMirror, TakesOneThatHasMissedSeveralOpenings) {
  fill();
  close();
  rename(mirror, root / "away");
  set_file(mirror, "");
  for (int openings = 0; openings < 3; ++openings) {
    open();
    pay("in its absence");
    ASSERT_TRUE(store->lacks_copy());
  }
  ASSERT_EQ(renameat2(AT_FDCWD, (root / "away").c_str(), AT_FDCWD, mirror.c_str(), RENAME_EXCHANGE),
            0);
  ASSERT_TRUE(is_made_again());
  expect_everything_in(mirror);
}

TEST_P(RemakingTheMirror, LeavesAloneOneThatHasServedByItself) {
  fill();
  close();
  const Files common = all_files(path);
  open_without_mirror();
  pay("only in the fork");
  close();
  Files fork = all_files(path);
  restore(fork, root / "fork");
  restore(common);
  open();
  fail_copy();
  ASSERT_EQ(renameat2(AT_FDCWD, (root / "fork").c_str(), AT_FDCWD, mirror.c_str(), RENAME_EXCHANGE),
            0);
  disk.reset();
  EXPECT_TRUE(says("only a start can judge"));
  EXPECT_TRUE(all_files(mirror) == fork);
}

TEST_P(RemakingTheMirror, LeavesAloneOneThatIsAheadOfABackupWhichWasRestoredInPlace) {
  fill();
  Files backup = all_files(path);
  for (const char* payment : {"only", "in the", "mirror"}) pay(payment);
  close();
  const Files ahead = all_files(mirror);
  rename(mirror, root / "away");
  set_file(mirror, "");
  open();
  close();
  backup.merge(all_files(path));
  restore(backup);
  for (int openings = 0; openings < 2; ++openings) {
    open();
    for (int batches = 0; batches < 5; ++batches) pay("in the fork");
  }
  ASSERT_EQ(renameat2(AT_FDCWD, (root / "away").c_str(), AT_FDCWD, mirror.c_str(), RENAME_EXCHANGE),
            0);
  EXPECT_TRUE(says("only a start can judge"));
  EXPECT_TRUE(all_files(mirror) == ahead);
}

TEST_P(RemakingTheMirror, LeavesAloneOneThatIsLinkedToItsTwin) {
  fill();
  fail_copy();
  create_hard_link(path / "pieces", root / "link");
  rename(root / "link", mirror / "pieces");
  disk.reset();
  EXPECT_TRUE(says("only a start can judge"));
}

class OnAnotherDisk : public RemakingTheMirror {
 protected:
  OnAnotherDisk() {
    std::string name = "/dev/shm/holdfast-store-XXXXXX";
    other = mkdtemp(name.data());
    mirror = other / "twin";
  }
  ~OnAnotherDisk() override {
    close();
    remove_all(other);
  }
  void SetUp() override {
    if (share_a_disk(open_directory(root).get(), open_directory(other).get())) GTEST_SKIP();
  }

  std::filesystem::path other;
};
INSTANTIATE_TEST_SUITE_P(Alone, OnAnotherDisk, testing::Values(true));

TEST_P(OnAnotherDisk, AMirrorThatHangsIsLeftOutUntilItAnswers) {
  limits.hang_ticks = 2000;
  fill();
  std::latch stall(1);
  disk.confine_faults_to(mirror);
  disk.stall = &stall;
  pay("at the hang");
  EXPECT_TRUE(store->lacks_copy());
  pay("during it");
  checkpoint();
  disk.stall = nullptr;
  stall.count_down();
  EXPECT_TRUE(is_made_again());
  expect_everything_in(mirror);
}

// On Linux 6.1, a page fault that waits for a thaw holds up the whole process.
TEST_P(OnAnotherDisk, AFrozenMirrorIsWaitedForBeforeItsMappedLeaseIsTouched) {
  fill();
  const auto noted = [](const auto& copy) {
    return Lease::read_note(open_directory(copy).get()).sequence;
  };
  ASSERT_TRUE(eventually([&] { return noted(mirror) == noted(path); }));
  const std::string before = file(mirror / "lease");
  std::latch thaw(1);
  disk.confine_faults_to(mirror);
  disk.stalled = 0;
  disk.stall = &thaw;
  change(5).input.append("during the freeze");
  store->commit(now);
  EXPECT_TRUE(eventually([] { return disk.stalled > 0; }));
  EXPECT_TRUE(file(mirror / "lease") == before);
  disk.stall = nullptr;
  thaw.count_down();
  finish();
}

TEST_P(OnAnotherDisk, AMirrorThatHangsForGoodIsMadeAgainOnItsReplacement) {
  limits.hang_ticks = 2000;
  fill();
  std::latch stall(1);
  disk.confine_faults_to(mirror);
  disk.stalled = 0;
  disk.stall = &stall;
  pay("at the hang");
  ASSERT_TRUE(eventually([] { return disk.stalled > 0; }));
  disk.stall = nullptr;
  rename(mirror, other / "hung");
  EXPECT_TRUE(is_made_again());
  pay("on the replacement");
  stall.count_down();
  expect_everything_in(mirror);
}

TEST_P(OnAnotherDisk, AMirrorThatHangsAsItJoinsStaysHalfMade) {
  limits.hang_ticks = 2000;
  fill();
  fail_copy();
  settle();
  disk.sync_error = 0;
  ASSERT_TRUE(eventually([&] {
    store->notice_failure();
    return store->due() != Clock::time_point::max();
  }));
  std::latch stall(1);
  disk.stall = &stall;
  pay("at the hang");
  pay("during it");
  checkpoint();
  const int written = disk.batch_writes;
  disk.stall = nullptr;
  stall.count_down();
  EXPECT_TRUE(eventually([&] { return disk.batch_writes > written; }));
  close();
  EXPECT_TRUE(exists(mirror / kHalfMadeName));
  expect_everything_in_each_copy();
}

TEST_P(OnAnotherDisk, ABareMountPointIsNotWritten) {
  const std::filesystem::path place = root / "place";
  create_directory_symlink(other, place);
  mirror = place / "twin";
  fill();
  remove(place);
  create_directory(place);
  pay("at the failure");
  int turns = 0;
  idle_until([&] { return ++turns > 50; });
  EXPECT_TRUE(store->lacks_copy());
  EXPECT_TRUE(is_empty(place));
  create_directory_symlink(other, root / "link");
  ASSERT_EQ(renameat2(AT_FDCWD, (root / "link").c_str(), AT_FDCWD, place.c_str(), RENAME_EXCHANGE),
            0);
  EXPECT_TRUE(is_made_again());
}

TEST_P(OnAnotherDisk, AnOpeningDoesNotWriteToABareMountPointEither) {
  const std::filesystem::path place = root / "place";
  create_directory_symlink(other, place);
  mirror = place / "twin";
  fill();
  rename(place, root / "link");
  create_directory(place);
  for (const char* payment : {"without the disk", "still without it"}) {
    open();
    pay(payment);
    EXPECT_TRUE(store->lacks_copy());
    EXPECT_TRUE(is_empty(place));
  }
  mirror = root / "elsewhere";
  expect_everything_in_each_copy();
}

TEST_P(OnAnotherDisk, AFirstOpeningWaitsForTheDiskThatTheHostLists) {
  const std::filesystem::path place = canonical(root) / "place";
  create_directory(place);
  mirror = place / "twin";
  set_file(root / "fstab", "LABEL=mirror " + place.string() + "/ ext4 nofail 0 2\n");
  Disk::list_mounts_in(root / "fstab");
  fill();
  int turns = 0;
  idle_until([&] { return ++turns > 50; });
  EXPECT_TRUE(store->lacks_copy());
  ASSERT_TRUE(is_empty(place));
  create_directory_symlink(other, root / "link");
  ASSERT_EQ(renameat2(AT_FDCWD, (root / "link").c_str(), AT_FDCWD, place.c_str(), RENAME_EXCHANGE),
            0);
  ASSERT_TRUE(is_made_again());
  expect_everything_in(mirror);
}

TEST_P(OnAnotherDisk, TheListMayNameTheMountPointThroughALink) {
  create_directory(root / "place");
  create_directory_symlink("place", root / "link");
  mirror = root / "link/twin";
  set_file(root / "fstab", "LABEL=mirror " + (root / "link").string() + " ext4 nofail 0 2\n");
  Disk::list_mounts_in(root / "fstab");
  fill();
  EXPECT_TRUE(is_empty(root / "place"));
}

TEST_P(OnAnotherDisk, NoOtherLineOfThatListKeepsAMirrorFromBeingMade) {
  const std::string here = canonical(root);
  set_file(root / "fstab", "a / ext4 rw\nb none swap sw\nc " + here + " xfs rw\nd " + here +
                               "/twi xfs rw\n/e " + here + "/twin none bind\n" +
                               "tmpfs /dev/shm tmpfs rw\n");
  Disk::list_mounts_in(root / "fstab");
  for (const std::filesystem::path& place : {root / "twin", other / "twin"}) {
    mirror = place;
    open();
    EXPECT_FALSE(store->lacks_copy()) << place;
  }
}

TEST_P(OnAnotherDisk, AMirrorWhoseDiskIsMountedLateIsMadeAgain) {
  const std::filesystem::path place = root / "place";
  create_directory_symlink(other, place);
  mirror = place / "twin";
  fill();
  rename(place, root / "link");
  create_directory(place);
  open();
  pay("without the disk");
  ASSERT_EQ(renameat2(AT_FDCWD, (root / "link").c_str(), AT_FDCWD, place.c_str(), RENAME_EXCHANGE),
            0);
  ASSERT_TRUE(is_made_again());
  expect_everything_in(mirror);
}

}  // namespace
}  // namespace holdfast::store
