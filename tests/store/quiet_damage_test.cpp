// Damage to the logs and pieces of a store that serves on, with no start to repair them.
#include "mirror_fixture.hpp"

namespace holdfast::store {
namespace {

using namespace std::chrono_literals;

class QuietDamage : public EitherCopy {
 protected:
  QuietDamage() { limits.scrub_gap = 10ms; }
};
INSTANTIATE_TEST_SUITE_P(OfTheMirror, QuietDamage, testing::Bool());

TEST_P(QuietDamage, ALogIsWrittenAfresh) {
  fill();
  settle();
  spoil(harmed(), "first-in-a-log");
  ASSERT_TRUE(idle_until([&] { return on_disk("first-in-a-log", harmed()); }));
  expect_everything_in(harmed());
}

TEST_P(QuietDamage, APieceIsWrittenAnewAndItsOldPlaceErased) {
  fill();
  settle();
  spoil(harmed(), "in-a-piece");
  ASSERT_TRUE(says(harmed().string() + "/pieces is damaged, and 1 of its pieces"));
  EXPECT_TRUE(idle_until([&] { return !on_disk("#n-a-piece", harmed()); }));
  expect_everything_in(harmed());
}

TEST_P(QuietDamage, APieceThatBothCopiesHaveLostComesFromMemory) {
  fill();
  settle();
  for (const auto& copy : {path, mirror}) spoil(copy, "in-a-piece");
  ASSERT_TRUE(idle_until([&] { return on_disk("in-a-piece", harmed()); }));
  expect_everything_in(harmed());
}

TEST_P(QuietDamage, ADeadDiskIsFoundWithNoRequest) {
  fill();
  settle();
  disk.confine_faults_to(harmed());
  disk.write_error = EIO;
  EXPECT_TRUE(idle_until([&] { return store->lacks_copy(); }));
}

TEST_P(QuietDamage, APieceThatIsErasedDuringARoundIsNoDamage) {
  limits.erase_delay = 0ms;
  fill();
  // Enough for a round of many steps.
  for (std::uint64_t id = 10; id < 40; ++id) change(id).state.assign(std::string(200'000, 'a'));
  commit();
  store->take_notices();
  for (std::uint64_t id = 10; id < 40; ++id) {
    change(id).state.assign(std::string(200'000, 'b'));
    int turns = 0;
    idle_until([&] { return ++turns > 1; });
  }
  EXPECT_THAT(store->take_notices(), testing::IsEmpty());
}

}  // namespace
}  // namespace holdfast::store
