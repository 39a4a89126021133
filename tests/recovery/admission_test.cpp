#include "recovery/admission.hpp"

#include <gtest/gtest.h>

#include <random>

namespace holdfast::recovery {
namespace {

constexpr std::uint64_t kNoon = 1'800'000'000'000'000;

// A service's marks, and what a server and a file system do to copies of one store.
struct Host {
  [[nodiscard]] Admission admission(bool plain = false) const { return {witness, plain}; }
  [[nodiscard]] Verdict verdict(const Copy& copy) const { return admission().verdict(copy); }

  Copy duplicate(Copy copy) {
    copy.births = {++clock, ++clock};
    return copy;
  }

  // The first batch is durable, and the marks have yet to follow.
  void open(Copy& copy) {
    copy.last = admission().next_opening(copy, clock += 1000, copy.births);
    ++copy.sequence;
  }

  void change(Copy& copy) {
    witness.sequence = ++copy.sequence;
    witness.mark = copy.position();
  }

  void serve(Copy& copy, int changes = 1) {
    witness.forked |= admission().refutes(copy);
    open(copy);
    while (changes-- > 0) change(copy);
  }

  void reboot(const Witness& saved) {
    witness = saved;
    witness.records_file = ++clock;
  }

  Witness witness{.records_file = 1, .places = {7000}};
  std::uint64_t clock = kNoon;
};

struct Admitting : testing::Test {
  Admitting() { host.serve(store); }

