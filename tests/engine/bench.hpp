// The engine on the simulation's wire and store, driven by a test instead of a schedule.
#pragma once

#include <gtest/gtest.h>
#include <unistd.h>

#include <array>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "engine/engine.hpp"
#include "holdfast/error.hpp"
#include "journal.hpp"
#include "ports/undelivered.hpp"

namespace holdfast::simulated {

class Bench : public testing::Test {
 protected:
  // The program may throw these. Only a handler can throw the first.
  struct Exception : std::exception {};
  struct Crash : std::exception {};

  Bench() {
    std::filesystem::create_directory(folder_);
    machine::reset(1);
    network.is_faulty = false;
  }
  ~Bench() override {
    process_.reset();
    std::filesystem::remove_all(folder_);
  }

  Connection& connect(bool upstream = false) {
    const std::uint64_t id = 1 + network.connections.size();
    return network.connections[id] = {.id = id, .upstream = upstream};
  }

  // Starts a process if there is none.
  engine::Engine& engine() {
    if (!process_) process_ = std::make_unique<Process>(*this);
    return process_->engine;
  }

  void die(engine::Death death) {
    process_.reset();
    last_death_ = death;
  }

  void reboot() {
    die(engine::Death::blameless);
    for (auto& [id, peer] : network.connections) peer.end(Errc::rebooted);
    ++marks_.boot;
    served_at_ = order::kLongAgo;
    notes_ = {};
  }

  void turn() try {
    machine::advance_to(machine::now() + 1ms);
    const Time now = machine::now();
    engine().receive(now);
    handle_all(now);
    while (engine().read(now)) handle_all(now);
    engine().save(served_at_ = now);
    process_->wire.resume();
  } catch (const Crash&) {
    ++crashes;
    die(crash_as);
  }

  void run_for(Duration time) {
    for (const Time end = machine::now() + time; machine::now() < end;) {
      turn();
      if (!process_) continue;
      machine::advance_to(
          std::min({end, engine().due(), process_->wire.due(), process_->journal.synced_at()}));
    }
  }

  std::vector<std::string> undelivered() {
    std::vector<std::string> values;
    for (const auto* row : engine().rows().list(ports::kUndelivered)) {
      values.emplace_back(row->value);
    }
    return values;
  }

  Network network;
  engine::Options options{.style = engine::Options::Style::callbacks,
                          .framing = Framing::delimiter("\n"),
                          .takes_input_at_close = true};
  std::function<void(const engine::Event&, engine::Transaction&)> program;
  bool takes_events = true;
  int crashes = 0;
  engine::Death crash_as = engine::Death::fault;

 private:
  struct Process {
    explicit Process(Bench& bench)
        : journal({.directory = bench.folder_ / "store", .steps = bench.options.has_steps()},
                  bench.marks_, bench.network, loaded),
          wire(bench.network, bench.dice_),
          engine(bench.options, wire, journal,
                 {.loaded = std::move(loaded),
                  .blame = {bench.notes_, bench.traces_, bench.histories_},
                  .last_death = bench.last_death_,
                  .now = machine::now(),
                  .outage_began = bench.served_at_}) {
      wire.resume();
    }

    ports::Loaded loaded;
    Journal journal;
    Wire wire;
    engine::Engine engine;
  };

  void handle_all(Time now) {
    while (const auto event = takes_events ? engine().take(now) : std::nullopt) {
      engine::Transaction transaction;
      try {
        if (program) program(*event, transaction);
        engine().commit(*event, transaction, now);
      } catch (const Exception&) {
        engine().fail(*event, "as asked", now);
      }
    }
  }

  std::filesystem::path folder_ = fmt::format("/dev/shm/holdfast-bench-{}", getpid());
  Dice dice_{1};
  Marks marks_;
  Time served_at_ = order::kLongAgo;
  std::array<engine::BlameNote, 64> notes_{};
  std::array<engine::BlameTrace, 64> traces_{};
  std::array<engine::BlameHistory, 32> histories_{};
  engine::Death last_death_ = engine::Death::blameless;
  std::unique_ptr<Process> process_;
};

}  // namespace holdfast::simulated
