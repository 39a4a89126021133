#include <random>

#include "fixture.hpp"
#include "ports/undelivered.hpp"
#include "store/settlements.hpp"

namespace holdfast::host {
namespace {

using ports::kNever;
using ports::Time;

class StoredRows : public JournalTest {
 protected:
  using Table = std::vector<std::pair<std::string, std::pair<std::string, Time>>>;

  void fill(int count) {
    for (int i = 0; i < count; ++i) rows->put(fmt::format("filler/{}", i), fmt::format("<{}>", i));
  }

  [[nodiscard]] Table table() const {
    Table all;
    for (const auto* row : rows->list(""))
      all.emplace_back(row->key, std::pair(row->value, row->due));
    return all;
  }

  [[nodiscard]] std::uint32_t format() const {
    return store::load<store::Identity>(read_file(AT_FDCWD, path / "identity")).format;
  }
};

// The table grows well into pages, and shrinks again. Keys share long beginnings, and end in zeros.
TEST_F(StoredRows, AgreeWithAMapThroughRandomChangesAndRestarts) {
  std::mt19937 dice(1);
  std::map<std::string, std::pair<std::string, Time>> model;
  open();
  for (int round = 0; round < 12; ++round) {
    for (int i = 0; i < 10'000; ++i) {
      std::string key(dice() % 3 * 7, 'k');
      key += std::to_string(dice() % 2000);
      key.append(dice() % 2, '\0');
      ASSERT_EQ(rows->find(key) != nullptr, model.contains(key));
      if (dice() % 10 < (round < 6 ? 8U : 1U)) {
        const std::string value =
            std::to_string(i).append(dice() % (i % 500 == 0 ? 20'000 : 300), 'v');
        const Time due = dice() % 2 == 0 ? kNever : Time(1ms * i);
        rows->put(key, value, due);
        model[key] = {value, due};
      } else {
        rows->erase(key);
        model.erase(key);
      }
      if (i % 2500 == 2499) commit();
    }
    ASSERT_TRUE(table() == Table(model.begin(), model.end())) << round;
    if (round % 2 == 0) {
      ASSERT_FALSE(stays_on_disk("nothing like this"));
    }
    open();
    ASSERT_TRUE(table() == Table(model.begin(), model.end())) << round;
  }
}

TEST_F(StoredRows, MayBePutFromTheirOwnBytes) {
  open();
  fill(5000);
  for (int i = 0; i < 100; ++i) {
    const auto* const row = rows->find("filler/4999");
    rows->put(row->key, row->value);
  }
  EXPECT_EQ(rows->find("filler/4999")->value, "<4999>");
  EXPECT_EQ(rows->size(), 5000);
}

TEST_F(StoredRows, LeaveTheDiskWhileTheirNeighboursInAPageStay) {
  open();
  fill(5000);
  commit();
  rows->erase("filler/4990");
  commit();
  EXPECT_FALSE(stays_on_disk("<4990>"));
  EXPECT_FALSE(stays_on_disk("filler/4990"));
  EXPECT_TRUE(stays_on_disk("<4991>"));
}

TEST_F(StoredRows, RaiseTheFormatOnlyWhileThereArePages) {
  open();
  fill(4096);
  commit();
  EXPECT_EQ(format(), 2);
  rows->put("one more", "");
  commit();
  EXPECT_EQ(format(), 3);
  open();
  EXPECT_EQ(format(), 3);
  rows->erase("one more");
  commit();
  open();
  EXPECT_EQ(format(), 2);
}

TEST_F(StoredRows, FollowTheTimeOfDayOnlyAfterAReboot) {
  open();
  rows->put("single", "", Time(60s));
  fill(5000);
  rows->put("in a page", "", Time(50s));
  rows->deadline_has_moved(rows->find("in a page")->id, Time(60s));
  commit();
  registry.clocks.began_ms += 45'000;
  open();
  for (const char* key : {"single", "in a page"}) EXPECT_EQ(rows->find(key)->due, Time(60s));
  ++registry.clocks.id;
  open();
  for (const char* key : {"single", "in a page"}) EXPECT_EQ(rows->find(key)->due, Time(15s));
}

TEST_F(StoredRows, FallDueInOrderHoweverManyWereLoaded) {
  constexpr int kCount = 40'000;
  open();
  for (int i = 0; i < kCount; ++i) rows->put(std::to_string(i), "", Time(1h + 1ms * i));
  commit();
  open();
  deadlines->start_clock({});
  for (int i = 1; i < kCount; i += 2) rows->erase(std::to_string(i));
  for (int i = 0; i < kCount; i += 2) {
    rows->settle();
    const auto id = deadlines->take_passed(Time(2h));
    ASSERT_TRUE(id) << i;
    ASSERT_EQ(rows->find(*id)->key, std::to_string(i));
  }
  EXPECT_TRUE(deadlines->empty());
}

TEST_F(StoredRows, StayStaleAndKeepTheirIds) {
  open();
  fill(5000);
  commit();
  const std::uint64_t id = rows->find("filler/4999")->id;
  rows->mark_stale();
  rows->put("fresh", "");
  commit();
  open();
  EXPECT_EQ(std::ranges::count_if(rows->list(""), &ports::StoredRow::stale), 5000);
  EXPECT_FALSE(rows->find("fresh")->stale);
  EXPECT_EQ(rows->find("filler/4999")->id, id);
}

TEST_F(StoredRows, KeepTheirKindOfClockAloneAndInPages) {
  open();
  rows->put("alone", "", Time(1h), {}, true);
  fill(5000);
  rows->put("paged", "", Time(1h), {}, true);
  rows->put("runs", "", Time(1h));
  commit();
  for (const Time due : {Time(2h), Time(3h)}) {
    open();
    rows->note_outage(1h);
    commit();
    EXPECT_EQ(rows->find("alone")->due, due);
    EXPECT_EQ(rows->find("paged")->due, due);
    EXPECT_EQ(rows->find("runs")->due, Time(1h));
  }
}

TEST_F(StoredRows, OfADamagedPageAreReportedAndNoOthersAreLost) {
  open();
  fill(5000);
  commit();
  commit();
  close();
  const std::size_t place = read_file(AT_FDCWD, path / "log-0").find("<4500>");
  write_at(open_file(AT_FDCWD, path / "log-0", O_WRONLY).get(), "?", place);
  open();
  EXPECT_THAT(log, testing::HasSubstr("up to 4 rows of the table are lost"));
  EXPECT_EQ(rows->list("filler/").size(), 4996);
  EXPECT_EQ(rows->undelivered(), 1);
}

TEST_F(StoredRows, AreSettledOnlyIfTheyAreUndeliveredAndAlsoAfterACrash) {
  open();
  rows->put("payment", "");
  rows->put(ports::undelivered_key(1, 1), "first");
  rows->put(ports::undelivered_key(1, 2), "second");
  rows->settle();
  commit();
  store::request_settlement(path, rows->find("payment")->id);
  store::request_settlement(path, rows->find(ports::undelivered_key(1, 1))->id);
  rows->settle();
  EXPECT_EQ(rows->undelivered(), 1);
  open();
  EXPECT_EQ(rows->undelivered(), 2);
  rows->settle();
  commit();
  open();
  EXPECT_THAT(table(), testing::ElementsAre(testing::Key(ports::undelivered_key(1, 2)),
                                            testing::Key("payment")));
  EXPECT_THAT(store::requested_settlements(lease->directory()), testing::IsEmpty());
}

}  // namespace
}  // namespace holdfast::host
