// Many steps wait for a back end, and the process faults: once for no reason, or whenever it meets
// a deadly message. The sound messages must be answered soon, and never be set aside.
#include <algorithm>
#include <array>
#include <memory>
#include <set>
#include <vector>

#include "../engine/journal.hpp"
#include "../engine/schedule.hpp"
#include "engine/engine.hpp"

namespace holdfast::simulated {
namespace {

namespace fs = std::filesystem;
using engine::Death;
using engine::Kind;

constexpr Duration kBackEnd = 500ms;
constexpr Duration kRestart = 100ms;
constexpr Duration kSync = 5ms;
// What a restart after a kill costs, with some time for the store and the wire.
constexpr Duration kAsAfterAKill = kRestart + kBackEnd + 150ms;

// What the next process learns about the thread that has faulted.
enum class Thread : std::uint8_t {
  own,      // Each step has one.
  shared,   // One has them all.
  victims,  // The deadly step makes the newest one fault.
};

class Schedule {
 public:
  Schedule(std::uint64_t seed, fs::path folder, Tally& tally)
      : dice_(seed), folder_(std::move(folder)), tally_(tally) {
    network_.is_faulty = false;
  }

  void run() {
    const std::uint64_t count = std::array{3, 60, 300}[dice_.below(3)];
    for (std::uint64_t id = 1; id <= count + 1; ++id) network_.connections[id] = {.id = id};
    for (std::uint64_t left = std::array{0, 1, 1, 3}[dice_.below(4)]; left > 0; --left) {
      deadly_.insert(1 + dice_.below(count));
    }
    if (deadly_.empty()) unlucky_ = 1 + dice_.below(count);
    trace("{} messages, {} deadly, thread {}", count, deadly_.size(), static_cast<int>(thread_));
    run_until(machine::now() + 2s);
    for (std::uint64_t id = 1; id <= count; ++id) network_.connections.at(id).send("pay\n");
    const Time first_fault = machine::now() + fault_after_;
    // One more comes while the suspects are being tried.
    const Time later = first_fault + 2s;
    run_until(later);
    network_.connections.at(count + 1).send("pay\n");
    run_until(first_fault + 55s);

    require(answered_at_.size() + deadly_.size() == count + 1, "unanswered: {} of {} have a reply",
            answered_at_.size(), count + 1);
    const Duration bystander = answered_at_.extract(count + 1).mapped() - later;
    Duration slowest{};
    for (const auto& [id, at] : answered_at_) slowest = std::max(slowest, at - first_fault);
    trace("{} faults, slowest {} ms, later {} ms", faults_, slowest / 1ms, bystander / 1ms);
    judge(std::max(slowest, bystander));
  }

 private:
  struct Step {
    engine::Claim claim;
    Time ends;
    bool faults;
  };
  struct Process {
    explicit Process(Schedule& host)
        : journal({.directory = host.folder_ / "store", .steps = true}, host.marks_, host.network_,
                  loaded),
          wire(host.network_, host.dice_),
          engine({.framing = Framing::delimiter("\n")}, wire, journal,
                 {.loaded = std::move(loaded),
                  .blame = {host.notes_, host.traces_, host.histories_},
                  .last_death = host.faults_ == 0 ? Death::blameless : Death::fault,
                  .now = machine::now(),
                  .faulted_thread = host.faulted_thread_}) {
      journal.set_sync_time(kSync);
    }

    ports::Loaded loaded;
    Journal journal;
    Wire wire;
    engine::Engine engine;
    std::vector<Step> steps;
  };

  void judge(Duration slowest) {
    tally_["faults"] += faults_;
    require(process_->engine.health().set_aside == deadly_.size(),
            "at large: a deadly message has not been set aside");
    if (deadly_.empty()) {
      require(slowest <= kAsAfterAKill, "one fault: a reply took {} ms", slowest / 1ms);
      return;
    }
    // Halving 300 suspects takes nine faults. Two come before that, and one convicts.
    const std::size_t most = thread_ == Thread::own ? 3 : 12;
    const std::size_t misled = thread_ == Thread::victims ? engine::Blame::kMostExcuses : 0;
    require(faults_ <= most * deadly_.size() + misled, "crash loop: {} faults", faults_);
    if (thread_ == Thread::own) {
      // Those that fault first are out of the way before the others are served.
      const Duration limit = deadly_.size() == 1 ? kAsAfterAKill + fault_after_ + kRestart : 5s;
      require(slowest <= limit, "late: a reply took {} ms", slowest / 1ms);
    } else if (thread_ == Thread::shared && deadly_.size() == 1) {
      require(slowest <= 6s, "slow search: a reply took {} ms", slowest / 1ms);
    }
  }

