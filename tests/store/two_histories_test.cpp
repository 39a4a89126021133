// A copy that returns after a long absence is of the chosen copy's history, or of an abandoned one.
#include "mirror_fixture.hpp"

namespace holdfast::store {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class Return : public EitherCopy {
 protected:
  void file_record(const std::string& text) {
    pay(text);
    checkpoint();
  }

  // Afterwards the logs have no batch in common with any earlier copy.
  void move_on() {
    for (int i = 0; i < 3; ++i) file_record("later");
    close();
    erase_dead_data(path, gate, keys, mirror);
  }

  // The harmed copy gets an abandoned history, which has the higher sequence number.
  void fork(std::size_t record_size = 10) {
    fill();
    checkpoint();
    close();
    const Files common = all_files(path);
    const auto common_records = records;
    open();
    for (int i = 0; i < 4; ++i) file_record(std::string(record_size, 'a'));
    for (int i = 0; i < 20; ++i) pay("abandoned");
    abandoned = store->opening();
    close();
    const Files other = all_files(path);
    restore(common, path);
    restore(common, mirror);
    records = common_records;
    open();
    for (int i = 0; i < 4; ++i) file_record(std::string(record_size, 't'));
    restore(other, harmed());
    // As in a server, damage hides which opening a copy is from.
    gate.assess = [this](const Recovered& copy) {
      if (!copy.last || copy.is_damaged()) return Standing();
      return copy.last->header.opening == abandoned ? Standing{1000, has_marks} : Standing{2000};
    };
  }

  std::vector<std::array<Files, 2>> moments_of_an_opening() {
    std::vector<std::array<Files, 2>> moments;
    disk.before_each_change([&] { moments.push_back({all_files(harmed()), all_files(spared())}); });
    open();
    disk.reset();
    return moments;
  }

