// Whatever a follower has seen or missed, it recovers what the files hold.
#include "store/follower.hpp"

#include <sys/syscall.h>
#include <sys/wait.h>

#include <csignal>
#include <random>

#include "fixture.hpp"

namespace holdfast::store {
namespace {

using namespace std::chrono_literals;

class Following : public StoreTest {
 protected:
  void begin() {
    limits.log_bytes = 64 << 10;
    open();
    follower.emplace(store->id(), keys);
  }

  void catch_up() { follower->catch_up(open_directory(path).get()); }

  // One batch, which may begin or end a checkpoint, move pieces and make erasures due.
  void work() {
    for (auto count = random() % 6; count > 0; --count) {
      const std::uint64_t id = 1 + (random() % 40);
      SavedSession& session = change(id);
      const std::string bytes(random() % 8 == 0 ? 20'000 : 30, static_cast<char>(random()));
      session.version = random();
      session.input.append(bytes);
      session.output.append(bytes);
      if (random() % 2 == 0) session.input.drop_before(session.input.end());
      if (random() % 4 == 0) session.state.assign(bytes);
      store->records().append(id, std::to_string(random()));
      if (random() % 16 == 0) forget(id);
    }
    read_records(random() % 5);
    now += 50ms;
    commit();
  }

  // Takes over by the follower, and compares that with an ordinary recovery of the same files.
  bool take_over() {
    close();
    const Files files = all_files();
    open();
    const auto expected = std::tuple(contents(), found.doubted.size(), read_records());
    restore(files);
    open(&*follower);
    EXPECT_EQ(std::tuple(contents(), found.doubted.size(), read_records()), expected);
    follower.emplace(store->id(), keys);
    return found.followed;
  }

  std::mt19937 random{1};  // NOLINT(cert-msc32-c,cert-msc51-cpp): the same run each time.
  std::optional<Follower> follower;
};

TEST_F(Following, GivesWhatRecoveryGivesHoweverFarBehindItFalls) {
  for (const bool encrypted : {false, true}) {
    keys = encrypted ? Keys(key_of('k'), {}) : Keys();
    limits.log_erasure = limits.log_age;
    restore({});
    begin();
    for (const unsigned gap : {1, 1, 2, 3, 7, 7, 30, 100}) {
      for (auto batches = 20 + (random() % 30); batches > 0; --batches) {
        work();
        if (random() % gap == 0) catch_up();
      }
      EXPECT_TRUE(take_over()) << "gap " << gap;
    }
  }
}

TEST_F(Following, LeavesOnlyTheLastBatchToRead) {
  begin();
  for (int i = 0; i < 10; ++i) {
    change(1).input.append("early");
    commit();
  }
  catch_up();
  change(2).input.append("late");
  commit();
  const Contents expected = contents();
  close();
  disk.read = 0;
  open(&*follower);
  EXPECT_EQ(contents(), expected);
  EXPECT_LT(disk.read, 3 * kBlock);  // The batch, and the heads of the logs.
}

TEST_F(Following, TakesABatchWhoseSyncWasNotNotedOnlyIfItIsWhole) {
  for (const bool torn : {false, true}) {
    restore({});
    begin();
    change(1).input.append("synced");
    commit();
    const std::string noted = file("lease");
    change(1).input.append(" and not");
    commit();
    close();
    set_file("lease", noted);
    catch_up();
    EXPECT_EQ(follower->sequence(), 1);
    if (torn) flip_bit("log-0", file("log-0").rfind("and not"));
    EXPECT_TRUE(take_over());
    EXPECT_EQ(sessions.at(1).input.view(), torn ? "synced" : "synced and not");
  }
}

TEST_F(Following, ForgetsAHistoryThatTheFilesNoLongerHave) {
  begin();
  change(1).input.append("common");
  commit();
  close();
  const Files copy = all_files();
  for (const int batches_of_fork : {0, 1, 2}) {
    restore(copy);
    open();
    change(1).input.append(" original");
    commit();
    catch_up();
    restore(copy);
    open();
    for (int i = 0; i < batches_of_fork; ++i) {
      change(1).input.append(" fork");
      commit();
    }
    take_over();
    EXPECT_THAT(sessions.at(1).input.view(), testing::Not(testing::HasSubstr("original")));
  }
}

TEST_F(Following, LeavesDamageToAnOrdinaryRecovery) {
  begin();
  change(1).input.append("first");
  commit();
  catch_up();
  change(2).input.append("second");
  commit();
  change(2).input.append("third");
  commit();
  flip_bit("log-0", file("log-0").rfind("third"));
  EXPECT_FALSE(take_over());
  EXPECT_EQ(found.doubted.size(), 1);
}

TEST_F(Following, CopiesNoLogAtAColdStart) {
  limits.log_bytes = 8 << 20;
  open();
  for (int i = 0; i < 20; ++i) {
    change(1).input.append(std::string(50'000, 'i'));
    commit();
  }
  const Contents expected = contents();
  follower.emplace(store->id(), keys);
  close();
  disk.read = disk.checksummed = 0;
  open(&*follower);
  EXPECT_TRUE(contents() == expected);
  EXPECT_LT(disk.read, 3 * kBlock);
  EXPECT_LT(disk.checksummed, 1'200'000);
}

TEST_F(Following, LeavesABadBlockToAnOrdinaryRecovery) {
  begin();
  for (const int id : {1, 2, 3}) {
    change(id).input.append("input");
    commit();
  }
  close();
  disk.unreadable = {kBlock, 2 * kBlock};
  open(&*follower);
  EXPECT_FALSE(found.followed);
  EXPECT_EQ(found.lost_batches, 1);
}

// A successor that has fenced this reader may shorten the log. Here the first piece's read does.
TEST_F(Following, GivesNothingIfALogVanishesUnderIt) {
  begin();
  change(1).state.assign(std::string(5000, 's'));
  commit();
  checkpoint();
  change(1).input.append("after the piece");
  commit();
  close();
  struct sigaction absorb{};
  struct sigaction before{};
  absorb.sa_flags = SA_SIGINFO;
  absorb.sa_sigaction = [](int, siginfo_t* fault, void*) {
    if (!Mapping::absorb_fault(fault->si_addr)) std::abort();
  };
  sigaction(SIGBUS, &absorb, &before);
  const auto read_pieces = [&](const Place& place, std::string& out) {
    out = file("pieces").substr(place.offset, place.length);
    for (const char* const log : {"log-0", "log-1"}) std::filesystem::resize_file(path / log, 0);
  };
  const UniqueFd directory = open_directory(path);
  EXPECT_FALSE(follower->finish(directory.get(), {.store_id = follower->store_id(),
                                                  .pieces = {read_pieces},
                                                  .note = Lease::read_note(directory.get())}));
  sigaction(SIGBUS, &before, nullptr);
}

TEST_F(Following, NeedsTheStoresKey) {
  keys = Keys(key_of('k'), {});
  begin();
  work();
  follower.emplace(store->id(), Keys(key_of('x'), {}));
  EXPECT_THROW(catch_up(), WrongKey);
}

// The child keeps the lock, as a dying process does until it has freed its memory.
TEST_F(Following, TheDeathOfTheThreadThatWritesFreesTheLeaseWithNoCopy) {
  begin();
  work();
  close();
  const Lease::Watch watch(path);
  const pid_t child = fork();
  if (child == 0) {
    lease = Lease::try_acquire(path);
    raise(SIGSTOP);
    const Lease::Presence presence(*lease);
    std::thread([] { pause(); }).detach();
    lease->change(0, [] { syscall(SYS_exit, 0); });
  }
  waitpid(child, nullptr, WUNTRACED);
  EXPECT_TRUE(watch.is_held());
  EXPECT_EQ(watch.dying_process(), 0);
  EXPECT_EQ(Lease::try_acquire(path), nullptr);
  kill(child, SIGCONT);
  EXPECT_TRUE(eventually([&] { return !watch.is_held(); }));
  EXPECT_EQ(watch.dying_process(), child);
  disk.written = 0;
  EXPECT_NE(Lease::try_acquire(path), nullptr);
  EXPECT_EQ(disk.written, 0);
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
}

TEST_F(Following, TheEndOfAFencedHolderSaysNothingOfItsSuccessor) {
  begin();
  const auto successor = Lease::take_over(path, [] {});
  close();
  EXPECT_TRUE(Lease::Watch(path).is_held());
}

}  // namespace
}  // namespace holdfast::store
