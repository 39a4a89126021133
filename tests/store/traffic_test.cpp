// What the store writes and reads follows its traffic, and not what it holds.
#include "fixture.hpp"

namespace holdfast::store {
namespace {

using namespace std::chrono_literals;

class Traffic : public StoreTest {
 protected:
  static constexpr std::uint64_t kSessions = 200;

  // The bytes that 400 batches write once the store has settled. Each request changes two counters.
  std::uint64_t written_with(std::size_t state_bytes, std::size_t idle_input = 0) {
    restore({});
    limits.log_bytes = 1 << 20;
    limits.log_erasure = limits.erase_delay = 1h;
    open();
    for (std::uint64_t id = 1; id <= kSessions; ++id) {
      change(id).state.assign(std::string(state_bytes, '.'));
    }
    change(kSessions + 1).input.append(std::string(idle_input, 'i'));
    for (std::uint32_t batch = 0; batch < 600; ++batch, now += 10ms) {
      if (batch == 200) disk.written = 0;
      for (std::uint32_t request = 10 * batch; request < 10 * (batch + 1); ++request) {
        SavedSession& session = change(1 + (request % kSessions));
        std::string state(session.state.view());
        state.replace(0, 4, bytes_of(request)).replace(state.size() - 4, 4, bytes_of(request));
        session.state.assign(state);
        store->records().append(session.id, std::string(2100, 'r'));
      }
      commit();
      read_records();
    }
    return disk.written;
  }
};

TEST_F(Traffic, ALargeStateCostsOnlyWhatChangesOfIt) {
  const std::uint64_t small = written_with(8);
  EXPECT_LT(written_with(4096), small * 105 / 100);
}

TEST_F(Traffic, TheFirstChangeOfALargeStateLeavesTheRestWhereItIs) {
  limits.log_erasure = limits.erase_delay = 1h;
  open();
  const std::string half(8000, '.');
  change(1).state.assign(half + "1111" + half);
  settle();
  change(1).state.assign(half + "2222" + half);
  settle();
  store->commit(now, true);
  finish();
  EXPECT_EQ(file("pieces"), half + std::string(4, '\0') + half);
  open();
  EXPECT_EQ(sessions.at(1).state.view(), half + "2222" + half);
}

TEST_F(Traffic, InputThatLiesIdleIsNotWrittenAgain) {
  const std::uint64_t none = written_with(8);
  EXPECT_LT(written_with(8, 4'000'000), none * 105 / 100);
}

TEST_F(Traffic, RoomInThePiecesFileIsUsedAgain) {
  open();
  for (int round = 0; round < 30; ++round) {
    change(1).state.assign(std::string(100'000, static_cast<char>('a' + round)));
    checkpoint();
    checkpoint();
  }
  EXPECT_LE(file("pieces").size(), 200'000);
}

TEST_F(Traffic, AnOpeningReadsNeitherTheRetiredLogNorTheBacklog) {
  limits.log_erasure = 1h;
  open();
  change(1).input.append("live");
  for (int round = 0; round < 3; ++round) {
    for (int i = 0; i < 1000; ++i) store->records().append(1, std::string(4000, 'r'));
    commit();
    checkpoint();
  }
  close();
  disk.read = 0;
  open();
  EXPECT_LT(disk.read, 1 << 20);
  EXPECT_EQ(read_records().size(), 3000);
}

}  // namespace
}  // namespace holdfast::store
