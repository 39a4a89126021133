// What an opening makes of two copies that differ.
#include <malloc.h>

#include "mirror_fixture.hpp"
#include "store/follower.hpp"

namespace holdfast::store {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

using Repair = EitherCopy;
INSTANTIATE_TEST_SUITE_P(OfTheMirror, Repair, testing::Bool());

TEST_P(Repair, UndoesTheLossOfAnySectorOrFile) {
  for (const Keys& given : {Keys(), Keys(key_of('k'))}) {
    keys = given;
    restore({}, path);
    restore({}, mirror);
    records.clear();
    fill();
    close();
    const Files sound = all_files(harmed());
    const auto expect_repair_of = [&](const Files& damaged) {
      restore(sound, spared());
      restore(damaged, harmed());
      expect_everything_in_each_copy();
    };
    for (const auto& [name, bytes] : sound) {
      SCOPED_TRACE(name);
      Files damaged = sound;
      for (std::size_t at = 0; at < bytes.size() && !HasFailure(); at += 512) {
        if (bytes.find_first_not_of('\0', at) >= at + 512) continue;
        SCOPED_TRACE(at);
        damaged[name] = std::string(bytes).replace(at, 512, 512, '\0').substr(0, bytes.size());
        expect_repair_of(damaged);
      }
      damaged[name] = bytes.substr(0, bytes.size() / 2);
      expect_repair_of(damaged);
      damaged.erase(name);
      expect_repair_of(damaged);
    }
  }
}

TEST_P(Repair, JoinsTwoCopiesThatAreDamagedInDifferentPlaces) {
  fill();
  close();
  for (const char* text : {"in-a-piece", "first-in-a-file", "first-in-a-log", "in-the-last"}) {
    spoil(harmed(), text);
  }
  for (const char* text : {"another-piece", "second-in-a-file", "second-in-a-log", "record-in"}) {
    spoil(spared(), text);
  }
  expect_everything_in_each_copy();
}

TEST_P(Repair, SeesDamageThatConcernsOnlyARecord) {
  fill();
  close();
  spoil(harmed(), "record-in-a-log");
  expect_everything_in_each_copy();
}

TEST_P(Repair, BringsABackupUpToDateAndSaysSo) {
  fill();
  const Files backup = all_files(harmed());
  for (int checkpoints = 0; checkpoints < 3; ++checkpoints) {
    pay("later");
    restore(backup, harmed());
    open();
    EXPECT_THAT(store->take_notices(), ElementsAre(HasSubstr(harmed().string() + " was repaired")));
    expect_everything_in_each_copy();
    open();
    checkpoint();
  }
}

TEST_P(Repair, MakesACopyThatWasDeletedAgain) {
  fill();
  const std::uint64_t id = store->id();
  close();
  remove_all(harmed());
  EXPECT_EQ(read_store_id({path, mirror}, keys), id);
  EXPECT_EQ(read_best({path, mirror}, id, keys, gate.assess).sessions.size(), acknowledged.size());
  EXPECT_FALSE(exists(harmed()));
  expect_everything_in_each_copy();
}

// After a power failure no note says that it was synced, so alone it would pass for a torn write.
TEST_P(Repair, KeepsALastBatchThatOnlyOneCopyHasWhole) {
  fill();
  const std::string earlier_lease = file("lease");
  pay("unnoted");
  close();
  for (const auto& copy : {path, mirror}) {
    write_at(open_file(AT_FDCWD, copy / "lease", O_WRONLY).get(), earlier_lease, 0);
  }
  spoil(harmed(), "unnoted");
  expect_everything_in_each_copy();
}

// A server reads its store with a follower, also at its first start after a power failure.
TEST_P(Repair, KeepsALastBatchWhoseHeaderOnlyOneCopyHas) {
  fill();
  const std::string earlier_lease = file("lease");
  const Files earlier = all_files(harmed());
  pay("unnoted");
  Follower follower(store->id(), keys);
  close();
  restore(earlier, harmed());
  for (const auto& copy : {path, mirror}) {
    write_at(open_file(AT_FDCWD, copy / "lease", O_WRONLY).get(), earlier_lease, 0);
  }
  expect_everything_in_each_copy(&follower);
}

TEST_P(Repair, IsNotMisledByAStandbyThatReadTheBytesBeforeTheyWereDamaged) {
  fill();
  Follower follower(store->id(), keys);
  follower.catch_up(lease->directory());
  close();
  spoil(harmed(), "in-the-last-batch");
  expect_everything_in_each_copy(&follower);
}

TEST_P(Repair, OverwritesACopyThatWasLeftBehindUnderAnOldKey) {
  keys = Keys(key_of('a'));
  fill();
  const Files backup = all_files(harmed());
  close();
  erase_dead_data(path, gate, Keys(key_of('b'), std::array{key_of('a')}), mirror);
  restore(backup, harmed());
  const auto before = data();
  EXPECT_THROW(open(), WrongKey);
  EXPECT_TRUE(data() == before);
  keys = Keys(key_of('b'));
  expect_everything_in_each_copy();
}

TEST_P(Repair, NeverTakesARefutedCopyHoweverFarItHasGot) {
  fill();
  const Files common = all_files(path);
  const auto common_records = records;
  for (int i = 0; i < 9; ++i) {
    pay("abandoned");
    checkpoint();
  }
  const std::uint64_t abandoned = store->opening();
  const Files fork = all_files(path);
  restore(common, path);
  restore(common, mirror);
  records = common_records;
  open();
  pay("the truth");
  checkpoint();
  restore(fork, harmed());
  gate.assess = [&](const Recovered& copy) {
    return Standing{.refuted = copy.last->header.opening == abandoned};
  };
  expect_everything_in_each_copy();
}

TEST_P(Repair, MayBeKilledAtAnyStep) {
  fill();
  const Files backup = all_files(harmed());
  checkpoint();
  pay("later");
  for (const Files& start : {backup, Files()}) {
    restore(start, harmed());
    std::vector<std::array<Files, 2>> moments;
    disk.before_each_change([&] { moments.push_back({all_files(path), all_files(mirror)}); });
    open();
    disk.reset();
    ASSERT_GT(moments.size(), 8);
    for (const auto& moment : moments) {
      restore(moment[0], path);
      restore(moment[1], mirror);
      expect_everything_in_each_copy();
    }
  }
}

using Opening = MirrorTest;

TEST_F(Opening, GivesAnExistingStoreItsMirror) {
  const std::filesystem::path wanted = std::exchange(mirror, {});
  fill();
  mirror = wanted;
  expect_everything_in_each_copy();
}

TEST_F(Opening, FollowsADirectoryThatHasServedAloneSince) {
  fill();
  const Files without_the_last = all_files(path);
  change(9).input.append("never acknowledged");
  commit();
  restore(without_the_last);
  open_without_mirror();
  pay("under the old release");
  expect_everything_in_each_copy();
}

TEST_F(Opening, RefusesToChooseBetweenTwoHistories) {
  fill();
  const Files backup = all_files(path);
  for (int i = 0; i < 5; ++i) pay("only in the mirror");
  restore(backup);
  open_without_mirror();
  pay("only in the directory");
  close();
  const auto before = data();
  EXPECT_THAT([&] { open(); }, testing::ThrowsMessage<Unusable>(HasSubstr("without the other")));
  EXPECT_TRUE(data() == before);
}

TEST_F(Opening, ChangesNothingUntilTheGateHasAdmittedACopy) {
  fill();
  close();
  spoil(path, "first-in-a-log");
  remove(path / "identity");
  const auto before = data();
  gate.admit = [](const Recovered&) { throw Unusable("refused"); };
  EXPECT_THROW(open(), Unusable);
  EXPECT_TRUE(data() == before);
  remove_all(mirror);
  EXPECT_THROW(open(), Unusable);
  EXPECT_FALSE(exists(mirror));
}

TEST_F(Opening, LeavesAMirrorToTheServerThatHasIt) {
  fill();
  Recovered ignored;
  const auto stranger = Lease::try_acquire(root / "stranger");
  Store(*stranger, gate, ignored).commit(now);
  const auto clone = Lease::try_acquire(root / "clone");
  for (const Lease* other : {stranger.get(), clone.get()}) {
    EXPECT_THROW(Store(*other, gate, ignored, {}, {}, nullptr, mirror), Unusable);
  }
  pay("undisturbed");
  expect_everything_in_each_copy();
}

TEST_F(Opening, ErasesAnInnerMirrorThatIsNoLongerWantedAfterUsingIt) {
  const std::filesystem::path elsewhere = std::exchange(mirror, path / kInnerMirror);
  fill();
  const UniqueFd pieces = open_file(AT_FDCWD, mirror / "pieces", O_RDONLY);
  close();
  spoil(path, "first-in-a-log");
  mirror = elsewhere;
  open();
  EXPECT_FALSE(exists(path / kInnerMirror));
  EXPECT_THAT(read_file(AT_FDCWD, "/proc/self/fd/" + std::to_string(pieces.get())),
              testing::AllOf(testing::SizeIs(testing::Gt(4000)), testing::Each('\0')));
  expect_everything_in_each_copy();
}

TEST_F(Opening, OfEqualCopiesByAStandbyWritesNothing) {
  fill();
  Follower follower(store->id(), keys);
  follower.catch_up(lease->directory());
  close();
  disk.written = disk.syncs = 0;
  open(&follower);
  EXPECT_EQ(disk.written + disk.syncs, 0);
  EXPECT_THAT(store->take_notices(), testing::IsEmpty());
}

TEST_F(Opening, ByAStandbyComparesOnlyTheLastBatch) {
  fill();
  for (int i = 0; i < 20; ++i) pay("more");
  Follower follower(store->id(), keys);
  follower.catch_up(lease->directory());
  close();
  disk.read = 0;
  open(&follower);
  EXPECT_LT(disk.read, 20 * kBlock);  // Comparing those twenty batches alone takes twice that.
}

TEST_P(Repair, ComesWithTheNextCheckpointAfterAStandbysTakeover) {
  fill();
  Follower follower(store->id(), keys);
  follower.catch_up(lease->directory());
  close();
  spoil(harmed(), "first-in-a-log");
  open(&follower);
  EXPECT_TRUE(contents() == acknowledged);
  checkpoint();
  expect_everything_in_each_copy();
}

TEST_P(Repair, SavesARecordThatWasDamagedBeforeALateStandbyReadIt) {
  fill();
  Follower follower(store->id(), keys);
  follower.catch_up(lease->directory());
  append("unseen-record");
  commit();
  pay("later");
  close();
  spoil(harmed(), "unseen-record");
  expect_everything(&follower);
}

TEST_P(Repair, ComesAtOnceAtAColdStart) {
  fill();
  Follower follower(store->id(), keys);
  close();
  spoil(harmed(), "first-in-a-log");
  expect_everything_in_each_copy(&follower);
}

TEST_F(Opening, StillReportsWhatBothCopiesHaveLost) {
  fill();
  close();
  for (const auto& copy : {path, mirror}) spoil(copy, "first-in-a-");
  open();
  EXPECT_TRUE(found.is_damaged());
  records[0] = "0 damaged";
  EXPECT_EQ(read_records(), records);
}

using BadLease = MirrorTest;

TEST_F(BadLease, IsOverwrittenOnceItHasNoHolder) {
  mirror = path / kInnerMirror;
  fill();
  disk.bad_lease = true;
  EXPECT_THROW(Lease::try_acquire(path), std::system_error);
  pay("its holder is not disturbed");
  expect_everything();
}

using RepairsMemory = MirrorTest;

TEST_F(RepairsMemory, HoldsTheLogsOfOneCopyAtATime) {
  constexpr std::size_t kLog = 12 << 20;
  const auto allocated = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
  fill();
  for (int i = 0; i < 12; ++i) {
    change(6).input.append(std::string(kLog / 12, 'i'));
    commit();
    change(6).input.drop_before(sessions[6].input.end());
  }
  pay("last");
  close();
  spoil(path, "first-in-a-log");
  const std::size_t before = allocated();
  if (before == 0) GTEST_SKIP() << "another allocator is in use";
  std::size_t most = before;
  gate.assess = [&](const Recovered&) {
    most = std::max(most, allocated());
    return Standing();
  };
  expect_everything();
  EXPECT_GT(most - before, kLog);
  EXPECT_LT(most - before, kLog * 3 / 2);
}

}  // namespace
}  // namespace holdfast::store
