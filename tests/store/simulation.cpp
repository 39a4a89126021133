// Sessions that mostly rest, on a store that is killed, loses its power, is damaged, changes its
// key and is stopped. A seed gives the events, but the ids that the store draws and the order of
// its threads vary.
#include <random>
#include <set>

#include "fixture.hpp"
#include "store/follower.hpp"

namespace holdfast::store {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kSector = 512;
constexpr std::string_view kSecret = "<secret ";

class Simulation : public StoreTest, public testing::WithParamInterface<unsigned> {
 protected:
  using Copies = std::map<std::filesystem::path, Files>;

  Simulation() {
    limits.log_erasure = limits.erase_delay = 1h;  // Only a last batch erases, and then everything.
    limits.least_idle = 4;
    limits.long_rest = 3;
    if (GetParam() % 2 == 1) mirror = root / "twin";
    if (GetParam() % 4 >= 2) keys = Keys(key_of(key));
  }

  std::size_t below(std::size_t bound) { return random() % bound; }
  bool one_in(std::size_t count) { return below(count) == 0; }
  std::string secret() { return std::string(kSecret) + std::to_string(++secrets) + ">"; }

  void change_one() {
    const std::uint64_t id = 1 + below(one_in(2) ? 20 : 900);
    if (sessions.contains(id) && one_in(5)) return forget(id);
    SavedSession& session = change(id);
    ++session.version;
    switch (below(9)) {
      case 0:
        return session.input.append(secret());
      case 1:
        return session.output.append(secret());
      case 2:
        return session.state.assign(secret() + std::string(below(9000), '.') + secret());
      case 3:
        session.extras[kFirstExtra] = secret();
        session.extras_changed = true;
        return;
      case 4:
        return change_the_ends(session);
      case 5:
        return session.state.assign(secret());
      default:
        session.input.drop_before(session.input.end());
        session.output.drop_before(session.output.end());
        session.timer_ms = below(1000);
    }
  }

  void change_the_ends(SavedSession& session) {
    std::string state(session.state.view());
    if (state.size() < 100) return;
    if (one_in(2)) state.replace(0, 20, secret().append(20, '.'), 0, 20);
    if (one_in(2)) state.resize(state.size() - 20 - below(60));
    if (one_in(2) && state.size() > 100) state[30 + below(state.size() - 60)] = '#';
    session.state.assign(state);
  }

  // As when an acknowledgment shortens a list of sent messages.
  void revise_one() {
    const auto some = sessions.lower_bound(below(900));
    if (some == sessions.end()) return;
    some->second.extras.clear();
    some->second.extras_changed = true;
    store->revised(some->second);
  }

  void serve() {
    for (std::size_t count = one_in(25) ? below(900) : below(5); count > 0; --count) change_one();
    now += one_in(2) ? 1500ms : 20ms;
    possible = {possible.back(), contents()};
    store->commit(now, one_in(3));
    finish();
    if (follower && one_in(2)) follower->catch_up(lease->directory());
  }

  [[nodiscard]] Copies copies() const {
    Copies all{{path, all_files(path)}};
    if (!mirror.empty()) all[mirror] = all_files(mirror);
    return all;
  }

  void restore_all(const Copies& all) {
    for (const auto& [directory, files] : all) restore(files, directory);
  }

  // Each sector that was not synced has its old bytes or its new ones, and so has each length.
  void lose_power(Copies& all, const Copies& durable) {
    for (auto& [directory, files] : all) {
      files.erase("lease");
      for (const char* name : kFileNames) {
        const std::size_t odds = 1 + below(8);
        std::string& bytes = files[name];
        std::string old = durable.at(directory).at(name);
        const std::size_t length = one_in(2) ? bytes.size() : old.size();
        old.resize(length);
        bytes.append(old, std::min(bytes.size(), length)).resize(length);
        for (std::size_t at = 0; at < length; at += kSector) {
          if (one_in(odds)) bytes.replace(at, kSector, old, at, kSector);
        }
      }
    }
  }

  // It comes ahead of some system call of the next few batches, or in the middle of a write.
  void crash(bool of_the_host) {
    std::optional<Copies> left;
    Copies durable;
    std::size_t steps = below(24);
    disk.before_each_change([&] {
      if (left || steps-- > 0) return;
      left = copies();
      durable = synced;
    });
    for (int batches = 0; batches < 50; ++batches) {
      serve();
      if (Disk::locked([&] { return left.has_value(); })) break;
    }
    close();
    disk.before_each_change({});
    ASSERT_TRUE(left);
    if (of_the_host) {
      lose_power(left.value(), durable);
      follower.reset();
    }
    restore_all(left.value());
    reopen();
    ASSERT_FALSE(found.is_damaged()) << "a crash passes for damage";
    ASSERT_TRUE(contents() == possible[0] || contents() == possible[1]) << "a commit is lost";
  }

  void reopen() {
    close();
    if (keys.current() != kNoKey && one_in(4)) {
      earlier_keys.push_back(key_of(key));
      keys = Keys(key_of(++key), earlier_keys);
      follower.reset();
    }
    Disk::locked([&] { return synced = copies(); });
    open(follower ? &*follower : nullptr);
    follower.reset();
    if (one_in(2)) follower.emplace(store->id(), keys);
    seen_shelved += std::ranges::count_if(sessions, [](auto& each) { return each.second.shelf; });
  }