  Host host;
  const Witness no_marks = host.witness;
  Copy store = host.duplicate({});
};

TEST_F(Admitting, AStoreThatWasGivenUpIsRefusedAndStale) {
  host.witness.given_up = true;
  EXPECT_EQ(host.verdict(store), Verdict::given_up);
  EXPECT_TRUE(host.admission().is_stale(store));
}

TEST_F(Admitting, DamageRefusesOnlyACopyThatHasTheRealLogsInAnotherDirectory) {
  store.last.folders = {1, 2};
  store.folder = 1;
  store.damaged = true;
  EXPECT_EQ(host.verdict(store), Verdict::admitted);
  store.folder = 3;
  EXPECT_EQ(host.verdict(store), Verdict::partial_copy);
  EXPECT_EQ(host.verdict(host.duplicate(store)), Verdict::admitted);
}

TEST_F(Admitting, ANewStoreIsAdmittedAndOneThatHasGoneIsNot) {
  EXPECT_EQ(Host().verdict({}), Verdict::admitted);
  EXPECT_EQ(host.verdict({}), Verdict::old_copy);
}

TEST_F(Admitting, ACopyIsCurrentUntilAnotherChanges) {
  const Copy moved = host.duplicate(store);
  EXPECT_EQ(host.verdict(moved), Verdict::admitted);
  EXPECT_FALSE(host.admission().may_repeat(moved));
  EXPECT_TRUE(host.admission().keeps_numbers(moved));
  host.change(store);
  EXPECT_EQ(host.verdict(moved), Verdict::old_copy);
  EXPECT_FALSE(host.admission().keeps_numbers(moved));
}

TEST_F(Admitting, AnAcceptanceIsFinalEvenIfTheClockHasGoneBack) {
  Copy backup = host.duplicate(store);
  host.serve(store, 100);
  host.clock = 1;
  host.serve(backup);
  EXPECT_EQ(host.verdict(backup), Verdict::admitted);
  EXPECT_EQ(host.verdict(store), Verdict::old_copy);
}

TEST_F(Admitting, AnAcceptanceHoldsFromItsFirstBatchOn) {
  Copy backup = host.duplicate(store);
  host.serve(store, 100);
  host.open(backup);
  EXPECT_EQ(host.verdict(backup), Verdict::admitted);
}

TEST_F(Admitting, AfterARebootOnlyTheFilesThatServedAreAdmitted) {
  for (const Witness& saved : {host.witness, no_marks}) {
    host.reboot(saved);
    EXPECT_EQ(host.verdict(store), Verdict::admitted);
    EXPECT_TRUE(host.admission().may_repeat(store));
    const Copy restored = host.duplicate(store);
    EXPECT_EQ(host.verdict(restored), Verdict::unvouched_copy);
    EXPECT_FALSE(host.admission().refutes(restored));
  }
}

TEST_F(Admitting, ACopyThatReachesTheHighWaterMarkIsRefusedButNotStale) {
  host.reboot(host.witness);
  const Copy moved = host.duplicate(store);
  EXPECT_TRUE(host.admission().is_stale(moved));
  host.witness.high_water = store.position();
  EXPECT_EQ(host.verdict(moved), Verdict::unvouched_copy);
  EXPECT_TRUE(host.admission().is_stale(moved));
}

TEST_F(Admitting, AMirrorThatHasNotBeenCopiedVouchesForItsStore) {
  host.reboot(host.witness);
  store.births[0] = 1;
  EXPECT_EQ(host.verdict(store), Verdict::admitted);
}

TEST_F(Admitting, AFileSystemWithoutBirthTimesCausesNoRefusal) {
  host.reboot(no_marks);
  store.births = {};
  EXPECT_EQ(host.verdict(store), Verdict::admitted);
}

TEST_F(Admitting, OnlyTheBackEndExposesASnapshotOfAllDisks) {
  Copy snapshot = store;
  const Witness saved = host.witness;
  host.change(store);
  host.reboot(saved);
  EXPECT_EQ(host.verdict(snapshot), Verdict::admitted);
  EXPECT_TRUE(host.admission().may_repeat(snapshot));

  host.witness.high_water = store.position();
  EXPECT_EQ(host.verdict(snapshot), Verdict::behind_back_end);
  EXPECT_EQ(host.verdict(store), Verdict::admitted);
  EXPECT_TRUE(host.admission().may_repeat(store));

  host.clock = 1;
  host.open(snapshot);
  EXPECT_EQ(host.verdict(snapshot), Verdict::admitted);
}

TEST_F(Admitting, AServiceMayChangeItsNameOrItsPortButNotBoth) {
  const Witness moved{.records_file = 2, .mark = host.witness.mark, .places = {7001}};
  const Witness renamed{.records_file = 2, .places = {6999, 7000}};
  const Witness other{.records_file = 2, .places = {7001}};
  EXPECT_EQ(Admission(moved, false).verdict(store), Verdict::admitted);
  EXPECT_EQ(Admission(renamed, false).verdict(store), Verdict::admitted);
  EXPECT_EQ(Admission(other, false).verdict(store), Verdict::other_service);
  EXPECT_FALSE(Admission(other, false).is_stale(store));
}

TEST_F(Admitting, TicketsSayWhoseAnEarlierReleasesStoreIs) {
  store.last.place = 0;
  host.reboot(no_marks);
  store.foreign_sessions = 1;
  ASSERT_TRUE(host.admission().needs_sessions(store));
  EXPECT_EQ(host.verdict(store), Verdict::other_service);
  store.own_sessions = 5;
  EXPECT_EQ(host.verdict(store), Verdict::admitted);
}

TEST_F(Admitting, AFirstPlainServerNeedsTheMarksAndNoProtectedSession) {
  EXPECT_EQ(Admission({}, true).verdict(store), Verdict::unwitnessed);
  const Admission plain = host.admission(true);
  EXPECT_EQ(plain.verdict(store), Verdict::admitted);
  store.foreign_sessions = 1;
  EXPECT_EQ(plain.verdict(store), Verdict::protected_sessions);
  EXPECT_EQ(Admission({}, true).verdict(store), Verdict::protected_sessions);
}

TEST_F(Admitting, APlainOpeningWithoutTheDaemonHidesNoRestore) {
  Copy backup = store;
  host.change(store);
  for (Copy* copy : {&backup, &store}) {
    copy->last = Admission({}, true).next_opening(*copy, 2 * kNoon, copy->births);
    copy->sequence += 100;
  }
  EXPECT_EQ(host.verdict(backup), Verdict::old_copy);
  EXPECT_EQ(host.verdict(store), Verdict::admitted);
}

TEST_F(Admitting, AStoreWhoseRowIsDamagedIsJudgedByItsSequenceNumber) {
  store.last = {};
  store.damaged = true;
  EXPECT_EQ(host.verdict(store), Verdict::admitted);
  --store.sequence;
  EXPECT_EQ(host.verdict(store), Verdict::old_copy);
}

// The marks that come through a power failure may be any that the host has had.
TEST_F(Admitting, NoHistoryRefusesTheRealStoreOrAdmitsABackupThatIsBehind) {
  std::mt19937 random(1);  // NOLINT(cert-*): the same histories in every run.
  std::vector<Witness> saved{no_marks};
  std::vector<Copy> backups;
  for (int step = 0; step < 2000; ++step) {
    backups.push_back(host.duplicate(store));
    saved.push_back(host.witness);
    if (random() % 8 == 0) store = host.duplicate(backups[random() % backups.size()]);
    host.serve(store, 1 + static_cast<int>(random() % 5));
    if (random() % 4 == 0) host.reboot(saved[random() % saved.size()]);
    ASSERT_EQ(host.verdict(store), Verdict::admitted) << step;
    ASSERT_NE(host.verdict(backups.back()), Verdict::admitted) << step;
    ASSERT_NE(host.verdict(backups[random() % backups.size()]), Verdict::admitted) << step;
  }
}

}  // namespace
}  // namespace holdfast::recovery
