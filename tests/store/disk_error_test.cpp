// A disk that fails for a moment, and what the page cache then hides.
#include <sys/stat.h>

#include <climits>

#include "fixture.hpp"

namespace holdfast::store {
namespace {

using namespace std::chrono_literals;
using testing::Contains;
using testing::ElementsAre;
using testing::StartsWith;

// Every file is small, so no count of bad blocks in one read could show that the disk is away.
class DiskError : public StoreTest {
 protected:
  DiskError() {
    open();
    change(1).state.assign(std::string(1000, 'p'));
    store->records().append(1, "filed");
    commit();
    checkpoint();
    whole = contents();
    id = store->id();
  }

  void expect_whole() {
    EXPECT_EQ(store->id(), id);
    EXPECT_EQ(contents(), whole);
    EXPECT_THAT(read_records(), ElementsAre("0:filed"));
  }

  Contents whole;
  std::uint64_t id = 0;
};

TEST_F(DiskError, AQuietStoreThatCannotBeReadIsNotTakenForANewOne) {
  close();
  disk.failing_reads = INT_MAX;
  EXPECT_THROW(open(), std::system_error);
  disk.reset();
  open();
  expect_whole();
}

TEST_F(DiskError, AnOutageOfAnyLengthCostsNothing) {
  close();
  const Files copy = all_files();
  for (int reads = 1; reads <= 12; ++reads) {
    SCOPED_TRACE(reads);
    restore(copy);
    disk.failing_reads = reads;
    try {
      open();
    } catch (const std::system_error&) {
      disk.reset();
      open();
    }
    expect_whole();
  }
}

TEST_F(DiskError, APieceIsNotLostToAnOutageThatBeginsAfterTheLogsAreRead) {
  close();
  const UniqueFd directory = open_directory(path);
  const UniqueFd pieces = open_if_present(directory.get(), "pieces");
  disk.failing_reads = INT_MAX;
  std::string bytes;
  EXPECT_THROW(DiskReader(directory.get()).read(pieces.get(), {0, 1000}, bytes), std::system_error);
}

TEST_F(DiskError, RecordsThatCannotBeReadForNowAreNotCalledDamaged) {
  disk.failing_reads = INT_MAX;
  EXPECT_THROW(read_records(), std::system_error);
  disk.reset();
  open();
  expect_whole();
}

TEST_F(DiskError, AFailedSyncDropsThatFilesCachedPages) {
  disk.sync_error = EIO;
  change(2).state.assign(std::string(1000, 'q'));
  EXPECT_THROW(commit(), std::system_error);
  EXPECT_THAT(Disk::calls(), Contains("drop pieces"));
}

TEST_F(DiskError, ABatchOfUnknownFateIsNotRewrittenThroughItsOldPages) {
  close_before_sync();
  disk.reset();
  open();
  const std::string log = kFileNames[found.last->log];
  const std::vector<std::string> calls = Disk::calls();
  EXPECT_THAT(std::vector(std::ranges::find(calls, "drop " + log), calls.end()),
              Contains("sync " + log));
}

// The eraser's zeros beyond the batch were in the same sync, and a folio may begin ahead of it.
TEST_F(DiskError, OnlyTheFoliosAheadOfABatchOfUnknownFateStayCached) {
  const std::uint64_t largest_folio = std::uint64_t{1} * getpagesize() * getpagesize() / 8;
  limits.log_bytes = 32 << 20;
  open();
  for (int batch = 0; batch < 50; ++batch) {
    SavedSession& session = change(77);
    session.input.drop_before(session.input.end());
    session.input.append(std::string(100'000, 'i'));
    commit();
  }
  close_before_sync();
  disk.dropped_from = disk.dropped_length = 1;
  open();
  ASSERT_GT(found.last->offset, 4 << 20);
  EXPECT_EQ(disk.dropped_from, found.last->offset / largest_folio * largest_folio);
  EXPECT_EQ(disk.dropped_length, 0);  // To the end of the file.
}

TEST_F(DiskError, AKillDuringASyncOfThePiecesHasTheirPagesDropped) {
  Files killed;
  disk.reset();
  disk.before_each_change([&] {
    if (std::ranges::count(Disk::calls(), "sync pieces") == 0) killed = all_files();
  });
  change(99).state.assign(std::string(5000, 'p'));
  commit();
  close();
  disk.reset();
  open();
  EXPECT_THAT(Disk::calls(), testing::Not(Contains("drop pieces")));
  restore(killed);
  open();
  EXPECT_THAT(Disk::calls(), Contains("drop pieces"));
}

TEST_F(DiskError, ASpentFileIsOverwrittenEvenIfItReadsAsZeros) {
  close();
  constexpr std::size_t kSize = 300'000;
  const std::string spent = spent_name(0);
  set_file(spent, std::string(kSize, '\0'));
  disk.written = 0;
  open();
  ASSERT_TRUE(eventually([&] { return !exists(path / spent); }));
  EXPECT_GE(disk.written, kSize);
}

TEST_F(DiskError, TheErasureOfARetiredLogsFirstHeaderIsSynced) {
  limits.log_erasure = limits.log_age + 300ms;
  open();
  commit();
  store->trimmed();
  const std::string retired = kFileNames[found.last->log];
  now += limits.log_age;
  commit();  // In the other log, like all that follows.
  disk.reset();
  settle();
  EXPECT_TRUE(eventually([&] { return std::ranges::count(Disk::calls(), "sync " + retired) > 0; }));
  EXPECT_FALSE(parse_header(file(retired)));
}

TEST_F(DiskError, ADraftThatFoundTheDiskFullIsErasedBeforeItIsFreed) {
  store->records().append(1, "secret" + std::string(200'000, '.'));
  commit();
  std::uint64_t used = 0;
  for (const auto& [name, bytes] : all_files()) used += bytes.size();
  std::atomic<int> drafts = 0;
  std::atomic<int> freed_unerased = 0;
  UniqueFd last_draft;
  disk.limit(path, used + 100'000);
  disk.before_each_change([&] {
    struct stat status{};
    if (last_draft && fstat(last_draft.get(), &status) == 0 && status.st_nlink == 0) {
      const std::string left = "/proc/self/fd/" + std::to_string(last_draft.get());
      freed_unerased += read_file(AT_FDCWD, left).find("secret") != std::string::npos ? 1 : 0;
      ++drafts;
      last_draft.reset();
    }
    if (!last_draft) last_draft = open_if_present(lease->directory(), lease->draft());
  });
  for (std::vector<Durable> durable; !store->disk_full(); now += limits.log_age) {
    store->commit(now);
    while (!store->finish(durable) && !store->disk_full()) await_event();
  }
  EXPECT_TRUE(eventually([&] { return drafts >= 3; }));
  disk.reset();
  finish();
  EXPECT_EQ(freed_unerased, 0);
  EXPECT_THAT(read_records(), ElementsAre("0:filed", StartsWith("1:secret")));
}

TEST_F(DiskError, ARecordThatTheReaderPassedOnIsKeptUntilThatIsDurable) {
  const auto spent_files = [&] {
    return std::ranges::count_if(files(), [](auto& name) { return name.starts_with("spent-"); });
  };
  disk.write_error = ENOSPC;
  store->records().peek();
  change(2).output.append("filed");
  store->records().release(0, true);
  store->commit(now);
  store->records().release(1);  // A later call, which itself does nothing else.
  disk.batch_writes = 0;
  ASSERT_TRUE(eventually([&] { return disk.batch_writes >= 3; }));
  EXPECT_EQ(spent_files(), 0);
  close();
  disk.reset();
  open();
  expect_whole();
}

TEST_F(DiskError, AndItsFileGoesThen) {
  store->records().peek();
  store->records().release(1, true);
  settle();
  EXPECT_TRUE(eventually([&] {
    return std::ranges::none_of(files(), [](auto& name) { return name.starts_with("records-"); });
  }));
}

}  // namespace
}  // namespace holdfast::store
