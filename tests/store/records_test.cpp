#include <random>
#include <set>

#include "fixture.hpp"

namespace holdfast::store {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::StartsWith;

class Records : public StoreTest {
 protected:
  Records() { open(); }
  void append(std::initializer_list<std::string_view> texts) {
    for (const std::string_view text : texts) store->records().append(7, text);
  }
  [[nodiscard]] std::string records_file() const {
    const auto names = files();
    return *std::ranges::find_if(names, [](auto& name) { return name.starts_with("records-"); });
  }
};

TEST_F(Records, ReachTheReaderOnlyOnceDurable) {
  append({"a", ""});
  store->commit(now);
  EXPECT_THAT(read_records(), IsEmpty());
  finish();
  EXPECT_EQ(store->records().peek().front().session, 7);
  EXPECT_THAT(read_records(), ElementsAre("0:a", "1:"));
}

TEST_F(Records, TheCursorIsDurableWithTheNextBatch) {
  append({"a", "b", "c"});
  commit();
  read_records(1);
  commit();
  read_records(1);
  open();
  append({"d"});
  commit();
  EXPECT_THAT(read_records(), ElementsAre("1:b", "2:c", "3:d"));
}

TEST_F(Records, OutliveTheirLogInAFileThatGoesWhenTheyDo) {
  append({"a", "b"});
  settle();
  append({"c"});
  settle();
  ASSERT_THAT(files(), Contains(StartsWith("records-")));
  open();
  EXPECT_THAT(read_records(), ElementsAre("0:a", "1:b", "2:c"));
  settle();
  EXPECT_TRUE(eventually([&] {
    return files() == std::vector<std::string>{"identity", "lease", "log-0", "log-1", "pieces"};
  }));
  EXPECT_EQ(store->records().backlog_bytes(), 0);
}

TEST_F(Records, ACrashBetweenAFileAndItsBatchDamagesNone) {
  for (const std::string_view text : {"a", "b", "c"}) {
    append({text});
    commit();
  }
  now += limits.log_age;
  commit();  // The checkpoint starts, and waits for the reader.
  const std::string log = file("log-1");
  read_records(2);
  now += limits.checkpoint_time;
  commit();
  ASSERT_THAT(files(), Contains(StartsWith("records-")));
  close_before_sync();
  set_file("log-1", log);
  open();
  EXPECT_THAT(read_records(1), ElementsAre("0:a"));
  settle();
  open();
  EXPECT_THAT(read_records(), ElementsAre("1:b", "2:c"));
}

TEST_F(Records, ALostFileIsReportedRecordByRecord) {
  append({"a", "b"});
  settle();
  append({"c"});
  commit();
  close();
  std::filesystem::remove(path / records_file());
  open();
  EXPECT_THAT(read_records(), ElementsAre("0 damaged", "1 damaged", "2:c"));
}

TEST_F(Records, DamageInAFileCostsOneRecord) {
  append({"before", "victim", "after"});
  settle();
  flip_bit(records_file(), file(records_file()).find("victim"));
  EXPECT_THAT(read_records(), ElementsAre("0:before", "1 damaged", "2:after"));
}

TEST_F(Records, KeepTheirNamesAndNeverShareOneWhateverIsRestored) {
  std::map<std::pair<std::uint64_t, std::uint64_t>, std::string> named;
  std::vector<Files> copies;
  std::mt19937 random(4);
  for (int round = 0; round < 100; ++round, now += limits.log_age / 2) {
    append({std::to_string(round)});
    commit();
    for (const Record& record : store->records().peek()) {
      const auto known = named.emplace(std::pair(record.store_id, record.number), record.bytes);
      ASSERT_EQ(known.first->second, record.bytes);
    }
    read_records(random() % 4);
    if (round % 3 != 0) continue;
    close();
    copies.push_back(all_files());
    restore(copies[random() % copies.size()]);
    open();
  }
  std::set<std::string> distinct;
  for (const auto& [name, bytes] : named) distinct.insert(bytes);
  EXPECT_EQ(distinct.size(), named.size());
  EXPECT_GT(named.size(), 30);
}

TEST_F(Records, OfAStaleStoresLastBatchAreMarkedForGoodIfTheirSessionIsRefused) {
  append({"confirmed"});
  commit();
  commit();
  append({"refused"});
  store->records().append(8, "admitted");
  commit();
  open();
  EXPECT_EQ(store->records().doubt_unconfirmed([](std::uint64_t id) { return id == 7; }), 1);
  commit();
  open();
  EXPECT_EQ(store->records().peek()[1].bytes, "refused");
  EXPECT_THAT(read_records(), ElementsAre("0:confirmed", "1 damaged", "2:admitted"));
}

TEST_F(Records, OfAStaleStoreThatWasIdleAreAllSound) {
  append({"confirmed"});
  commit();
  commit();
  open();
  EXPECT_EQ(store->records().doubt_unconfirmed([](std::uint64_t) { return true; }), 0);
}

TEST_F(Records, ThatWereRolledBackLeaveNoGap) {
  append({"a"});
  const RecordQueue::Mark mark = store->records().mark();
  append({"undone", "too"});
  store->records().roll_back(mark);
  append({"b"});
  commit();
  open();
  EXPECT_THAT(read_records(), ElementsAre("0:a", "1:b"));
}

TEST_F(Records, AnUnevenReaderAndCrashesLoseNone) {
  std::mt19937 random(2);
  std::uint64_t read_so_far = 0;
  const auto expect_next = [&](std::size_t limit) {
    std::uint64_t number = store->records().released();
    ASSERT_LE(number, read_so_far);
    for (const std::string& text : read_records(limit)) {
      ASSERT_EQ(text, std::to_string(number) + ":" + std::to_string(number * 7));
      read_so_far = std::max(read_so_far, ++number);
    }
  };
  for (int round = 0; round < 1000; ++round) {
    for (std::size_t count = random() % 20; count > 0; --count) {
      append({std::to_string(store->records().end() * 7)});
    }
    now += std::chrono::milliseconds(random() % 1500);
    store->commit(now);
    if (round % 100 > 50) expect_next(random() % 45);
    finish();
    if (random() % 20 == 0) open();
  }
  expect_next(SIZE_MAX);
  EXPECT_EQ(read_so_far, store->records().end());
}

TEST_F(Records, JoinABacklogInSmallFilesButForThoseOfTheLastTwoBatches) {
  open();
  store->records().append(1, "waits");
  commit();
  checkpoint();
  for (int i = 0; i < 6; ++i) {
    store->records().append(1, std::string(1 << 20, 'r'));
    commit();
  }
  EXPECT_THAT(files(), testing::Contains(testing::StartsWith("records-")).Times(4));
  open();
  EXPECT_THAT(read_records(),
              testing::AllOf(testing::SizeIs(7),
                             testing::Each(testing::Not(testing::EndsWith("damaged")))));
}

}  // namespace
}  // namespace holdfast::store
