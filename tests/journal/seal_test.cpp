// When an opening finds its store sealed. tests/model/seal.pml has the races.
#include <functional>

#include "fixture.hpp"

namespace holdfast::host {
namespace {

// A host with a daemon, and an operator who accepts any loss.
class MarkedRegistry final : public Registry {
 public:
  [[nodiscard]] Boot boot() const override { return {.id = 1}; }
  [[nodiscard]] std::uint64_t time_of_day_us() const override { return now_us += 1000; }
  [[nodiscard]] recovery::Admission admission() const override {
    return {{.records_file = records_file,
             .mark = marks[Mark::change],
             .sequence = marks[Mark::application]},
            false};
  }
  Admitted admit(const store::Recovered& found) override { return {admission(), copy_of(found)}; }
  void store_is_open(store::Store& /*store*/, const store::Recovered& /*found*/) override {
    if (after_admission) std::exchange(after_admission, nullptr)();
  }
  [[nodiscard]] std::uint64_t mark(Mark kind) override { return marks[kind]; }
  void set_mark(Mark kind, std::uint64_t value) override { marks[kind] = value; }
  [[nodiscard]] bool swap_mark(Mark kind, std::uint64_t from, std::uint64_t to) override {
    if (marks[kind] != from) return false;
    marks[kind] = to;
    return true;
  }
  void check_fence(bool in_doubt) override {
    if (in_doubt && is_fenced) throw store::Fenced();
  }
  void batch_is_durable(std::uint64_t /*position*/) override {}
  [[nodiscard]] bool has_ticket(const store::SavedSession& /*session*/) const override {
    return true;
  }
  void reset(const store::SavedSession& /*session*/) override {}
  std::size_t reset_missing(const std::function<bool(std::uint64_t)>& /*is_stored*/) override {
    return 0;
  }

  mutable std::map<Mark, std::uint64_t> marks;
  mutable std::uint64_t now_us = std::uint64_t{1} << 50;
  std::uint64_t records_file = 7;
  bool is_fenced = false;
  std::function<void()> after_admission;
};

class SealTest : public JournalTest {
 protected:
  SealTest() {
    EXPECT_FALSE(opens_sealed());
    serve();
  }

  bool opens_sealed() {
    close();
    lease = store::Lease::try_acquire(path);
    journal.emplace(Journal::Setup{.lease = *lease}, host, loaded);
    return loaded.sealed;
  }

  void serve() {
    journal->note_all_judged();
    change(1);
    commit();
  }

  MarkedRegistry host;
};

TEST_F(SealTest, ItPassesFromOpeningToOpeningWithNoVerdict) {
  ASSERT_TRUE(opens_sealed());
  commit();
  EXPECT_TRUE(opens_sealed());
}

TEST_F(SealTest, ABatchThatWasNotMarkedKeepsIt) {
  const auto marks = host.marks;
  serve();
  host.marks = marks;
  EXPECT_TRUE(opens_sealed());
}

TEST_F(SealTest, AnOpeningThatSavedNothingBreaksItUntilAllAreJudged) {
  ASSERT_TRUE(opens_sealed());
  ASSERT_FALSE(opens_sealed());
  commit();
  ASSERT_FALSE(opens_sealed());
  serve();
  EXPECT_TRUE(opens_sealed());
}

TEST_F(SealTest, ARebootBreaksIt) {
  ++host.records_file;
  EXPECT_FALSE(opens_sealed());
}

TEST_F(SealTest, ALostBatchBreaksIt) {
  ++host.marks[Mark::change];
  EXPECT_FALSE(opens_sealed());
}

TEST_F(SealTest, SoDoesOneThatIsMarkedAfterTheAdmission) {
  host.after_admission = [this] { ++host.marks[Mark::change]; };
  EXPECT_FALSE(opens_sealed());
}

TEST_F(SealTest, SoDoesAMarkThatAnEarlierOpeningHasSetBack) {
  const std::uint64_t earlier = host.marks[Mark::change];
  ASSERT_TRUE(opens_sealed());
  serve();
  host.marks[Mark::change] = earlier;
  EXPECT_FALSE(opens_sealed());
}

TEST_F(SealTest, AnOwnerWhoseSealIsTakenConfirmsNothing) {
  host.is_fenced = true;
  host.marks[Mark::opening] = 1;
  EXPECT_THROW(serve(), store::Fenced);
}

TEST_F(SealTest, AnOwnerWhoseSealIsEvictedGoesOn) {
  ASSERT_TRUE(opens_sealed());
  host.marks[Mark::opening] = 0;
  serve();
  EXPECT_FALSE(opens_sealed());
}

TEST_F(SealTest, AFencedProcessDoesNotOpen) {
  host.is_fenced = true;
  EXPECT_THROW(opens_sealed(), store::Fenced);
}

}  // namespace
}  // namespace holdfast::host
