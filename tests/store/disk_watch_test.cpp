#include "store/disk_watch.hpp"

#include "mirror_fixture.hpp"

namespace holdfast::store {
namespace {

using namespace std::chrono_literals;

class SlowDisk : public MirrorTest {
 protected:
  std::string after(int batches, Clock::duration each) {
    std::string said;
    for (; batches > 0; --batches) said += watch.note({each, 3'000'000}, now += each).value_or("");
    return said;
  }

  DiskWatch watch;
};

TEST_F(SlowDisk, IsReportedOnceAndSoIsItsRecovery) {
  EXPECT_EQ(after(1000, 10ms), "");
  EXPECT_EQ(after(100, 200ms),
            "holds the sessions back: a batch takes 200 ms, and this copy gets 15.0 MB/s");
  EXPECT_EQ(after(100, 10ms), "");
  EXPECT_EQ(after(100, 200ms), "");
  EXPECT_EQ(after(2000, 10ms), "keeps up again");
}

TEST_F(SlowDisk, AStallOrABurstIsNotReported) {
  for (int round = 0; round < 10; ++round) {
    EXPECT_EQ(after(3, 20s), "");
    EXPECT_EQ(after(1, 1ms), "");
    EXPECT_EQ(after(20, 200ms), "");
    EXPECT_EQ(after(1, 1ms), "");
  }
}

TEST_F(SlowDisk, IsNamedByItsCopy) {
  open();
  disk.confine_faults_to(mirror);
  disk.before_each_change([] { std::this_thread::sleep_for(20ms); });  // A batch has three.
  for (int batch = 0; batch < 11; ++batch, now += 1s) commit();
  EXPECT_THAT(store->take_notices(),
              testing::Contains(testing::HasSubstr(mirror.string() + " holds the sessions back")));
}

}  // namespace
}  // namespace holdfast::store
