#include "fixture.hpp"

namespace holdfast::store {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::UnorderedElementsAre;

// log-0 has one block a batch. Block 0 opens sessions 1 to 4, block 1 changes 1 and 2, block 2
// changes 3, and block 3 changes 1. Blocks 1 to 3 add one record each.
class Damage : public StoreTest {
 protected:
  Damage() {
    open();
    for (std::uint64_t id = 1; id <= 4; ++id) change(id).input.append("opening");
    commit();
    change(1).output.append("for one");
    change(2).output.append("for two");
    commit_with("first");
    change(3).input.append("from three");
    commit_with("second");
    before_last = contents();
    change(1).input.append("last words");
    commit_with("third");
    whole = contents();
  }

  void commit_with(std::string_view record) {
    store->records().append(1, record);
    commit();
  }

  void seal_and_close() {
    commit();
    close();
  }

  void zero_blocks(std::size_t first, std::size_t count) {
    set_file("log-0", file("log-0").replace(first * kBlock, count * kBlock, count * kBlock, '\0'));
  }

  [[nodiscard]] std::vector<std::uint64_t> doubted() const {
    std::vector<std::uint64_t> ids;
    ids.reserve(found.doubted.size());
    for (const SavedSession& session : found.doubted) ids.push_back(session.id);
    return ids;
  }

  void expect_survivors_right() const {
    for (const auto& [id, text] : contents()) EXPECT_EQ(text, whole.at(id));
  }

