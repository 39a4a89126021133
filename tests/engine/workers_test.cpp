// Three stores of a gateway, in orders of events that the simulation's schedules seldom reach.
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <unistd.h>

#include <array>
#include <filesystem>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "courier.hpp"
#include "engine/engine.hpp"
#include "holdfast/error.hpp"
#include "journal.hpp"

namespace holdfast::simulated {
namespace {

using engine::Kind;
using testing::ElementsAre;

constexpr unsigned kWorkers = 3;

// What outlives one worker's processes.
struct Place {
  std::filesystem::path directory;
  Network network{.is_faulty = false};
  Marks marks;
  std::array<engine::BlameNote, 64> notes{};
  std::array<engine::BlameTrace, 64> traces{};
  std::set<unsigned> cannot_reach;
  bool is_down = false;
  bool takes_steps = true;
  bool accepts_loss = false;
};

class Process final : private ports::Courier {
 public:
  Process(Place& place, unsigned number, simulated::Courier::Roads& roads, Dice& dice)
      : place_(place),
        journal_({.directory = place.directory, .accepts_loss = place.accepts_loss}, place.marks,
                 place.network, loaded_),
        wire_(place.network, dice),
        courier_(roads, number, dice),
        engine_({.framing = Framing::delimiter("\n"),
                 .homes = engine::Homes{number, kWorkers},
                 .new_life = place.accepts_loss ? 1U : 0U,
                 .upstream_index = [](std::uint64_t) { return 0U; }},
                wire_, journal_,
                {.loaded = std::move(loaded_),
                 .blame = {place.notes, place.traces},
                 .now = machine::now(),
                 .courier = this}) {}

  engine::Engine& engine() { return engine_; }
  Journal& journal() { return journal_; }
  void begin_turn() {
    courier_.dial();
    wire_.resume();
    engine_.receive(machine::now());
    while (engine_.read(machine::now())) {
    }
  }

 private:
  [[nodiscard]] std::uint64_t route(unsigned worker) const override {
    return place_.cannot_reach.contains(worker) ? 0 : courier_.route(worker);
  }
  void send(unsigned worker, std::string_view parcel) override { courier_.send(worker, parcel); }
  std::optional<std::string> receive() override { return courier_.receive(); }

  Place& place_;
  ports::Loaded loaded_;
  Journal journal_;
  Wire wire_;
  simulated::Courier courier_;
  engine::Engine engine_;
};

// The book has each message and time-out with its mark. "pay" puts a row at worker 2, sets the
// state and sends to the link, and "state" notes the state. "roam" reads a key of worker 1, then of
// worker 0, and then of worker 2.
class Workers : public testing::Test {
 protected:
  Workers() {
    std::filesystem::create_directory(folder_);
    machine::reset(1);
    for (unsigned each = 0; each < kWorkers; ++each) {
      places[each].directory = folder_ / std::to_string(each);
    }
    run_for(1s);
  }
  ~Workers() override {
    processes_ = {};
    std::filesystem::remove_all(folder_);
  }

  Connection& connect(unsigned worker, bool upstream, std::optional<Sender::Path> path = {}) {
    const std::uint64_t id = ++last_id_;
    Connection& peer = places[worker].network.connections[id] = {.id = id, .upstream = upstream};
    if (path) peer.sender = std::make_unique<Sender>(peer, 1, *path);
    run_for(1s);
    return peer;
  }

  void kill(unsigned worker) {
    processes_[worker].reset();
    places[worker].is_down = true;
  }

  void slow_down_disk(unsigned worker) { processes_[worker]->journal().set_sync_time(100ms); }

  void put_time_out(Duration delay) {
    engine::Engine& engine = processes_[2]->engine();
    engine::Transaction transaction;
    transaction.put(key_, "time-out\n", delay);
    ASSERT_TRUE(engine.commit(engine.begin(0, machine::now()), transaction, machine::now()));
  }

  void run_for(Duration time) {
    for (const Time end = machine::now() + time; machine::now() < end;) {
      machine::advance_to(machine::now() + 10ms);
      for (unsigned each = 0; each < kWorkers; ++each) turn(each);
    }
  }

  std::array<Place, kWorkers> places;
  std::vector<std::string> book;

 private:
  static std::string key_at_home_in(unsigned worker) {
    std::string key = "key";
    while (engine::Homes{0, kWorkers}.of_key(key) != worker) key += '+';
    return key;
  }

  void turn(unsigned worker) {
    Place& place = places[worker];
    for (const auto& [id, peer] : place.network.connections) {
      if (peer.sender) peer.sender->step();
    }
    if (place.is_down) return;
    std::unique_ptr<Process>& process = processes_[worker];
    if (!process) process = std::make_unique<Process>(place, worker, roads_, dice_);
    process->begin_turn();
    engine::Engine& engine = process->engine();
    while (const auto event = place.takes_steps ? engine.take(machine::now()) : std::nullopt) {
      engine.commit(*event, handle(engine, *event), machine::now());
    }
    engine.save(machine::now());
  }

