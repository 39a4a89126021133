// A store on two disks, each of which can go away, come back, be restored, rot, fail or fill. Its
// work is one row that names every batch, and a record for each batch, with no sessions.
#include "places.hpp"

#include <algorithm>
#include <array>
#include <fstream>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "journal.hpp"
#include "store/copies.hpp"
#include "store/directory.hpp"

namespace holdfast::simulated {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kHistoryRow = "history";
constexpr std::size_t kNameSize = 4;
constexpr std::size_t kRecordSize = 3000;
// A few of these make a log longer than one write of a repair.
constexpr std::size_t kLargeRecordSize = 100'000;

void replace(const fs::path& old, const fs::path& with) {
  fs::remove_all(old);
  if (fs::exists(with)) fs::copy(with, old, fs::copy_options::recursive);
}

std::string bytes_in(const fs::path& file) {
  std::ifstream stream(file);
  return {std::istreambuf_iterator<char>(stream), {}};
}

struct Process {
  Process(const Journal::Start& start, Marks& marks) : journal(start, marks, network, loaded) {
    for (ports::StoredRow* const each : loaded.rows) {
      if (each->key == kHistoryRow) row = each;
    }
    if (row != nullptr) history = row->value;
  }

  Network network;
  ports::Loaded loaded;
  Journal journal;
  ports::StoredRow* row = nullptr;
  std::string history;
};

class Places {
 public:
  Places(std::uint64_t seed, const fs::path& folder, Tally& tally, bool reads_by_follower)
      : dice_(seed), folder_(folder), tally_(tally), reads_by_follower_(reads_by_follower) {
    for (const char* const disk : {"disks/one", "disks/two"}) fs::create_directories(folder / disk);
  }

  void run() {
    for (std::uint64_t left = 4 + dice_.below(8); left > 0; --left) {
      start();
      serve();
      end();
      meddle();
    }
    start();
    deliver_all();
    for (std::size_t at = 0; at < confirmed_.size() && !has_lost_; at += kNameSize) {
      require(back_end_.contains(confirmed_.substr(at, kNameSize)),
              "lost record: the reader never got {}", confirmed_.substr(at, kNameSize));
    }
  }

 private:
  [[nodiscard]] fs::path store() const { return folder_ / "disks/one/store"; }
  [[nodiscard]] fs::path mirror() const {
    return is_inner_ ? store() / store::kInnerMirror : folder_ / "disks/two/mirror";
  }
  void count(std::string_view what) {
    trace("{}", what);
    ++tally_[what];
  }

  [[nodiscard]] std::unique_ptr<store::Follower> new_follower() const {
    const auto id = store::read_store_id({store(), mirror()}, {});
    return id ? std::make_unique<store::Follower>(*id, Keys()) : nullptr;
  }

  // False if the store is refused.
  bool open(bool accepts_loss) try {
    machine::advance_to(machine::now() + 1s);
    // A server has a follower even at a cold start. The store's command and the erasure have none.
    const std::unique_ptr<store::Follower> follower = reads_by_follower_ ? new_follower() : nullptr;
    process_ = std::make_unique<Process>(Journal::Start{.directory = store(),
                                                        .mirror = mirror(),
                                                        .steps = false,
                                                        .accepts_loss = accepts_loss,
                                                        .follower = follower.get()},
                                         marks_);
    return true;
  } catch (const Refused&) {
    return false;
  } catch (const store::Unusable& error) {
    trace("unusable: {}", error.what());
    return false;
  }

  template <typename Work>
  void kill_during(const Work& work) {
    kill_after(static_cast<int>(dice_.below(dice_.one_in(2) ? 12 : 40)), work);
  }

  // False if the work needs fewer changes.
  template <typename Work>
  bool kill_after(int changes, const Work& work) {
    machine::kill_after(changes);
    try {
      work();
    } catch (const std::system_error& error) {
      require(error.code() == std::errc::io_error, "failed: {}", error.what());
    }
    process_.reset();
    const bool was_killed = machine::was_killed();
    machine::revive_disk();
    return was_killed;
  }