  Contents before_last;
  Contents whole;
};

TEST_F(Damage, ATailCutShortIsDroppedWhole) {
  const std::string log = file("log-0");
  for (const std::size_t kept : {0, 1, 127, 128, 207, 230, 4095}) {
    close_before_sync();
    set_file("log-0", log.substr(0, (3 * kBlock) + kept));
    open();
    EXPECT_EQ(contents(), before_last) << kept;
    EXPECT_THAT(doubted(), IsEmpty());
    EXPECT_THAT(read_records(), ElementsAre("0:first", "1:second"));
  }
}

TEST_F(Damage, ATornTailTakesItsRecordsAndSessionsTogether) {
  close_before_sync();
  flip_bit("log-0", file("log-0").find("third"));
  open();
  EXPECT_EQ(contents(), before_last);
  EXPECT_THAT(read_records(), ElementsAre("0:first", "1:second"));
}

TEST_F(Damage, ATornBatchDoesNotComeBackWhenItsNumberIsReused) {
  close_before_sync();
  flip_bit("log-0", file("log-0").find("last words"));
  limits.log_age = {};
  const Files torn = all_files();
  open();
  commit();  // A store that has been opened retires its other log first.
  EXPECT_THAT(file("log-0"), testing::Not(testing::HasSubstr("ast words")));
  ASSERT_THAT(torn.at("log-0"), testing::HasSubstr("ast words"));
  now += limits.log_age;
  change(2).input.append("instead");
  commit();
  ASSERT_THAT(file("log-1"), testing::HasSubstr("instead"));
  const Contents expected = contents();
  open();
  EXPECT_EQ(contents(), expected);
}

TEST_F(Damage, ATornBatchDoesNotComeBackWhenItsNumberIsReusedInTheOtherLog) {
  checkpoint();
  change(1).input.append("earlier words");
  commit();
  now += limits.log_age;
  change(1).input.append("more");
  commit();  // It begins a checkpoint in the first log.
  close_before_sync();
  flip_bit("log-0", file("log-0").find("earlier words"));
  open();
  change(2).input.append("instead");
  commit();
  ASSERT_THAT(file("log-1"), testing::HasSubstr("instead"));
  const Contents expected = contents();
  open();
  EXPECT_EQ(contents(), expected);
}

TEST_F(Damage, TheLastBatchKeepsItsRecordsIfItIsKnownToHaveBeenSynced) {
  close();
  flip_bit("log-0", file("log-0").find("last words"));
  open();
  EXPECT_THAT(doubted(), ElementsAre(1));
  expect_survivors_right();
  commit();
  open();
  EXPECT_EQ(sessions.size(), 3);
  expect_survivors_right();
  EXPECT_THAT(read_records(), ElementsAre("0:first", "1:second", "2:third"));
}

TEST_F(Damage, RecordsThatWentWithTheEndOfTheLogAreReported) {
  close();
  set_file("log-0", file("log-0").substr(0, 2 * kBlock));
  open();
  EXPECT_EQ(found.lost_batches, 2);
  commit_with("fourth");
  open();
  EXPECT_THAT(read_records(), ElementsAre("0:first", "1 damaged", "2 damaged", "3:fourth"));
}

TEST_F(Damage, RecordsThatWentWithBothLogsAreReported) {
  read_records(1);
  seal_and_close();
  for (const char* log : {"log-0", "log-1"}) std::filesystem::remove(path / log);
  open();
  EXPECT_THAT(read_records(), ElementsAre("1 damaged", "2 damaged"));
}

TEST_F(Damage, LogsOfTwoHistoriesAreNotJoined) {
  const Files before = all_files();
  change(1).state.assign("one history");
  commit();
  const std::string first = file("log-0");
  restore(before);
  open();
  change(1).state.assign("ANOTHER ONE");
  commit();
  change(1).state.assign("ANOTHER ONe");
  commit();
  seal_and_close();
  set_file("log-0", file("log-0").replace(0, first.size(), first));
  open();
  EXPECT_THAT(doubted(), UnorderedElementsAre(1, 2, 3, 4));
}

TEST_F(Damage, ABadPieceCostsOnlyItsSession) {
  for (const std::uint64_t id : {1, 2}) change(id).state.assign(std::string(1000, '0' + id));
  checkpoint();
  checkpoint();
  whole = contents();
  close();
  flip_bit("pieces", file("pieces").find("222"));
  open();
  EXPECT_THAT(doubted(), ElementsAre(2));
  EXPECT_EQ(sessions.size(), 3);
  expect_survivors_right();
}

TEST_F(Damage, ABlockThatCannotBeReadCostsWhatAFlippedBitDoes) {
  seal_and_close();
  disk.unreadable = Range{kBlock, 2 * kBlock};
  open();
  EXPECT_THAT(doubted(), UnorderedElementsAre(1, 2));
  expect_survivors_right();
  EXPECT_THAT(read_records(), ElementsAre("0 damaged", "1:second", "2:third"));
}

TEST_F(Damage, ADiskThatCannotBeReadAtAllIsAnErrorAndCostsNothing) {
  change(4).input.append(std::string(100'000, 'x'));
  whole = contents();
  seal_and_close();
  disk.unreadable = Range{0, UINT64_MAX};
  EXPECT_THROW(open(), std::system_error);
  disk.reset();
  open();
  EXPECT_EQ(contents(), whole);
}

TEST_F(Damage, ABadPayloadCostsOnlyItsSession) {
  seal_and_close();
  flip_bit("log-0", file("log-0").find("for two"));
  open();
  EXPECT_THAT(doubted(), ElementsAre(2));
  EXPECT_EQ(sessions.size(), 3);
  expect_survivors_right();
}

TEST_F(Damage, TheLastRealBatchOfAnIdleStoreIsNotMistakenForATornOne) {
  now = store->due();
  commit();
  close_before_sync();
  flip_bit("log-0", file("log-0").find("last words"));
  open();
  EXPECT_THAT(doubted(), ElementsAre(1));
}

TEST_F(Damage, ALostBatchCostsOnlyItsSessionsAndItsRecordsAreReported) {
  seal_and_close();
  zero_blocks(1, 1);
  open();
  EXPECT_THAT(doubted(), UnorderedElementsAre(1, 2));
  expect_survivors_right();
  EXPECT_THAT(read_records(), ElementsAre("0 damaged", "1:second", "2:third"));
}

TEST_F(Damage, TwoLostBatchesLeaveNothingProved) {
  seal_and_close();
  zero_blocks(1, 2);
  open();
  EXPECT_THAT(doubted(), UnorderedElementsAre(1, 2, 3, 4));
}

TEST_F(Damage, ALaterImageClearsTheDoubt) {
  for (std::uint64_t id = 10; id < 2000; ++id) change(id);
  commit();
  now += limits.log_age;
  change(2);
  commit();  // The checkpoint has begun, and needs more batches.
  close();
  flip_bit("log-0", file("log-0").find("for two"));
  open();
  EXPECT_EQ(found.damaged_entries, 1);
  EXPECT_EQ(contents().at(2), whole.at(2));
}

TEST_F(Damage, ADoubtedSessionStaysGoneAndTheStoreGoesOn) {
  seal_and_close();
  flip_bit("log-0", file("log-0").find("for two"));
  open();
  change(5).input.append("new");
  commit();
  const Contents expected = contents();
  open();
  EXPECT_THAT(doubted(), IsEmpty());
  EXPECT_EQ(contents(), expected);
}

TEST_F(Damage, NoFlippedBitGivesAWrongSession) {
  const std::uint64_t id = store->id();
  seal_and_close();
  Cipher cipher = cipher_for(keys, id);
  std::string log = file("log-0");
  for (std::size_t offset = 0; offset < log.size(); ++offset) {
    log[offset] ^= static_cast<char>(1 << (offset % 8));
    sessions.clear();
    for (SavedSession& session : recover({id, {log, ""}}, cipher).sessions) {
      sessions[session.id] = session;
    }
    log[offset] ^= static_cast<char>(1 << (offset % 8));
    SCOPED_TRACE(offset);
    expect_survivors_right();
    // A header takes its batch with it. Anything else costs one session at most.
    EXPECT_GE(sessions.size(), offset % kBlock < sizeof(BatchHeader) ? 0 : 3);
  }
}

TEST_F(Damage, ABadRecordIsReportedAndItsNeighboursAreKept) {
  for (const char* text : {"before", "victim", "after"}) store->records().append(1, text);
  commit();
  seal_and_close();
  flip_bit("log-0",
           file("log-0").find("victim") - sizeof(RecordHeader) + offsetof(RecordHeader, length));
  open();
  read_records(3);
  EXPECT_THAT(read_records(), ElementsAre("3:before", "4 damaged", "5:after"));
  EXPECT_EQ(contents(), whole);
}

TEST_F(Damage, AnotherStoresBatchInAPayloadIsNotBelieved) {
  BatchHeader forged{.store_id = store->id() + 1,
                     .sequence = 99,
                     .log_first = 99,
                     .replay_from = 99,
                     .records_offset = 128};
  forged.checksum = checksum_of(forged);
  seal_and_close();
  set_file("log-1", std::string(bytes_of(forged)).append(kBlock - sizeof forged, '\0'));
  open();
  EXPECT_EQ(contents(), whole);
}

TEST_F(Damage, TheIdentityIsRebuiltFromALog) {
  const std::string identity = file("identity");
  for (std::size_t offset = 0; offset < identity.size(); offset += 4) {
    close();
    flip_bit("identity", offset);
    open();
    EXPECT_EQ(contents(), whole);
    EXPECT_EQ(file("identity"), identity);
  }
}

TEST_F(Damage, AStoreThatCannotBeIdentifiedIsLeftAlone) {
  close();
  std::filesystem::remove(path / "identity");
  flip_bit("log-0", 0);
  const std::string log = file("log-0");
  EXPECT_THROW(open(), Unusable);
  EXPECT_EQ(file("log-0"), log);
}

TEST_F(Damage, AnotherVersionIsRefused) {
  Identity identity{.format = kLatestFormat + 1, .store_id = store->id()};
  identity.checksum = checksum(bytes_of(identity.store_id), checksum(bytes_of(identity.format)));
  close();
  set_file("identity", bytes_of(identity));
  EXPECT_THAT([&] { open(); }, testing::ThrowsMessage<Unusable>(testing::HasSubstr("version 5")));
}

}  // namespace
}  // namespace holdfast::store