  engine::Transaction handle(engine::Engine& engine, const engine::Event& event) {
    engine::Transaction step;
    if ((event.visit && event.visit->kind != Kind::message) || event.bytes[0] == 'x') return step;
    std::string line(event.bytes.substr(0, event.bytes.size() - 1));
    if (line == "roam" && moves_ < 3) {
      step.rely_on(key_at_home_in(std::array{1, 0, 2}.at(moves_++)), 0);
      return step;
    }
    if (line == "pay") {
      step.put(key_, "");
      step.set_state(event.visit->connection, "paid");
      step.send(engine.gateway()->links().to(0).value().connection, "debit\n");
    }
    if (line == "state") line += fmt::format(" {}", event.state);
    book.push_back(line + (event.may_overtake ? " ahead" : "") + (event.overtaken ? " late" : ""));
    return step;
  }

  std::filesystem::path folder_ = fmt::format("/dev/shm/holdfast-workers-{}", getpid());
  const std::string key_ = key_at_home_in(2);
  Dice dice_{1};
  Courier::Roads roads_{.is_faulty = false};
  std::uint64_t last_id_ = 0;
  std::size_t moves_ = 0;
  std::array<std::unique_ptr<Process>, kWorkers> processes_;
};

TEST_F(Workers, InputThatItsStoreHasStoppedWaitingForIsLateWithoutMoving) {
  Connection& terminal = connect(0, false);
  places[0].takes_steps = false;
  terminal.send("answer\n");
  put_time_out(1s);
  run_for(35s);
  kill(0);
  places[0].is_down = false;
  places[0].takes_steps = true;
  run_for(1s);
  terminal.send("next\n");
  run_for(1s);
  EXPECT_THAT(book, ElementsAre("time-out ahead", "answer late", "next"));
}

TEST_F(Workers, ATimeOutWaitsForASecondMoveAndIsMarkedForAThird) {
  connect(0, true).send("roam\n");
  places[0].takes_steps = places[1].takes_steps = false;
  put_time_out(1s);
  run_for(2s);
  places[0].takes_steps = true;
  run_for(1s);
  EXPECT_THAT(book, ElementsAre());
  places[0].takes_steps = false;
  places[1].takes_steps = true;
  run_for(1s);
  places[0].takes_steps = true;
  run_for(1s);
  EXPECT_THAT(book, ElementsAre("time-out ahead", "roam late"));
}

// After a crash the step would come again, and might then read the row's key.
TEST_F(Workers, ATimeOutWaitsUntilAnAnswerThatStayedAtItsLinkIsDurable) {
  connect(0, true).send("answer\n");
  places[0].takes_steps = false;
  put_time_out(1s);
  run_for(2s);
  slow_down_disk(0);
  places[0].takes_steps = true;
  run_for(90ms);
  EXPECT_THAT(book, ElementsAre("answer"));
  run_for(100ms);
  EXPECT_THAT(book, ElementsAre("answer", "time-out"));
}

TEST_F(Workers, AStoreProbesItsUpstreamForAnotherStoresDeadline) {
  Connection& issuer = connect(0, true, Sender::Path{.delay = 40ms});
  put_time_out(2s);
  kill(0);
  issuer.send("answer\n");
  run_for(1s);
  places[0].is_down = false;
  run_for(1500ms);
  EXPECT_THAT(book, ElementsAre("answer", "time-out"));
}

TEST_F(Workers, ADeadlineWaitsForWhatAnotherStoresTerminalHasInItsBuffer) {
  Connection& terminal = connect(0, false, Sender::Path{.delay = 100ms, .window = 3000});
  put_time_out(1s);
  kill(0);
  for (int each = 0; each < 10; ++each) terminal.send(std::string(999, 'x') + "\n");
  terminal.send("answer\n");
  run_for(3s);
  places[0].is_down = false;
  run_for(4s);
  EXPECT_THAT(book, ElementsAre("answer", "time-out"));
}

TEST_F(Workers, ATerminalsNextStepWaitsUntilTheLinksStoreHasItsSend) {
  const Connection& issuer = connect(1, true);
  places[2].cannot_reach = {1};
  connect(0, false).send("pay\nstate\n");
  run_for(1s);
  EXPECT_THAT(book, ElementsAre("pay"));
  places[2].cannot_reach = {};
  run_for(1s);
  EXPECT_THAT(book, ElementsAre("pay", "state paid"));
  EXPECT_EQ(issuer.received, "debit\n");
}

TEST_F(Workers, AStepThatHasBeenToTheLinkComesHomeBehindItsOwnEffects) {
  const Connection& issuer = connect(1, true);
  places[2].cannot_reach = {0};
  connect(0, false).send("pay\nstate\n");
  run_for(1s);
  EXPECT_EQ(issuer.received, "debit\n");
  places[2].cannot_reach = {};
  run_for(1s);
  EXPECT_THAT(book, ElementsAre("pay", "state paid"));
}

TEST_F(Workers, ATerminalIsResetIfItsStepGoesToALinksStoreAmidTheNewsOfItsLoss) {
  kill(1);
  std::filesystem::remove_all(places[1].directory);
  places[1] = {.directory = places[1].directory, .cannot_reach = {2}, .accepts_loss = true};
  connect(1, true);
  Connection& terminal = connect(0, false);
  terminal.send("pay\n");
  run_for(1s);
  ASSERT_FALSE(terminal.error);
  places[1].cannot_reach = {};
  run_for(1s);
  EXPECT_EQ(terminal.error, Errc::aborted);
}

}  // namespace
}  // namespace holdfast::simulated
