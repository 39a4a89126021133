// Work that must not grow faster than the store does, nor fall on one batch.
#include <ctime>

#include "fixture.hpp"

namespace holdfast::store {
namespace {

using namespace std::chrono_literals;

class Work : public StoreTest {
 protected:
  // As a trickle leaves them while the back end is away.
  void make_small_files(int count) {
    open();
    for (int i = 0; i < count; ++i) {
      store->records().append(1, "record");
      commit();
      checkpoint();
    }
    ASSERT_EQ(count_files("records-"), count);
  }

  [[nodiscard]] long count_files(std::string_view prefix) const {
    return std::ranges::count_if(files(), [&](auto& name) { return name.starts_with(prefix); });
  }
};

// An amount and twelve zeros, over and over: at each of them a header could begin.
std::string items(std::size_t size) {
  std::string bytes;
  const std::array<std::uint32_t, 4> item{static_cast<std::uint32_t>(size / 4)};
  while (bytes.size() < size) bytes.append(bytes_of(item));
  return bytes;
}

TEST_F(Work, ALargeRecordThatIsDamagedIsSteppedOverInOnePass) {
  Cipher cipher = cipher_for(keys, 7);
  const auto checksummed_for = [&](std::size_t size) {
    std::string run;
    append_record(run, {.number = 0, .session = 1, .opening = 5}, items(size), 7, cipher);
    append_record(run, {.number = 1, .session = 1, .opening = 5}, "next", 7, cipher);
    run[0] ^= 1;
    RunReader reader({.end = 2, .verify = true}, 7, run);
    disk.checksummed = 0;
    EXPECT_EQ(reader.next().value_or(StoredRecord()).bytes, "next");
    return disk.checksummed.load();
  };
  EXPECT_LT(checksummed_for(100'000), 2 * 100'000);
  EXPECT_LT(checksummed_for(400'000), 2 * 400'000);
}

TEST_F(Work, HeadersThatAPeerImitatesInADamagedRecordCostNothing) {
  constexpr std::size_t kSize = 400'000;
  Cipher cipher = cipher_for(keys, 7);
  std::string imitations;
  while (imitations.size() < kSize) {
    imitations += bytes_of(RecordHeader{.length = kSize / 2, .number = 1, .opening = 5});
  }
  for (const std::uint64_t records : {1, 2}) {
    std::string run;
    append_record(run, {.number = 1, .session = 1, .opening = 5}, imitations, 7, cipher);
    if (records == 2)
      append_record(run, {.number = 2, .session = 1, .opening = 5}, "next", 7, cipher);
    run[kSize / 2] ^= 1;
    RunReader reader({.first = 1, .end = 1 + records, .verify = true}, 7, run);
    disk.checksummed = 0;
    EXPECT_EQ(reader.next().value_or(StoredRecord()).bytes, records == 2 ? "next" : "");
    EXPECT_LT(disk.checksummed, 2 * kSize);
  }
}

TEST_F(Work, ATornRecordIsNotSearchedAtAll) {
  open();
  store->records().append(1, items(400'000));
  commit();
  close_before_sync();
  flip_bit("log-0", 200'000);
  disk.checksummed = 0;
  open();
  EXPECT_TRUE(found.torn);
  EXPECT_LT(disk.checksummed, 4 * 400'000);
}

// The moves within a vector cannot be counted, so this takes the processor time.
TEST(Pieces, AreKeptFreedAndPlacedInTimeThatGrowsWithTheirNumber) {
  Cipher cipher = cipher_for({}, 7);
  const auto time_for = [&](std::uint64_t count) {
    constexpr std::uint64_t kSize = 8;
    const std::clock_t began = std::clock();
    PieceSpace space(2 * count * kSize);
    for (std::uint64_t i = count; i-- > 0;)
      space.keep({((2 * i) + 1) * kSize, 2 * (i + 1) * kSize});
    space.free(space.take_dropped());
    for (std::uint64_t i = 0; i < count / 4; ++i) space.add("fits nowhere", {}, cipher);
    const std::uint64_t end = space.end();
    for (std::uint64_t i = 0; i < count; ++i) space.add("8 bytes.", {}, cipher);
    EXPECT_EQ(space.end(), end);
    return std::clock() - began;
  };
  // Thirty-two times as many would take a thousand times as long.
  EXPECT_LT(time_for(128'000), 250 * time_for(4'000));
}

TEST_F(Work, ABatchWaitsForTheErasureOfFewSpentFiles) {
  make_small_files(60);
  disk.reset();
  // The writer stands still at its first change, until all are released and a batch waits.
  std::latch all_released(1);
  disk.stall = &all_released;
  read_records();
  change(1);
  store->commit(now);
  all_released.count_down();
  finish();
  disk.stall = nullptr;
  const std::vector<std::string> calls = Disk::calls();
  const auto is_batch = [](const std::string& call) { return call.starts_with("sync log-"); };
  EXPECT_LT(std::ranges::find_if(calls, is_batch) - calls.begin(), 10);
  EXPECT_TRUE(eventually([&] { return count_files("spent-") + count_files("records-") == 0; }));
  close();
}

TEST_F(Work, AChangeOfKeyJoinsSmallFiles) {
  make_small_files(40);
  keys = Keys(key_of('a'));
  open();
  commit();
  EXPECT_FALSE(store->records().has_file_to_encrypt());
  settle();
  open();
  EXPECT_EQ(count_files("records-"), 1);
  const std::vector<std::string> records = read_records();
  EXPECT_EQ(records.size(), 40);
  EXPECT_THAT(records, testing::Each(testing::EndsWith(":record")));
}

}  // namespace
}  // namespace holdfast::store
