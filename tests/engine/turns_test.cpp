// No session keeps the others from their turns.
#include "bench.hpp"

namespace holdfast::simulated {
namespace {

using engine::Event;
using engine::Kind;
using engine::Transaction;

using Turns = Bench;

// The bulk budget after a sync of 5 ms and so many of 100 ms.
std::size_t budget_after(std::chrono::seconds outage, int long_syncs) {
  engine::Batches batches(std::uint64_t{1} << 30);
  engine::Time now{1h};
  batches.expect_backlogs(now, outage);
  for (int i = 0; i <= long_syncs; ++i) {
    batches.start(now);
    batches.finish(now += i == 0 ? 5ms : 100ms);
  }
  return batches.bulk_budget();
}

TEST(Batches, AFullDiskDoesNotLengthenThemWhileAnOutagesBacklogsAreWorkedOff) {
  EXPECT_EQ(budget_after(20s, 40), 5000 * 256);
  EXPECT_EQ(budget_after(20s, 60), 8 << 20);
  EXPECT_EQ(budget_after(0s, 40), 8 << 20);
}

TEST_F(Turns, APartOfARequestIsOfferedOnceWhateverItsCallbackUnpauses) {
  options.framing.reset();
  int offers = 0;
  program = [&](const Event& event, Transaction& transaction) {
    if (event.id.kind != Kind::input || ++offers > 100) return;
    transaction.pause_input(event.id.subject.id, true);
    for (const auto& [id, peer] : network.connections) transaction.pause_input(id, false);
  };
  connect().send("half");
  connect().send("half");
  run_for(1s);
  EXPECT_EQ(offers, 2);
}

TEST_F(Turns, ARequestThatTakesTwoShortReadsDoesNotWaitBehindUploads) {
  options.framing.reset();
  for (int i = 0; i < 4; ++i) connect();
  Connection& terminal = connect();
  std::size_t offered = 0;
  program = [&](const Event& event, Transaction& transaction) {
    if (event.id.kind != Kind::input) return;
    if (event.id.subject.id == terminal.id) offered += event.bytes.size();
    transaction.consume(event.bytes.size());
  };
  run_for(1s);
  for (auto& [id, peer] : network.connections) {
    peer.send(id == terminal.id ? "headbody" : std::string(1 << 20, 'x'));
  }
  terminal.longest_read = 4;
  turn();
  EXPECT_EQ(offered, 8);
}

TEST_F(Turns, ADueRowAndARecordThatKeepFailingShowInTheHealth) {
  bool is_mended = false;
  program = [&](const Event& event, Transaction& transaction) {
    if (event.id.kind == Kind::opened) {
      transaction.put("row", "value", 1s);
      transaction.append_record(event.id.subject.id, "record");
    }
    if ((event.id.kind == Kind::due || event.id.kind == Kind::records) && !is_mended) {
      throw Exception();
    }
    transaction.consume(event.records.size());
  };
  connect();
  run_for(10s);
  EXPECT_EQ(engine().health().set_aside, 2);
  EXPECT_TRUE(engine().health().records_are_paused);
  is_mended = true;
  run_for(2s);
  EXPECT_EQ(engine().health().set_aside, 0);
}

TEST_F(Turns, UnpausingOffersTheInputAlthoughAnEarlierProcessPausedIt) {
  options.framing.reset();
  Connection& terminal = connect();
  Connection& issuer = connect();
  int offers = 0;
  program = [&](const Event& event, Transaction& transaction) {
    if (event.id.kind != Kind::input) return;
    if (event.id.subject.id == issuer.id) {
      transaction.consume(event.bytes.size());
      transaction.pause_input(terminal.id, false);
    } else if (++offers == 1) {
      transaction.pause_input(terminal.id, true);
    }
  };
  terminal.send("pay");
  run_for(1s);
  die(engine::Death::blameless);
  run_for(1s);
  ASSERT_EQ(offers, 2);
  issuer.send("approved");
  run_for(1s);
  EXPECT_EQ(offers, 3);
}

TEST_F(Turns, AnUploadGetsItsShareOfLongTurns) {
  options.framing.reset();
  Connection& uploader = connect();
  std::size_t taken = 0;
  program = [&](const Event& event, Transaction& transaction) {
    if (event.id.kind != Kind::input) return;
    taken += event.bytes.size();
    transaction.consume(event.bytes.size());
  };
  run_for(1s);
  uploader.send(std::string(3 * engine::Batches::kBulkRead, 'x'));
  machine::advance_to(machine::now() + 20ms);
  turn();
  EXPECT_EQ(taken, 3 * engine::Batches::kBulkRead);
}

TEST_F(Turns, AQuickReaderKeepsUpWithLongTurns) {
  constexpr std::size_t kInATurn = 4000;  // A call gets 1,024 at most.
  options.takes_records = true;
  Connection& terminal = connect();
  std::size_t backlog = 0;
  program = [&](const Event& event, Transaction& transaction) {
    if (event.id.kind == Kind::records) {
      backlog -= event.records.size();
      transaction.consume(event.records.size());
    }
    if (event.id.kind != Kind::message) return;
    for (std::size_t count = 0; count < kInATurn; ++count, ++backlog) {
      transaction.append_record(terminal.id, std::string(200, 'r'));
    }
  };
  run_for(1s);
  for (int count = 0; count < 10; ++count) {
    terminal.send("many\n");
    machine::advance_to(machine::now() + 50ms);
    turn();
  }
  EXPECT_GE(backlog, kInATurn);
  EXPECT_LE(backlog, 3 * kInATurn);  // The last batch, the one before, and a short rest.
}

TEST_F(Turns, ALongRequestIsReadWhileDownloadsFillEveryBatch) {
  const std::string piece(engine::Batches::kBulkRead, 'x');
  const std::string request = std::string(40'000, 'r') + "\n";
  bool was_handled = false;
  program = [&](const Event& event, Transaction& transaction) {
    was_handled |= event.bytes == request;
    if (event.id.kind == Kind::drained || event.bytes == "download\n") {
      transaction.send(event.id.subject.id, piece);
    }
  };
  for (int count = 0; count < 8; ++count) connect().send("download\n");
  run_for(10ms);
  connect().send(request);
  run_for(10ms);
  EXPECT_TRUE(was_handled);
}

}  // namespace
}  // namespace holdfast::simulated