  // The operator knows which copy is current, and accepts a loss only if none is.
  void start() {
    const bool is_lost = !is_current_[0] && !is_current_[1];
    if (std::exchange(has_returned_, false) && dice_.one_in(2)) {
      for (int changes = 0; kill_after(changes, [&] { open(false); }); ++changes) {
        count("killed starts");
      }
    }
    while (dice_.one_in(3)) {
      count("killed starts");
      kill_during([&] { open(is_lost && dice_.one_in(2)); });
    }
    bool was_accepted = false;
    if (!open(false)) {
      count("refusals");
      require(!is_current_[0] || marks_.boot > 1, "refused: the marks know the current copy");
      if (!is_current_[0] && is_current_[1]) fs::remove_all(store());
      if (!is_current_[1]) fs::remove_all(mirror());
      was_accepted = is_lost;
      require(open(was_accepted), "destroyed: the current copy is no longer admitted");
    }
    const std::string& history = process_->history;
    trace("has {} of {}", history, confirmed_);
    if (!history.starts_with(confirmed_)) {
      require(is_lost, "destroyed: a confirmed batch is gone, although a copy had it");
      require(process_->loaded.may_repeat, "unmarked: what the lost batches did may be done again");
      has_lost_ = true;
    }
    confirmed_ = history;
    is_current_ = {true, true};
    commit();
    if (std::exchange(has_rot_, false)) deliver_all();
  }

  // False if the disks are full, or the process is dead.
  bool sync() {
    Journal& journal = process_->journal;
    journal.start_batch(machine::now(), false);
    return journal.finish_batch() && !machine::was_killed();
  }

  bool commit(std::size_t record_size = kRecordSize) {
    Process& process = *process_;
    const std::string name = fmt::format("{:03} ", ++names_);
    if (process.row != nullptr) process.journal.erase(*process.row);
    process.history += name;
    process.row =
        &process.journal.put({process.loaded.next_row_id++, kHistoryRow, process.history});
    process.journal.append_record(1, name + std::string(record_size, 'x'));
    const std::uint64_t position = process.journal.position();
    if (!sync()) return false;
    confirmed_ = process.history;
    if (keeps_high_water_) marks_.high_water = std::max(marks_.high_water.value_or(0), position);
    return true;
  }

  // Records that wait move to files meanwhile.
  void rest(Duration time) {
    for (const Time end = machine::now() + time; process_->journal.due() <= end; sync()) {
      machine::advance_to(std::max(process_->journal.due(), machine::now() + 10ms));
      if (machine::now() > end) break;
    }
  }

  void deliver_all() {
    Journal& journal = process_->journal;
    for (auto records = journal.records(); !records.empty(); records = journal.records()) {
      for (const Record& record : records) {
        require(!record.damaged || has_lost_, "unread: record {} was in a copy", record.number);
        back_end_.emplace(record.bytes.substr(0, kNameSize));
      }
      journal.release_records(records.size(), false);
    }
    sync();
  }

  void serve() {
    for (std::uint64_t left = dice_.below(12); left > 0; --left) {
      commit();
      if (dice_.one_in(4)) rest(4s);
      if (dice_.one_in(30)) deliver_all();
    }
    for (int left = dice_.one_in(3) ? 6 : 0; left > 0; --left) commit(kLargeRecordSize);
  }

  void end() {
    switch (dice_.below(8)) {
      case 0:
        count("kills");
        return kill_during([&] { serve(); });
      case 1:
        return fail_a_disk();
      case 2:
        count("full disks");
        machine::fill_disks();
        require(!commit(), "early: a batch was confirmed on a full disk");
        process_.reset();
        return machine::revive_disk();
      case 3:
        return roll_back_host();
      case 4:
        return process_.reset();
      default:
        return stop();
    }
  }

  void fail_a_disk() {
    const std::size_t disk = dice_.below(2);
    count("failed disks");
    const int soon = static_cast<int>(dice_.below(6));
    machine::doom_disk(disk == 0 ? soon : INT32_MAX, disk == 1 ? soon : INT32_MAX, true);
    for (int left = 4; left > 0; --left) commit();
    process_.reset();
    machine::revive_disk();
    is_current_.at(disk) = false;
  }

  // The back end is the only witness of what follows the snapshot.
  void roll_back_host() {
    count("rollbacks");
    replace(folder_ / "snapshot", folder_ / "disks");
    const auto values = marks_.values;
    for (std::uint64_t left = 1 + dice_.below(2); left > 0; --left) commit();
    process_.reset();
    replace(folder_ / "disks", folder_ / "snapshot");
    for (const fs::path& copy : {store(), mirror()}) fs::remove(copy / "lease");
    marks_.values = values;
    ++marks_.boot;
    is_current_ = {};
  }

