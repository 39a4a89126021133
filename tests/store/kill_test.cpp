// A kill leaves the files as they stand. So a store is taken through its whole life, its files are
// copied ahead of every system call that changes them and halfway through every write, and each
// copy is then opened as a successor would.
#include <mutex>

#include "fixture.hpp"

namespace holdfast::store {
namespace {

using namespace std::chrono_literals;

const Key kFirst = key_of('a');
const Key kSecond = key_of('b');

// What a store holds as of some batch.
struct Committed {
  Contents contents;
  std::uint64_t records_end = 0;
};

struct Moment {
  Files files;
  Keys keys;
  Committed durable;
  Committed in_flight;
  std::uint64_t released = 0;
};

class Kill : public StoreTest, public testing::WithParamInterface<bool> {
 protected:
  Kill() {
    limits.log_erasure = limits.erase_delay = 0ms;
    limits.log_bytes = 16 << 10;
  }

  static std::string record(std::uint64_t number) {
    if (GetParam() && number < 3) return number == 1 ? "in a file" : "in a log";
    return "record " + std::to_string(number);
  }

  void note(const std::function<void(Moment&)>& update) {
    const std::scoped_lock guard(mutex);
    update(present);
  }

  void watch() {
    disk.before_each_change([this] {
      const std::scoped_lock guard(mutex);
      present.files = all_files();
      if (moments.empty() || moments.back().files != present.files) moments.push_back(present);
    });
  }

  void reopen_with(const Keys& given) {
    close();
    note([&](Moment& moment) { moment.keys = keys = given; });
    open();
  }

  void serve(int batches) {
    for (int i = 0; i < batches; ++i, ++turn, now += limits.log_age / 2) {
      SavedSession& session = change(10 + (turn % 3));
      std::string state(session.state.view());
      state.resize(1500, static_cast<char>('a' + (turn % 26)));
      state[(turn * 337) % state.size()] = '#';
      session.state.assign(state);
      session.version = turn + 1;
      session.output.append(std::string(700, static_cast<char>('A' + (turn % 26))));
      session.output.drop_before(session.output.end() - (session.output.size() * 2 / 3));
      if (turn % 11 == 10) forget(session.id);
      store->records().append(1, record(store->records().end()));
      if (turn % 7 == 6) {
        note([&](Moment& moment) { moment.released = store->records().released() + 4; });
        read_records(4);
      }
      note([&](Moment& moment) { moment.in_flight = {contents(), store->records().end()}; });
      commit();
      note([](Moment& moment) { moment.durable = moment.in_flight; });
    }
  }

  void live_a_whole_life() {
    if (GetParam()) {
      std::filesystem::copy(SAMPLES "/version-1", path);
      const Files sample = all_files();
      open();
      present = {.durable = {contents(), 3}, .in_flight = {contents(), 3}, .released = 1};
      restore(sample);
    } else {
      make_directory(path);
    }
    watch();
    reopen_with({});
    serve(GetParam() ? 0 : 12);
    reopen_with(Keys(kFirst));
    serve(14);
    store.reset();
    lease->change(0, [&] { Lease::take_over(path, [] {}); });
    reopen_with(Keys(kSecond, std::array{kFirst}));
    serve(10);
    close();
    erase_dead_data(path, gate, keys, mirror);
    disk.reset();
  }

  void expect_whole(const Moment& moment) {
    ASSERT_THAT(found.doubted, testing::IsEmpty());
    ASSERT_EQ(found.lost_batches + found.damaged_entries, 0);
    const std::uint64_t end = store->records().end();
    const Committed& expected =
        end == moment.durable.records_end ? moment.durable : moment.in_flight;
    ASSERT_EQ(end, expected.records_end);
    ASSERT_TRUE(contents() == expected.contents);
    ASSERT_LE(store->records().released(), moment.released);
  }

  std::mutex mutex;
  Moment present;
  std::vector<Moment> moments;
  std::uint64_t turn = 0;
};
INSTANTIATE_TEST_SUITE_P(FromFormat1, Kill, testing::Bool());

TEST_P(Kill, AtEachStepOfAStoresLifeLosesNothing) {
  live_a_whole_life();
  ASSERT_GT(moments.size(), 150);
  for (std::size_t step = 0; step < moments.size(); ++step) {
    SCOPED_TRACE(step);
    const Moment& moment = moments[step];
    restore(moment.files);
    keys = moment.keys;
    open();
    ASSERT_NO_FATAL_FAILURE(expect_whole(moment));

    // The successor can finish whatever was begun.
    close();
    erase_dead_data(path, gate, keys, mirror);
    if (keys.current() != kNoKey) {
      ASSERT_FALSE(on_disk("record ") || on_disk("in a ") || on_disk("partial frame"));
      keys = Keys(keys.at(keys.current()));
    }
    open();
    ASSERT_NO_FATAL_FAILURE(expect_whole(moment));
    std::uint64_t number = store->records().released();
    for (const std::string& text : read_records()) {
      ASSERT_EQ(text, std::to_string(number) + ":" + record(number));
      ++number;
    }
  }
}

}  // namespace
}  // namespace holdfast::store