  void run_until(Time end) {
    while (machine::now() < end) {
      if (!process_) process_ = std::make_unique<Process>(*this);
      if (!turn()) {
        ++faults_;
        process_.reset();
        machine::advance_to(machine::now() + kRestart);
        continue;
      }
      Time due = std::min(
          {end, process_->engine.due(), process_->wire.due(), process_->journal.synced_at()});
      for (const Step& step : process_->steps) due = std::min(due, step.ends);
      if (process_->engine.has_event(machine::now())) due = {};
      machine::advance_to(std::max(due, machine::now() + 1ms));
    }
  }

  // False if the process faults.
  bool turn() {
    const Time now = machine::now();
    engine::Engine& engine = process_->engine;
    process_->wire.resume();
    engine.receive(now);
    do {
      while (const auto event = engine.take(now)) begin(*event);
    } while (engine.read(now));
    for (const Step& step : process_->steps) {
      if (step.ends <= now && !end(step)) return false;
    }
    std::erase_if(process_->steps, [&](const Step& step) { return step.ends <= now; });
    engine.save(now);
    for (const auto& [id, peer] : network_.connections) {
      if (!peer.received.empty()) answered_at_.emplace(id, now);
      const engine::Slot* const slot = engine.find(id);
      require(deadly_.contains(id) || slot == nullptr || !slot->is_set_aside(),
              "sound: the message of {} is set aside", id);
    }
    return true;
  }

  void begin(const engine::Event& event) {
    const std::uint64_t id = event.id.subject.id;
    const bool is_message = event.id.kind == Kind::message;
    const bool faults = is_message && (deadly_.contains(id) || (id == unlucky_ && faults_ == 0));
    const Duration time = faults ? fault_after_ : kBackEnd;
    traces_.at(event.note).thread = thread_ == Thread::shared ? 1 : static_cast<std::int32_t>(id);
    process_->steps.push_back({event, machine::now() + (is_message ? time : 0s), faults});
  }

  bool end(const Step& step) {
    if (step.faults) {
      const std::vector<Step>& all = process_->steps;
      const Step& victim = thread_ == Thread::victims ? all.back() : step;
      faulted_thread_ = traces_.at(victim.claim.note).thread;
      trace("faults, with {} steps out", all.size());
      return false;
    }
    engine::Transaction transaction;
    if (step.claim.id.kind == Kind::message) transaction.send(step.claim.id.subject.id, "paid\n");
    process_->engine.commit(step.claim, transaction, machine::now());
    return true;
  }

  Dice dice_;
  fs::path folder_;
  Tally& tally_;
  Network network_;
  Marks marks_;
  std::array<engine::BlameNote, 1024> notes_{};
  std::array<engine::BlameTrace, 1024> traces_{};
  std::array<engine::BlameHistory, 512> histories_{};
  Thread thread_ = static_cast<Thread>(dice_.below(3));
  Duration fault_after_ = dice_.one_in(2) ? 10ms : kBackEnd / 2;
  std::set<std::uint64_t> deadly_;
  std::uint64_t unlucky_ = 0;  // Its first delivery faults.
  std::size_t faults_ = 0;
  std::int32_t faulted_thread_ = 0;
  std::map<std::uint64_t, Time> answered_at_;
  std::unique_ptr<Process> process_;
};

}  // namespace

void run_schedule(std::uint64_t seed, Variant /*variant*/, const fs::path& folder, Tally& tally) {
  fs::remove_all(folder);
  fs::create_directory(folder);
  machine::reset(seed);
  Schedule(seed, folder, tally).run();
}

}  // namespace holdfast::simulated