  // Gives bytes by which its entry can be found.
  std::string wake_one() {
    const auto some = std::ranges::find_if(sessions, [](auto& each) { return each.second.shelf; });
    const std::uint64_t version = (std::uint64_t{0xfeed} << 48) + ++secrets;
    change(some != sessions.end() ? some->first : 1).version = version;
    commit();
    return std::string(bytes_of(version));
  }

  void damage() {
    const std::string aim = wake_one();
    for (int batch = 0; batch < 2; ++batch) commit();  // Only versions expose a lost end.
    const Contents whole = contents();
    const std::filesystem::path copy = mirror.empty() || one_in(2) ? path : mirror;
    const std::string name = kFileNames[below(kFileNames.size())];
    const BatchHeader last = read_last_header(lease->directory());
    close();
    follower.reset();
    std::string bytes = read_file(AT_FDCWD, copy / name);
    const std::size_t at = bytes.find(aim) != std::string::npos && one_in(2)
                               ? bytes.find(aim)
                               : bytes.find_first_not_of('\0', below(bytes.size() + 1));
    if (at != std::string::npos && bytes.rfind(bytes_of(last), at) == std::string::npos) {
      bytes[at] ^= 1;
      if (one_in(2))
        std::fill_n(&bytes[at], std::min(kSector - at % kSector, bytes.size() - at), 0);
      set_file(copy / name, bytes);
    }
    reopen();
    for (const auto& [id, text] : contents()) {
      ASSERT_TRUE(whole.contains(id) && whole.at(id) == text) << "damage gives a wrong session";
    }
    const bool may_lose = mirror.empty() && found.is_damaged();
    ASSERT_TRUE(may_lose || sessions.size() == whole.size()) << "damage loses a session unnoticed";
    // So that there is one fault at a time.
    commit();
    checkpoint();
    checkpoint();
  }

  static void gather_secrets(std::string_view bytes, std::set<std::string>& secrets) {
    for (std::size_t at = 0; (at = bytes.find(kSecret, at)) != std::string::npos; ++at) {
      const std::size_t end = bytes.find_first_not_of("0123456789", at + kSecret.size());
      if (end < bytes.size() && bytes[end] == '>') secrets.emplace(bytes.substr(at, end - at));
    }
  }

  void expect_dead_data_erased() {
    std::set<std::string> live;
    std::set<std::string> stored;
    for (const auto& [id, text] : contents()) gather_secrets(text, live);
    for (const auto& [directory, files] : copies()) {
      for (const auto& [name, bytes] : files) gather_secrets(bytes, stored);
    }
    ASSERT_TRUE(std::ranges::includes(live, stored)) << "dead data is not erased";
  }

  void rest() {
    for (std::size_t count = below(3); count > 0; --count) revise_one();
    settle();
    store->commit(now, true);
    finish();
    expect_dead_data_erased();
    if (keys.current() == kNoKey) return;
    keys = Keys(key_of(key));  // Nothing needs the others now.
    earlier_keys.clear();
  }

  void stop() {
    const Contents whole = contents();
    close();
    erase_dead_data(path, gate, keys, mirror);
    reopen();
    ASSERT_TRUE(contents() == whole) << "a commit is lost";
    ASSERT_EQ(found.last.value().header.format, kFormat);
  }

  std::mt19937 random{GetParam()};
  std::uint64_t secrets = 0;
  char key = 'a';
  std::vector<Key> earlier_keys;
  std::vector<Contents> possible;  // As of the last two batches.
  Copies synced;                   // Under the disk's lock.
  std::optional<Follower> follower;
  std::size_t seen_shelved = 0;
};

// HOLDFAST_STORE_SEEDS asks for more.
unsigned seeds() {
  const char* const given = std::getenv("HOLDFAST_STORE_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  return given != nullptr ? std::stoul(given) : 8;
}
INSTANTIATE_TEST_SUITE_P(Seed, Simulation, testing::Range(0U, seeds()));

TEST_P(Simulation, KeepsEveryCommitAndErasesWhatHasDied) {
  open();
  for (int count = 0; count < 1500; ++count) change_one();
  commit();
  synced = copies();
  Disk::at_each_sync([this](const std::filesystem::path& file) {
    synced[file.parent_path()][file.filename()] = read_file(AT_FDCWD, file);
  });
  for (int event = 0; event < 40 && !HasFailure(); ++event) {
    SCOPED_TRACE(event);
    possible = {contents()};
    for (std::size_t batches = below(16); batches > 0; --batches) serve();
    const std::size_t kind = below(12);
    if (kind < 6) {
      crash(kind < 4);
    } else if (kind < 8) {
      damage();
    } else if (kind < 11) {
      rest();
    } else {
      stop();
    }
  }
  close();
  EXPECT_TRUE(HasFailure() || seen_shelved > 1000) << "few sessions were on shelves";
}

}  // namespace
}  // namespace holdfast::store
