// What idle sessions cost, and what damage to their shelves does.
#include <set>

#include "mirror_fixture.hpp"

namespace holdfast::store {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;

class Shelf : public MirrorTest {
 protected:
  static constexpr std::uint64_t kIdle = 600;

  Shelf() { limits.log_erasure = limits.erase_delay = 1h; }

  static std::string card(std::uint64_t id) { return "card-" + std::to_string(id) + "-of-many"; }

  void shelve(std::uint64_t count = kIdle) {
    open();
    for (std::uint64_t id = 1; id <= count; ++id) change(id).state.assign(card(id));
    settle();
    checkpoint();
    erase();
    acknowledged = contents();
  }

  void erase() {
    store->commit(now, true);
    finish();
  }

  [[nodiscard]] std::uint64_t shelved() const {
    return std::ranges::count_if(sessions, [](const auto& each) { return each.second.shelf != 0; });
  }
  [[nodiscard]] std::uint16_t format() const { return read_last_header(lease->directory()).format; }

  std::uint64_t written_by_a_checkpoint() {
    disk.written = 0;
    checkpoint();
    return disk.written;
  }
};

TEST_F(Shelf, AnIdleSessionCostsEachCopyUnderTwoBytesACheckpoint) {
  constexpr std::uint64_t kMany = 40'000;
  shelve(0);
  const std::uint64_t empty = written_by_a_checkpoint();
  shelve(kMany);
  EXPECT_LT(written_by_a_checkpoint() - empty, 2 * 2 * kMany);
  expect_everything_in_each_copy();
}

TEST_F(Shelf, ASessionThatWakesCostsItsOwnImageAndNotItsNeighbours) {
  shelve();
  const std::string before = file("pieces");
  change(7).state.assign("another");
  settle();
  erase();
  std::size_t changed = 0;
  const std::string after = file("pieces");
  for (std::size_t at = 0; at < after.size(); ++at) changed += after[at] != before.at(at) ? 1 : 0;
  EXPECT_LT(changed, 300);
  EXPECT_FALSE(on_disk(card(7)) || on_disk(card(7), mirror));
  EXPECT_EQ(shelved(), kIdle - 1);
}

TEST_F(Shelf, SessionsThatWokeSoonMustRestLongerNextTime) {
  shelve();
  for (std::uint64_t id = 1; id <= kIdle; id += 4) change(id);
  commit();
  for (std::uint32_t count = 0; count < limits.long_rest; ++count) checkpoint();
  EXPECT_EQ(shelved(), kIdle * 3 / 4);
  checkpoint();
  EXPECT_EQ(shelved(), kIdle);
}

TEST_F(Shelf, ThoseThatAreNearlyEmptyAreJoined) {
  shelve(2048);
  for (std::uint64_t id = 1; id <= 2048; ++id) {
    if (id % 8 != 0) forget(id);
  }
  settle();
  std::set<std::uint64_t> shelves;
  for (const auto& [id, session] : sessions) shelves.insert(session.shelf);
  EXPECT_THAT(shelves, ElementsAre(testing::Ne(0)));
}

TEST_F(Shelf, TakesNoRowAndNoSessionWithBytesInItsStreams) {
  shelve();
  for (std::uint64_t id = 1000; id < 1300; id += 3) {
    change(id).flags = kRow;
    change(id + 1).input.append("part of a frame");
    change(id + 2).output.append("not acknowledged");
  }
  for (int count = 0; count < 4; ++count) checkpoint();
  EXPECT_EQ(shelved(), kIdle);
}

TEST_F(Shelf, ASmallStoreHasNoneAndKeepsItsFormat) {
  shelve(limits.least_idle - 1);
  EXPECT_EQ(shelved(), 0);
  EXPECT_EQ(format(), kFormat);
}

TEST_F(Shelf, AStopLeavesNoTraceOfTheNewFormat) {
  shelve();
  ASSERT_EQ(format(), kFormatWithShelves);
  close();
  erase_dead_data(path, gate, keys, mirror);
  for (const auto& copy : {path, mirror}) {
    EXPECT_EQ(file(copy / "pieces"), "");
    for (const char* log : {"log-0", "log-1"}) {
      EXPECT_EQ(parse_header(file(copy / log)).value_or(BatchHeader()).format, kFormat);
    }
  }
  expect_everything();
}

TEST_F(Shelf, AFlippedBitCostsOneSession) {
  mirror.clear();
  shelve();
  close();
  spoil(path, card(7));
  open();
  EXPECT_TRUE(found.is_damaged());
  EXPECT_THAT(found.vanished, ElementsAre(7));
  acknowledged.erase(7);
  commit();
  expect_everything();
}

TEST_F(Shelf, ADamagedIndexCostsOneShelfAndIsReportedOnce) {
  mirror.clear();
  shelve(512);
  close();
  flip_bit("pieces", file("pieces").size() - 1);
  open();
  EXPECT_TRUE(found.is_damaged());
  EXPECT_EQ(sessions.size(), 512 - kShelfSlots);
  acknowledged = contents();
  commit();
  expect_everything();
}

TEST_F(Shelf, NoSingleLostBatchCostsOne) {
  mirror.clear();
  shelve();
  close();
  const Files whole = all_files();
  int batches = 0;
  for (const char* log : {"log-0", "log-1"}) {
    for (std::size_t at = 0; (at = whole.at(log).find("HFSBATCH", at)) != std::string::npos; ++at) {
      restore(whole);
      flip_bit(log, at);
      open();
      EXPECT_TRUE(contents() == acknowledged) << log << " " << at;
      ++batches;
    }
  }
  EXPECT_GE(batches, 3);
}

TEST_F(Shelf, TwoLostBatchesLeaveNothingOnItProved) {
  mirror.clear();
  shelve();
  change(7).state.assign("first loss");
  commit();
  change(8).state.assign("second loss");
  for (int count = 0; count < 2; ++count) commit();
  close();
  for (const char* log : {"log-0", "log-1"}) {
    for (const char* text : {"first loss", "second loss"}) {
      const std::size_t at = file(log).find(text);
      if (at != std::string::npos) flip_bit(log, at / kBlock * kBlock);
    }
  }
  open();
  EXPECT_EQ(found.doubted.size(), kIdle);
  EXPECT_EQ(sessions.size(), 0);
}

TEST_F(Shelf, AStartMendsEachCopyFromTheOther) {
  shelve();
  close();
  spoil(path, card(7));
  spoil(mirror, card(8));
  expect_everything_in_each_copy();
}

TEST_F(Shelf, WhatBothCopiesLoseWhileServingComesFromMemory) {
  limits.scrub_gap = 10ms;
  shelve();
  for (const auto& copy : {path, mirror}) spoil(copy, card(7));
  ASSERT_TRUE(idle_until([&] { return on_disk(card(7)); }));
  expect_everything_in_each_copy();
}

TEST_F(Shelf, AMirrorThatIsMadeAgainGetsThem) {
  limits.tick = 1ms;
  limits.hang_ticks = 1'000'000;
  shelve();
  disk.confine_faults_to(mirror);
  disk.sync_error = EIO;
  commit();
  ASSERT_TRUE(store->lacks_copy());
  spoil(mirror, card(7));
  disk.reset();
  ASSERT_TRUE(idle_until([&] { return !store->lacks_copy(); }));
  expect_everything_in(mirror);
}

}  // namespace
}  // namespace holdfast::store
