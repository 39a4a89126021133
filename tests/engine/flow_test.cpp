// When records are offered again, when a step waits for the disk, and when a drain may close a
// session.
#include "bench.hpp"

namespace holdfast::simulated {
namespace {

using engine::Event;
using engine::Kind;
using engine::Transaction;

using Records = Bench;

TEST_F(Records, AreOfferedAgainAtOnceUnlessTheReaderTookNone) {
  std::size_t limit = 0;
  std::size_t calls = 0;
  std::size_t taken = 0;
  program = [&](const Event& event, Transaction& transaction) {
    for (int left = event.id.kind == Kind::opened ? 5000 : 0; left > 0; --left) {
      transaction.append_record(event.id.subject.id, "record");
    }
    if (event.id.kind != Kind::records) return;
    ++calls;
    transaction.consume(std::min(limit, event.records.size()));
    taken += transaction.consumed();
  };
  connect();
  run_for(1s);
  EXPECT_LE(calls, 200U);
  limit = 10;
  run_for(1s);  // A turn takes 1 ms.
  EXPECT_EQ(taken, 5000U);
}

TEST_F(Records, HoldNoOtherWorkerBackForAsLongAsTheLoopIsBusy) {
  program = [&](const Event& event, Transaction& transaction) {
    if (event.id.kind == Kind::message) transaction.append_record(event.id.subject.id, "record");
    if (event.id.kind == Kind::records) transaction.consume(event.records.size());
  };
  Connection& peer = connect();
  run_for(1s);
  network.readers_rests = 0;
  for (int left = 20; left > 0; --left) {
    peer.send("pay\n");
    machine::advance_to(machine::now() + 100ms);  // So that each turn finishes a batch.
    turn();
  }
  EXPECT_GE(network.readers_rests, 20);
}

using StoreFirst = Bench;

TEST_F(StoreFirst, AStepThatWasGivenOutComesAgainEvenIfItsConnectionEndsInTheCrash) {
  options.style = engine::Options::Style::steps;
  options.store_first = true;
  Connection& terminal = connect();
  std::vector<std::string> seen;
  program = [&](const Event& event, Transaction&) {
    const bool is_new = std::ranges::count(seen, event.bytes) == 0;
    if (event.id.kind == Kind::message) seen.emplace_back(event.bytes);
    if (event.bytes != "pay\n" || !is_new) return;
    terminal.end(std::make_error_code(std::errc::connection_reset));
    throw Crash();
  };
  crash_as = engine::Death::killed;
  terminal.send("hello\n");
  run_for(1s);
  terminal.send("pay\n");
  run_for(1s);
  EXPECT_EQ(seen, (std::vector<std::string>{"hello\n", "pay\n", "pay\n"}));
}

class Drains : public Bench {
 protected:
  Drains() {
    options.framing = Framing::delimiter("\x1c\r");
    program = [](const Event& event, Transaction& transaction) {
      if (event.id.kind == Kind::message) transaction.send(event.id.subject.id, "ok");
    };
  }
  bool may_close_after(Duration time) {
    run_for(time);
    return engine().find(terminal.id)->is_between_messages(machine::now());
  }

  Connection& terminal = connect();
};

TEST_F(Drains, DoNotWaitForASpareLineEnd) {
  terminal.send("pay\x1c\r\n");
  EXPECT_TRUE(may_close_after(100ms));
  terminal.send("p");
  EXPECT_FALSE(may_close_after(100ms));
}

TEST_F(Drains, WaitForAPartOfAMessageUntilItHasStoodStillForHalfAMinute) {
  terminal.send("pay\x1c\rp");
  EXPECT_FALSE(may_close_after(29s));
  terminal.send("a");
  EXPECT_FALSE(may_close_after(29s));
  EXPECT_TRUE(may_close_after(2s));
}

}  // namespace
}  // namespace holdfast::simulated