  std::uint64_t abandoned = 0;
  bool has_marks = true;
};
INSTANTIATE_TEST_SUITE_P(OfACopy, Return, testing::Bool());

TEST_P(Return, ARepairOfAnAbandonedHistoryMayBeKilledAtAnyStep) {
  fork();
  const auto moments = moments_of_an_opening();
  ASSERT_GT(moments.size(), 8);
  for (const auto& [target, source] : moments) {
    restore(target, harmed());
    restore(source, spared());
    expect_everything_in_each_copy();
  }
}

TEST_P(Return, RecordsThatAreDamagedWhileTheStoreServesAreMendedInTime) {
  limits.scrub_gap = std::chrono::milliseconds(10);
  fill();
  const std::string name = records_name({.end = 2});
  const std::string whole = read_file(AT_FDCWD, spared() / name);
  ASSERT_FALSE(whole.empty());
  for (const auto& copy : {harmed(), spared()}) {
    write_at(open_file(AT_FDCWD, copy / name, O_WRONLY).get(), "#", whole.find("first-in-a-file"));
    ASSERT_TRUE(eventually([&] { return read_file(AT_FDCWD, copy / name) == whole; }));
  }
  expect_everything();
}

TEST_P(Return, AHalfMadeCopyNeverServesAlone) {
  fill();
  restore({}, harmed());
  int refusals = 0;
  for (const auto& [target, source] : moments_of_an_opening()) {
    if (!target.contains("identity")) continue;
    restore(target, harmed());
    remove_all(spared());
    try {
      expect_everything();
    } catch (const Unusable& error) {
      EXPECT_THAT(error.what(), HasSubstr("half-made"));
      ++refusals;
    }
  }
  EXPECT_GT(refusals, 4);
}

TEST_P(Return, WithoutMarksALongerHistoryDoesNotOverwriteALaterOne) {
  fork();
  has_marks = false;
  const auto before = data();
  EXPECT_THAT([&] { open(); }, ThrowsMessage<Unusable>(HasSubstr("without the other")));
  EXPECT_TRUE(data() == before);
}

TEST_P(Return, AnAbandonedHistoryGivesOnlyTheRecordsFromBeforeTheFork) {
  fork();
  spoil(spared(), "first-in-a-file");
  spoil(spared(), "tttttttttt");
  open();
  const std::vector<std::string> read = read_records();
  EXPECT_EQ(read.at(0), records[0]);
  EXPECT_EQ(read.at(4), "4 damaged");
  EXPECT_THAT(read, testing::Each(testing::Not(HasSubstr("aaa"))));
}

TEST_P(Return, ACopyThatIsFarBehindStillGivesItsRecords) {
  fill();
  const Files behind = all_files(harmed());
  move_on();
  const Files current = all_files(spared());
  for (const std::string loss : {"first-in-a-file", "second-in-a-file", ""}) {
    SCOPED_TRACE(loss);
    restore(behind, harmed());
    restore(current, spared());
    if (loss.empty()) {
      ASSERT_TRUE(remove(spared() / records_name({.end = 2})));
    } else {
      spoil(spared(), loss);
    }
    expect_everything();
  }
}

TEST_P(Return, ReleasedRecordsDoNotComeBackFromACopyThatIsFarBehind) {
  fill();
  file_record("still waiting");
  const Files behind = all_files(harmed());
  read_records(2);
  move_on();
  restore(behind, harmed());
  for (const auto& [target, source] : moments_of_an_opening()) {
    ASSERT_FALSE(source.contains(records_name({.end = 2})));
  }
}

TEST_P(Return, ARepairNeverNeedsRoomForTwoBacklogs) {
  constexpr std::size_t kRecord = 100'000;
  fork(kRecord);
  for (const auto& [target, source] : moments_of_an_opening()) {
    std::size_t size = 0;
    for (const auto& [name, bytes] : target) {
      if (parse_records_name(name) || parse_spent_name(name)) size += bytes.size();
    }
    ASSERT_LT(size, 5 * kRecord);
  }
}

using Copying = MirrorTest;

TEST_F(Copying, AnInnerMirrorGivesItsRecordsBeforeItIsErased) {
  for (const std::filesystem::path& next : {root / "twin", std::filesystem::path()}) {
    restore({});
    records.clear();
    mirror = path / kInnerMirror;
    fill();
    close();
    spoil(path, "first-in-a-file");
    mirror = next;
    expect_everything();
    EXPECT_FALSE(exists(path / kInnerMirror));
  }
}

TEST_F(Copying, AnInnerMirrorStaysUntilTheNewOneHasBeenMade) {
  const std::filesystem::path elsewhere = std::exchange(mirror, path / kInnerMirror);
  fill();
  close();
  mirror = elsewhere;
  disk.confine_faults_to(mirror);
  disk.sync_error = EIO;
  open();
  EXPECT_TRUE(store->lacks_copy());
  EXPECT_TRUE(on_disk("first-in-a-file", path / kInnerMirror));
}

TEST_F(Copying, AFailureWhileTheStoreIsIdleIsNoticed) {
  limits.log_erasure = std::chrono::hours(1);
  fill();
  settle();
  disk.confine_faults_to(mirror);
  disk.sync_error = EIO;
  read_records();  // Their files are erased without a batch.
  while (!store->lacks_copy()) {
    await_event();
    store->notice_failure();
  }
  EXPECT_THAT(store->take_notices(), testing::ElementsAre(HasSubstr("has failed")));
}

TEST_F(Copying, AStoreWithNoRoomToReplaceItsLinksStillOpens) {
  mirror.clear();
  fill();
  close();
  create_hard_link(path / "pieces", root / "backup");
  disk.limit(path, 1);
  expect_everything();
}

TEST_F(Copying, FilesThatAreLinkedToTheirTwinsBecomeCopiesAgain) {
  fill();
  close();
  for (const std::string& name : files()) {
    if (!is_data_file(name)) continue;
    remove(mirror / name);
    create_hard_link(path / name, mirror / name);
  }
  open();
  close();
  for (const char* text : {"in-a-piece", "first-in-a-file", "first-in-a-log"}) spoil(path, text);
  expect_everything();
}

}  // namespace
}  // namespace holdfast::store
