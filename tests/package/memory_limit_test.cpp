#include "base/memory_limit.hpp"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

namespace holdfast {
namespace {

namespace fs = std::filesystem;

struct MemoryLimit : testing::Test {
  void TearDown() override { fs::remove_all(root); }

  void write(const fs::path& name, const char* text) const {
    fs::create_directories((root / name).parent_path());
    std::ofstream(root / name) << text << '\n';
  }

  fs::path root = fs::path(testing::TempDir()) / ("memory-limit-" + std::to_string(getpid()));
  std::uint64_t host = static_cast<std::uint64_t>(sysconf(_SC_PHYS_PAGES)) * getpagesize();
};

TEST_F(MemoryLimit, IsTheHostsMemoryIfNoGroupHasOne) {
  EXPECT_EQ(memory_limit(root), host);
  write("proc/self/cgroup", "4:memory:/\n0::/");
  write("sys/fs/cgroup/memory.max", "max");
  write("sys/fs/cgroup/memory/memory.limit_in_bytes", "9223372036854771712");
  EXPECT_EQ(memory_limit(root), host);
}

TEST_F(MemoryLimit, AContainerSeesItsGroupAsTheRoot) {
  write("proc/self/cgroup", "0::/");
  write("sys/fs/cgroup/memory.max", "1000");
  EXPECT_EQ(memory_limit(root), 1000);
}

TEST_F(MemoryLimit, AGroupAboveCounts) {
  write("proc/self/cgroup", "0::/pods/one:two/daemon");
  write("sys/fs/cgroup/pods/one:two/memory.max", "2000");
  write("sys/fs/cgroup/pods/one:two/daemon/memory.max", "3000");
  EXPECT_EQ(memory_limit(root), 2000);
}

TEST_F(MemoryLimit, TheLimitAtWhichAGroupIsThrottledCounts) {
  write("proc/self/cgroup", "0::/gateway");
  write("sys/fs/cgroup/gateway/memory.max", "3000");
  write("sys/fs/cgroup/gateway/memory.high", "2000");
  EXPECT_EQ(memory_limit(root), 2000);
}

TEST_F(MemoryLimit, Version1NamesAGroupThatAContainerHasMountedAsTheRoot) {
  write("proc/self/cgroup", "5:cpu,cpuacct:/docker/abc\n4:memory:/docker/abc");
  write("sys/fs/cgroup/memory/memory.limit_in_bytes", "4000");
  EXPECT_EQ(memory_limit(root), 4000);
}

}  // namespace
}  // namespace holdfast
