#include <gtest/gtest.h>
#include <sys/mman.h>

#include <atomic>
#include <thread>

#include "control/record_file.hpp"
#include "control/record_map.hpp"

namespace holdfast::control {
namespace {

RecordFile new_file() {
  return RecordFile::create(UniqueFd(memfd_create("records", MFD_CLOEXEC)), "boot", 16);
}

TEST(RecordRevocation, TheCopyHasTheLastVersionThatARunningOwnerConfirmed) {
  constexpr std::uint64_t kId = 7;
  for (int round = 0; round < 200; ++round) {
    const RecordFile old = new_file();
    const RecordFile next = new_file();
    const RecordMap map(old.fd());
    auto held = map.make({.origin = {.facts = {.id = kId}}}).value();
    std::atomic<bool> is_running = false;
    std::thread owner([&] {
      for (VersionState state = held.state(); held.swap(state); ++state.version) is_running = true;
    });
    while (!is_running) std::this_thread::yield();
    next.take_from(old, 0);
    const auto copied = next.find(kId);
    if (!copied) old.free(kId);  // Or the owner would never stop.
    owner.join();
    ASSERT_TRUE(copied) << round;
    ASSERT_EQ(copied->state, held.state()) << round;
    ASSERT_EQ(held.present_state().value().incarnation, held.state().incarnation + 1);
  }
}

}  // namespace
}  // namespace holdfast::control