  // A disk that was away may be mounted again just before the erasure.
  void stop() {
    const std::uint64_t position = process_->journal.position();
    process_.reset();
    if (dice_.one_in(2)) bring_back_mirror();
    const store::Gate gate(host::assessor_for({{.high_water = position}, false}),
                           [&](const store::Recovered& found) {
                             if (host::copy_of(found).position() < position) throw Refused();
                           });
    const auto erase = [&] {
      try {
        store::erase_dead_data(store(), gate, {}, mirror());
      } catch (const Refused&) {
        count("refused erasures");
      } catch (const store::Unusable&) {
        count("refused erasures");
      }
    };
    count("stops");
    dice_.one_in(3) ? kill_during(erase) : erase();
  }

  void meddle() {
    if (!is_current_[0]) return;
    const bool has_backup = fs::exists(folder_ / "backup");
    switch (dice_.below(6)) {
      case 0:
        if (is_inner_ || !is_current_[1]) break;
        count("lost directories");
        replace(store(), folder_ / (dice_.one_in(2) ? "backup" : "nothing"));
        is_current_[0] = false;
        return;
      case 1:
        take_mirror_away();
        break;
      case 2:
      case 3:
        if (!has_backup) break;
        count("restores");
        take_mirror_away();
        replace(store(), folder_ / "backup");
        is_current_ = {};
        return;
      default:
        bring_back_mirror();
    }
    if (!has_backup || dice_.one_in(4)) replace(folder_ / "backup", store());
    if (has_returned_ || dice_.one_in(3)) rot();
    if (dice_.one_in(3) && std::exchange(is_inner_, false)) {
      count("moved mirrors");
      is_current_[1] = false;
      fs::remove_all(folder_ / "backup");
    }
  }

  void take_mirror_away() {
    if (is_inner_) return;
    count("absent mirrors");
    replace(folder_ / "away", mirror());
    fs::remove_all(mirror());
    is_current_[1] = false;
  }

  void bring_back_mirror() {
    if (!fs::exists(folder_ / "away")) return;
    count("returned mirrors");
    fs::remove_all(mirror());
    fs::rename(folder_ / "away", mirror());
    has_returned_ = true;
    is_current_[1] = false;
  }

  // Only a block that the other copy has too. A copy that is behind can vouch for a file of records
  // only by its last record or a later one, so then only the first block is damaged.
  void rot() {
    std::vector<std::string> names;
    for (const fs::directory_entry& file : fs::directory_iterator(store())) {
      const std::string name = file.path().filename();
      const auto run = store::parse_records_name(name);
      const bool may_rot =
          is_current_[1] ? run || name.starts_with("log-") : run && run->end - run->first > 2;
      if (may_rot && file.file_size() >= store::kBlock &&
          bytes_in(file) == bytes_in(mirror() / name)) {
        names.push_back(name);
      }
    }
    if (names.empty()) return;
    count("damaged blocks");
    std::ranges::sort(names);
    const fs::path path = store() / names[dice_.below(names.size())];
    const std::uint64_t blocks = is_current_[1] ? fs::file_size(path) / store::kBlock : 1;
    std::fstream file(path);
    file.seekp(static_cast<std::streamoff>(store::kBlock * dice_.below(blocks)));
    file << std::string(store::kBlock, '?');
    has_rot_ = true;
  }

  Dice dice_;
  fs::path folder_;
  Tally& tally_;
  bool reads_by_follower_;
  Marks marks_;
  std::unique_ptr<Process> process_;
  const bool keeps_high_water_ = dice_.one_in(3);
  bool is_inner_ = dice_.one_in(3);
  std::array<bool, 2> is_current_{true, true};  // The directory, and the mirror.
  bool has_returned_ = false;
  bool has_rot_ = false;
  bool has_lost_ = false;  // By an operator's choice, or with all disks.
  std::string confirmed_;
  std::set<std::string, std::less<>> back_end_;
  int names_ = 0;
};

}  // namespace

void run_places(std::uint64_t seed, const fs::path& folder, Tally& tally) {
  Places(seed, folder, tally, false).run();
  if (seed % 2 == 0) return;
  trace("again, with a follower");
  fs::remove_all(folder);
  machine::reset(seed);
  Places(seed, folder, tally, true).run();
}

}  // namespace holdfast::simulated
