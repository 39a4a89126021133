#include <sys/wait.h>

#include "fixture.hpp"

namespace holdfast::store {
namespace {

class Leases : public StoreTest {
 protected:
  Leases() {
    open();
    change(1).input.append("acknowledged");
    commit();
  }
};

TEST_F(Leases, HaveOneHolderAtATime) {
  EXPECT_EQ(Lease::try_acquire(path), nullptr);
  // That attempt must not have dropped the lock as other processes see it.
  const pid_t child = fork();
  if (child == 0) {
    struct flock probe{.l_type = F_WRLCK};
    fcntl(::open((path / "lease").c_str(), O_RDWR), F_GETLK, &probe);
    _exit(probe.l_type == F_WRLCK ? 0 : 1);
  }
  int status = -1;
  waitpid(child, &status, 0);
  EXPECT_EQ(status, 0);
  close();
  EXPECT_NE(Lease::try_acquire(path), nullptr);
}

TEST_F(Leases, OneStaysHeldAfterItsHolderHasReadItsFile) {
  const auto is_held_for_another_process = [&] {
    const pid_t child = fork();
    if (child == 0) _exit(Lease::Watch(path).is_held() ? 0 : 1);
    int status = -1;
    waitpid(child, &status, 0);
    return status == 0;
  };
  EXPECT_FALSE(read_file(lease->directory(), "lease").empty());
  EXPECT_TRUE(is_held_for_another_process());
  close();
  EXPECT_FALSE(is_held_for_another_process());
}

TEST_F(Leases, OneThatHasItsBlocksIsTakenOnAFullDisk) {
  close();
  disk.refuses_to_reserve = true;
  EXPECT_NE(Lease::try_acquire(path), nullptr);
  EXPECT_THROW(Lease::try_acquire(root / "new"), std::system_error);
}

TEST_F(Leases, ATakeoverEndsThePredecessorsCommits) {
  const Contents expected = contents();
  auto successor = Lease::take_over(path, [&] { EXPECT_TRUE(lease->fenced()); });
  change(1).input.append(" too late");
  EXPECT_THROW(commit(), Fenced);
  EXPECT_FALSE(successor->fenced());
  successor.reset();
  open();
  EXPECT_EQ(contents(), expected);
}

TEST_F(Leases, ThePredecessorsMappingCannotReachTheSuccessorsNotesOfBlame) {
  set_file("blame", "before");
  const Mapping old(open_file(lease->directory(), "blame", O_RDWR).get(), "blame");
  const auto successor = Lease::take_over(path, [] {});
  *old.data() = '#';
  EXPECT_EQ(file("blame"), "before");
}

TEST_F(Leases, AWriteThatWasUnderWayCannotReachTheSuccessorsFiles) {
  const UniqueFd old_log = open_file(lease->directory(), "log-0", O_WRONLY);
  const std::string log = file("log-0");
  std::unique_ptr<Lease> successor;
  lease->change(0, [&] {
    successor = Lease::take_over(path, [] {});
    write_at(old_log.get(), "a write that was already under way", 0);
  });
  EXPECT_EQ(file("log-0"), log);
  EXPECT_THROW(lease->change(1, [] {}), Fenced);
  EXPECT_NO_THROW(successor->change(0, [] {}));
}

TEST_F(Leases, ThatHoldsEvenIfTheTakeoverDiesBeforeItHasCopied) {
  const UniqueFd old_log = open_file(lease->directory(), "log-0", O_WRONLY);
  const std::string log = file("log-0");
  lease->change(0, [&] {
    EXPECT_ANY_THROW(Lease::take_over(path, [] { throw std::runtime_error("died"); }));
    EXPECT_NE(Lease::try_acquire(path), nullptr);
    write_at(old_log.get(), "a write that was already under way", 0);
  });
  EXPECT_EQ(file("log-0"), log);
}

TEST_F(Leases, AFileThatATakeoverReplacesIsErased) {
  const UniqueFd old_log = open_file(AT_FDCWD, path / "log-0", O_RDONLY);
  const std::string log = file("log-0");
  lease->change(0, [&] { EXPECT_NE(Lease::take_over(path, [] {}), nullptr); });
  EXPECT_EQ(file("log-0"), log);
  EXPECT_TRUE(read_file(AT_FDCWD, "/proc/self/fd/" + std::to_string(old_log.get())) ==
              std::string(log.size(), '\0'));
}

TEST_F(Leases, APredecessorCannotFinishPublishingAFile) {
  std::unique_ptr<Lease> successor;
  bool taken = false;
  disk.before_each_change([&] {
    if (!std::exchange(taken, true)) return;  // The draft does not exist yet.
    disk.reset();
    successor = Lease::take_over(path, [] {});
  });
  EXPECT_THROW(lease->publish("late", std::array{std::string_view("bytes")}), Fenced);
  EXPECT_THAT(files(), testing::Not(testing::Contains("late")));
}

TEST_F(Leases, ATakeoverWritesNothingWhateverTheBacklogAndLeavesOtherFilesAlone) {
  store->records().append(1, std::string(1 << 20, 'r'));
  settle();
  make_directory(path / "lost+found");
  disk.written = 0;
  const auto successor = Lease::take_over(path, [] {});
  EXPECT_EQ(disk.written, 0);
  EXPECT_TRUE(is_directory(path / "lost+found"));
}

TEST_F(Leases, OfTwoTakeoversAtOnceTheLaterHasTheLeaseAndTheSessions) {
  std::atomic<int> owner = 0;
  std::unique_ptr<Lease> second;
  std::thread rival;
  const auto first = Lease::take_over(path, [&] {
    rival = std::thread([&] { second = Lease::take_over(path, [&] { owner = 2; }); });
    std::this_thread::sleep_for(std::chrono::milliseconds(30));
    owner = 1;
  });
  rival.join();
  EXPECT_TRUE(first->fenced());
  EXPECT_FALSE(second->fenced());
  EXPECT_EQ(owner, 2);
}

TEST_F(Leases, NobodyGetsInDuringATakeover) {
  const auto successor = Lease::take_over(path, [&] {
    close();
    EXPECT_EQ(Lease::try_acquire(path), nullptr);
  });
  EXPECT_EQ(Lease::try_acquire(path), nullptr);
}

TEST_F(Leases, ATakeoverThatFailsLeavesTheStoreUsable) {
  const Contents expected = contents();
  EXPECT_THROW(Lease::take_over(path, [] { throw std::runtime_error("failed"); }),
               std::runtime_error);
  open();
  EXPECT_EQ(contents(), expected);
  EXPECT_NO_THROW(commit());
}

TEST_F(Leases, FilesArePrivate) {
  using std::filesystem::perms;
  EXPECT_EQ(status(path).permissions(), perms::owner_all);
  for (const std::string& name : files()) {
    EXPECT_EQ(status(path / name).permissions(), perms::owner_read | perms::owner_write) << name;
  }
}

}  // namespace
}  // namespace holdfast::store
