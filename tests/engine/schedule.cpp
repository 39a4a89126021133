#include "schedule.hpp"

#include <algorithm>
#include <array>
#include <memory>
#include <optional>

#include "application.hpp"
#include "holdfast/error.hpp"
#include "journal.hpp"
#include "peers.hpp"
#include "places.hpp"

namespace holdfast::simulated {
namespace {

namespace fs = std::filesystem;
using engine::Death;

// With more, kills alone could make a suspect look guilty.
constexpr std::uint64_t kMostFaults = 4;
constexpr int kMostQuietTurns = 20'000;

// What outlives the server's processes.
struct Host {
  explicit Host(std::uint64_t seed) : dice(seed) {}

  Dice dice;
  Network network;
  Time served_at = kNever;
  Marks marks;
  std::array<engine::BlameNote, 1024> notes{};
  std::array<engine::BlameTrace, 1024> traces{};
  std::array<engine::BlameHistory, 512> histories{};
  std::int32_t faulted_thread = 0;
  bool has_steps = !dice.one_in(3);
  engine::Options options{
      .style = has_steps ? engine::Options::Style::steps : engine::Options::Style::callbacks,
      .framing =
          has_steps || dice.one_in(2) ? std::optional(Framing::delimiter("\n")) : std::nullopt,
      .per_connection = has_steps && dice.one_in(2) ? 3U : 1U,
      .half_close = !has_steps || dice.one_in(2),
      .takes_resumed = !has_steps && dice.one_in(2),
      .max_record_backlog = !has_steps && dice.one_in(2) ? 64U : 1U << 30,
      .most_waiting = dice.one_in(2) ? 16U : 4096U,
      .on_log = [](std::string_view line) { trace("logs: {}", line); }};
  Checker checker{network, options};
  Habits habits{.longest_step = has_steps ? std::array{0ms, 300ms, 4000ms}[dice.below(3)] : 0ms,
                .forwards_records = dice.one_in(2),
                .has_bug = dice.one_in(4),
                .bug_throws = !has_steps && dice.one_in(2),
                .back_end_returns = machine::now() + dice.up_to(6s)};
};

struct Process {
  Process(Host& host, const Journal::Start& start, Death last_death)
      : journal(start, host.marks, host.network, loaded),
        wire(host.network, host.dice),
        engine(host.options, wire, journal,
               {.loaded = std::move(loaded),
                .blame = {host.notes, host.traces, host.histories},
                .last_death = last_death,
                .now = machine::now(),
                .outage_began = std::exchange(host.served_at, machine::now()),
                .faulted_thread = host.faulted_thread}),
        application(engine, host.checker, host.habits, host.dice) {
    wire.resume();
    if (wire.has_judged_all()) journal.note_all_judged();
    engine.receive(machine::now());
  }

  [[nodiscard]] Time due() {
    if (engine.has_event(machine::now())) return {};
    const Time records = engine.records_due() > machine::now() ? engine.records_due() : kNever;
    return std::min({wire.due(), engine.due(), records, journal.synced_at(), application.due()});
  }

  ports::Loaded loaded;
  Journal journal;
  Wire wire;
  engine::Engine engine;
  Application application;
};

class Schedule : Host {
 public:
  Schedule(std::uint64_t seed, Variant variant, const fs::path& folder, Tally& tally)
      : Host(seed), folder_(folder), tally_(tally) {
    if (variant.has_limit) options.order_limit = 3s;
    options.store_first = variant.stores_first && options.has_steps();
    if (variant.has_doubt) network.doubt_time = 3s;
    network.lets_sleep = variant.has_sleepers;
    network.has_senders = variant.has_senders;
    if (!variant.has_senders) return;
    habits.has_bug = false;
  }

  void run() {
    const std::uint64_t turns = 40 + dice.below(120);
    for (std::uint64_t left = turns; left > 0; --left) {
      if (dice.one_in(3)) peers_.act();
      if (dice.one_in(turns / 2)) back_up();
      if (process_ && dice.below(left) < faults_left_) strike();
      turn();
      pass_time(machine::now() + dice.up_to(400ms));
    }
    network.is_faulty = false;
    run_until_quiet();
    peers_.all_leave();
    run_until_quiet();
    tally_["late verdicts"] += network.late_verdicts;
    // What counts is what the store has.
    die(Death::orderly);
    run_until_quiet();
    checker.ended(process_->engine.rows());
    tally_["commits"] += checker.history().size();
    tally_["undelivered"] += process_->engine.rows().list("holdfast/").size();
  }

 private:
  [[nodiscard]] fs::path store() const { return folder_ / "store"; }

  // To learn whether records are due, the process may have to read them.
  [[nodiscard]] Time due() try {
    return std::min(peers_.due(), process_ ? process_->due() : restart_at_);
  } catch (const std::system_error& error) {
    die_of(error);
    return due();
  }

  void die_of(const std::system_error& error) {
    require(machine::now() < reads_may_fail_until_, "failed: {}", error.what());
    die(Death::blameless);
  }

  // Each step has a thread of its own. tests/suspects has the other cases.
  void die_of(const Crash& crash) {
    traces.at(crash.note).thread = ++faulted_thread;
    die(Death::fault);
  }

  void pass_time(Time latest) {
    machine::advance_to(std::max(machine::now() + 10us, std::min(due(), latest)));
  }

  void run_until_quiet() {
    for (int left = kMostQuietTurns;; --left) {
      require(left > 0, "liveness: the work never ends");
      turn();
      if (due() == kNever) return;
      pass_time(kNever);
    }
  }

  void turn() try {
    peers_.answer();
    if (!process_ && machine::now() >= restart_at_) {
      require(start({}), "refused: the store that served last was not admitted");
    }
    if (!process_) return;
    process_->wire.resume();
    process_->engine.receive(machine::now());
    const std::size_t before = checker.history().size();
    process_->application.run();
    is_ambushed(before) ? kill(false) : save();
  } catch (const Crash& crash) {
    ++tally_["crashes"];
    habits.has_bug = !dice.one_in(10);  // The operator rolls back.
    die_of(crash);
  } catch (const engine::UnfitRelease&) {
    ++tally_["unfit releases"];
    checker.gave_up();
    habits.has_bug = dice.one_in(2);  // The operator may roll back.
    die(Death::blameless);
  } catch (const std::system_error& error) {
    die_of(error);
  }

  // A fault at a random time would seldom meet the commit of a rare kind of event.
  bool is_ambushed(std::size_t first_new) {
    const auto is_awaited = [&](const Commit& each) { return each.event.kind == ambushed_kind_; };
    const bool strikes =
        network.is_faulty && faults_left_ > 0 && dice.one_in(2) &&
        std::ranges::any_of(std::span(checker.history()).subspan(first_new), is_awaited);
    faults_left_ -= strikes ? 1 : 0;
    return strikes;
  }

  void save() {
    const bool stalls = network.is_faulty && dice.one_in(50);
    process_->journal.set_sync_time(dice.up_to(stalls ? 8s : 20ms));
    const Journal& journal = process_->journal;
    const auto [started, finished] = std::pair(journal.started(), journal.finished());
    process_->engine.save(machine::now());
    if (journal.finished() > finished) checker.batch_is_released();
    if (journal.started() == started) return;
    trace("starts a batch");
    checker.batch_has_started();
    tally_["stalls"] += stalls ? 1 : 0;
  }

  // False if the store is refused. `history` is of the copy that is in place.
  bool start(Journal::Start how, const History* history = nullptr) try {
    how.directory = store();
    if (mirrored_) how.mirror = store() / store::kInnerMirror;
    how.steps = has_steps;
    trace("starts: steps {}, framing {}, takeover {}, accepts {}", has_steps,
          options.framing.has_value(), how.takes_over, how.accepts_loss);
    if (last_death_ != Death::fault) checker.may_be_mended();
    process_ = std::make_unique<Process>(static_cast<Host&>(*this), how, last_death_);
    checker.started(history != nullptr ? *history : checker.history(), process_->engine.rows(),
                    how.accepts_loss);
    return true;
  } catch (const Refused&) {
    return false;
  }

  void die(Death death) {
    trace("dies: {}", static_cast<int>(death));
    if (process_) last_death_ = death;
    process_.reset();
    machine::revive_disk();
    restart_at_ = machine::now() + dice.up_to(dice.one_in(4) ? 5s : 100ms);
  }

  void strike() {
    --faults_left_;
    if (machine::now() < reads_may_fail_until_) return;
    switch (dice.below(8)) {
      case 0:
        return fail_reads();
      case 1:
        return take_over();
      case 2:
        return lose_power();
      case 3:
      case 4:
        return restore();
      default:
        return kill(false);
    }
  }

  // It strikes a little later, somewhere in a turn or in the writing of its batch.
  void kill(bool power_fails) {
    ++tally_["kills"];
    const int changes = static_cast<int>(dice.below(4));
    machine::doom_disk(changes, static_cast<int>(dice.below(4)), power_fails);
    try {
      process_->application.run();
      save();
    } catch (const Crash& crash) {
      return die_of(crash);
    } catch (const std::system_error& error) {
      // An erasure has met the doomed disk, which is how the kill shows.
      require(error.code() == std::errc::io_error, "failed: {}", error.what());
    }
    die(Death::killed);
  }

  void fail_reads() {
    ++tally_["read failures"];
    if (dice.one_in(2)) kill(false);
    const Time end = (process_ ? machine::now() : restart_at_) + dice.up_to(3s);
    machine::fail_reads_until(end);
    reads_may_fail_until_ = end + 1s;
  }

  void lose_power() {
    ++tally_["power failures"];
    kill(true);
    for (const fs::path& copy : {store(), store() / store::kInnerMirror})
      fs::remove(copy / "lease");
    for (auto& [id, peer] : network.connections) peer.end(Errc::rebooted);
    ++marks.boot;
    notes = {};
    checker.rebooted();
    if (dice.one_in(2)) network.address_comes = restart_at_ + dice.up_to(3s);
  }

  // The predecessor was only frozen, and goes on for a moment.
  void take_over() {
    ++tally_["takeovers"];
    const std::unique_ptr<Process> frozen = std::move(process_);
    frozen->wire.fence();
    machine::advance_to(machine::now() + 1ms + dice.up_to(3s));
    last_death_ = Death::killed;
    require(start({.takes_over = true}), "refused: a takeover was not admitted");
    frozen->journal.set_sync_time({});
    try {
      frozen->engine.receive(machine::now());
      if (frozen->journal.synced_at() > machine::now() && frozen->engine.is_syncing()) return;
      frozen->journal.append_record(1, "from a fenced process");
      frozen->engine.save(machine::now());
      require(!frozen->journal.finish_batch(), "fence: a replaced process has written");
    } catch (const store::Fenced&) {
      ++tally_["fenced writes"];
    }
  }

  void back_up() {
    if (!process_) return;
    fs::remove_all(folder_ / "backup");
    fs::copy(store(), folder_ / "backup", fs::copy_options::recursive);
    backup_ = checker.history();
  }

  // If the copy is refused, the operator either goes back or accepts the loss.
  void restore() {
    dice.one_in(2) ? lose_power() : kill(false);
    const std::optional<History> history = std::exchange(backup_, {});
    if (!history) return;
    machine::advance_to(restart_at_ + 1ms);
    fs::remove_all(folder_ / "real");
    fs::rename(store(), folder_ / "real");
    fs::rename(folder_ / "backup", store());
    if (start({}, &*history)) return;
    ++tally_["refusals"];
    if (dice.one_in(2)) {
      ++tally_["accepted losses"];
      start({.accepts_loss = true}, &*history);
      // Until its first batch is durable, it would be refused again.
      process_->engine.save(machine::now());
      return;
    }
    fs::remove_all(store());
    fs::rename(folder_ / "real", store());
  }

  fs::path folder_;
  Tally& tally_;
  bool mirrored_ = dice.one_in(2);
  std::uint64_t faults_left_ = dice.below(kMostFaults + 1);
  engine::Kind ambushed_kind_ = static_cast<engine::Kind>(dice.below(20));  // Half are no kind.
  Peers peers_{network, dice};
  std::unique_ptr<Process> process_;
  Death last_death_ = Death::orderly;
  Time restart_at_;
  Time reads_may_fail_until_;
  std::optional<History> backup_;
};

}  // namespace

void run_schedule(std::uint64_t seed, Variant variant, const fs::path& folder, Tally& tally) {
  fs::remove_all(folder);
  fs::create_directory(folder);
  machine::reset(seed);
  if (variant.has_places) return run_places(seed, folder, tally);
  Schedule(seed, variant, folder, tally).run();
}

}  // namespace holdfast::simulated
