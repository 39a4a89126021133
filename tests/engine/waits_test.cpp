// A deadline waits for all earlier input, and is marked if that wait has to end.
#include <gmock/gmock.h>

#include "bench.hpp"
#include "holdfast/error.hpp"

namespace holdfast::simulated {
namespace {

using engine::Death;
using engine::Event;
using engine::Kind;
using engine::Transaction;
using testing::ElementsAre;
using testing::IsEmpty;

// The book has each deadline, and each message that is no command, with its marks.
class Waits : public Bench {
 protected:
  Waits() {
    program = [this](const Event& event, Transaction& transaction) { handle(event, transaction); };
  }

  Connection& open(bool upstream = false) {
    Connection& peer = connect(upstream);
    run_for(100ms);
    return peer;
  }
  void unpause(const Connection& peer) {
    Transaction transaction;
    transaction.pause_input(peer.id, false);
    engine().commit(engine().begin(0, machine::now()), transaction, machine::now());
    run_for(1s);
  }

  std::vector<std::string> book;
  bool answers_crash = false;
  bool answers_throw = false;

 private:
  void handle(const Event& event, Transaction& transaction) {
    const std::uint64_t id = event.id.subject.id;
    if (event.id.kind == Kind::timer) {
      transaction.pause_input(id, false);
      return enter("timer", event);
    }
    if (event.id.kind == Kind::due) return enter("time-out", event);
    if (event.id.kind != Kind::message) return;
    if (event.body == "pay") return transaction.put("payment", "", 2s);
    if (event.body == "timer") return transaction.set_timer(id, 2s);
    if (event.body == "own timer") return transaction.set_own_timer(id, 2s);
    if (event.body == "pause") return transaction.pause_input(id, true);
    if (event.body == "download") return transaction.send(id, std::string(1000, 'x'));
    if (event.body == "answer") {
      if (answers_crash) throw Crash();
      if (answers_throw) throw Exception();
      transaction.erase("payment");
    }
    enter(event.body, event);
  }
  void enter(std::string_view what, const Event& event) {
    book.push_back(fmt::format("{}{}{}", what, event.may_overtake ? " ahead" : "",
                               event.overtaken ? " late" : ""));
  }
};

TEST_F(Waits, ATimerWaitsForHeartbeatsBehindADownloadOfAnyLength) {
  Connection& terminal = open();
  terminal.reads_up_to = 0;
  terminal.send("timer\ndownload\nheartbeat\n");
  for (; terminal.reads_up_to < 1000; terminal.reads_up_to += 100) {
    run_for(20s);
    ASSERT_THAT(book, IsEmpty());
  }
  run_for(1s);
  EXPECT_THAT(book, ElementsAre("heartbeat", "timer"));
}

TEST_F(Waits, APeerThatReadsNothingHoldsItsOwnTimerBackForHalfAMinute) {
  Connection& terminal = open();
  terminal.reads_up_to = 0;
  terminal.send("timer\ndownload\nheartbeat\n");
  run_for(28s);
  ASSERT_THAT(book, IsEmpty());
  run_for(4s);
  terminal.reads_up_to = 1000;
  run_for(1s);
  terminal.send("next\n");
  run_for(1s);
  EXPECT_THAT(book, ElementsAre("timer ahead", "heartbeat late", "next"));
}

TEST_F(Waits, ASlowDownloadHoldsOtherDeadlinesBackOnlyOnce) {
  Connection& terminal = open();
  terminal.reads_up_to = 0;
  terminal.send("download\nheartbeat\n");
  open().send("pay\n");
  for (; terminal.reads_up_to < 65; ++terminal.reads_up_to) {
    run_for(100ms);
    ASSERT_TRUE(book.empty() || terminal.reads_up_to >= 45);
  }
  open().send("timer\n");
  run_for(2100ms);
  EXPECT_THAT(book, ElementsAre("time-out ahead", "timer ahead"));
}

TEST_F(Waits, AnOwnTimerWaitsForNoOtherSessionsInput) {
  Connection& slow = open();
  slow.reads_up_to = 0;
  open().send("pause\nheartbeat\n");
  slow.send("download\nheartbeat\n");
  open().send("timer\n");
  open().send("own timer\n");
  run_for(1900ms);
  ASSERT_THAT(book, IsEmpty());
  run_for(200ms);
  EXPECT_THAT(book, ElementsAre("timer"));
}

TEST_F(Waits, AnOwnTimerWaitsForItsOwnSessionsInput) {
  for (const bool is_upstream : {false, true}) {
    Connection& peer = open(is_upstream);
    peer.send("own timer\n");
    run_for(1s);
    takes_events = false;
    peer.send("heartbeat\n");
    run_for(10s);
    takes_events = true;
    run_for(2s);
    EXPECT_THAT(std::exchange(book, {}), ElementsAre("heartbeat", "timer"));
  }
}

TEST_F(Waits, AnOwnTimerWaitsForItsHeartbeatsBehindADownload) {
  Connection& terminal = open();
  terminal.reads_up_to = 0;
  terminal.send("own timer\ndownload\nheartbeat\n");
  run_for(20s);
  terminal.reads_up_to = 1000;
  run_for(1s);
  EXPECT_THAT(book, ElementsAre("heartbeat", "timer"));
}

TEST_F(Waits, AnOwnTimerStaysOneAcrossARestartUntilItIsReplaced) {
  Connection& slow = open();
  Connection& replaced = open();
  slow.reads_up_to = 0;
  slow.send("download\nheartbeat\n");
  replaced.send("own timer\ntimer\n");
  open().send("own timer\n");
  run_for(100ms);
  die(Death::killed);
  run_for(3s);
  EXPECT_EQ(book.size(), 1U);
  run_for(10s);
  EXPECT_EQ(book.size(), 2U);
}

TEST_F(Waits, ASessionThatCannotBeResumedHoldsOtherDeadlinesBackForSeconds) {
  open().send("pay\n");
  Connection& absent = open();
  die(Death::killed);
  absent.is_unreachable = true;
  absent.send("request\n");
  run_for(7s);
  absent.is_unreachable = false;
  run_for(1s);
  EXPECT_THAT(book, ElementsAre("time-out ahead", "request late"));
}

TEST_F(Waits, HalfAMessageOfAPausedSessionHoldsNothingBack) {
  Connection& terminal = open();
  terminal.send("pay\npause\nansw");
  run_for(2100ms);
  EXPECT_EQ(engine().find(terminal.id)->wait(), engine::Wait::none);
  terminal.send("er\n");
  unpause(terminal);
  EXPECT_THAT(book, ElementsAre("time-out", "answer"));
}

TEST_F(Waits, AStallOfTheProcessUsesUpNoPatience) {
  Connection& issuer = open();
  issuer.send("pay\npause\nanswer\n");
  run_for(20s);
  machine::advance_to(machine::now() + 1min);
  run_for(20s);
  unpause(issuer);
  EXPECT_THAT(book, ElementsAre("answer"));
}

TEST_F(Waits, ShortStallsDoNotRenewATerminalsPatience) {
  Connection& terminal = open();
  terminal.reads_up_to = 0;
  terminal.send("download\nheartbeat\n");
  open().send("pay\n");
  for (int stalls = 0; stalls < 5; ++stalls) {
    run_for(2s);
    machine::advance_to(machine::now() + 2500ms);
  }
  EXPECT_THAT(book, ElementsAre("time-out ahead"));
}

TEST_F(Waits, AReplyThatIsBeingReadOutlastsTooMuchInputAfterTheClose) {
  options.takes_input_at_close = false;
  program = [](const Event& event, Transaction& transaction) {
    if (event.id.kind != Kind::message) return;
    transaction.send(event.id.subject.id, std::string(1000, 'x'));
    transaction.close(event.id.subject.id);
  };
  Connection& terminal = open();
  terminal.reads_up_to = 0;
  terminal.send("download\n");
  run_for(100ms);
  terminal.send(std::string(20'000, 'y'));
  for (; terminal.reads_up_to <= 1000; terminal.reads_up_to += 10) run_for(200ms);
  EXPECT_EQ(terminal.received.size(), 1000);
}

TEST_F(Waits, ARowWaitsForACrowdsBacklogsWithoutAskingAllTheTime) {
  for (int count = 0; count < 127; ++count) connect();
  Connection& payer = open();
  payer.send("pay\n");
  run_for(100ms);
  die(Death::blameless);
  for (auto& [id, peer] : network.connections) peer.hides_since = machine::now();
  run_for(3s);
  payer.questions = 0;
  run_for(1s);
  EXPECT_THAT(payer.questions, testing::AllOf(testing::Gt(0), testing::Le(55)));
  EXPECT_THAT(book, IsEmpty());
  for (auto& [id, peer] : network.connections) peer.hides_since = kNever;
  run_for(order::kAway + 50ms);
  EXPECT_THAT(book, ElementsAre(testing::StartsWith("time-out")));
}

TEST_F(Waits, ARowWaitsForAPausedAnswer) {
  Connection& issuer = open();
  issuer.send("pay\npause\nanswer\n");
  run_for(25s);
  unpause(issuer);
  EXPECT_THAT(book, ElementsAre("answer"));
}

// Its path takes 18 s for what it has written in an outage.
class SlowIssuers : public Waits {
 protected:
  SlowIssuers() {
    issuer.sender = std::make_unique<Sender>(issuer, 1, Sender::Path{.per_byte = 150us});
  }
  void send_backlog() {
    issuer.send(std::string(60'000, 'x') + "\n" + std::string(60'000, 'x') + "\nanswer\n");
  }
  void run_with_issuer(Duration time) {
    for (const Time end = machine::now() + time; machine::now() < end;) {
      issuer.sender->step();
      run_for(100ms);
    }
    std::erase_if(book, [](const std::string& each) { return each.starts_with('x'); });
  }
  void crash_with_a_row() {
    issuer.send("pay\n");
    run_with_issuer(100ms);
    die(Death::blameless);
    issuer.send("x\n");
    machine::advance_to(machine::now() + 500ms);
    send_backlog();
    machine::advance_to(machine::now() + 3s);
  }

  Connection& issuer = connect();
};

TEST_F(SlowIssuers, ARowThatGivesOneUpAfterACrashIsMarkedAndSoIsTheAnswer) {
  crash_with_a_row();
  run_with_issuer(25s);
  EXPECT_THAT(book, ElementsAre("time-out ahead", "answer late"));
}

TEST_F(SlowIssuers, SoIsALaterRowUntilItsBacklogHasCome) {
  crash_with_a_row();
  run_with_issuer(7s);
  Connection& terminal = open();
  terminal.send("pay\n");
  run_with_issuer(25s);
  terminal.send("pay\n");
  run_with_issuer(3s);
  EXPECT_THAT(book, ElementsAre("time-out ahead", "time-out ahead", "answer late", "time-out"));
}

// Each has two rows that are due after 10 s, and only the clock of one stops.
class TimeOuts : public Bench {
 protected:
  TimeOuts() {
    program = [this](const Event& event, Transaction& transaction) {
      if (event.id.kind == Kind::due)
        ran_after[std::string(event.key)] = (machine::now() - began) / 1s;
      if (event.id.kind != Kind::message) return;
      transaction.put("runs", "", 10s);
      transaction.put("stops", "", 10s, Transaction::RowClock::stops_in_outages);
    };
    connect().send("pay\n");
    run_for(1s);
  }
  void expect_seconds(std::int64_t runs, std::int64_t stops) {
    run_for(1min);
    EXPECT_THAT(ran_after, ElementsAre(std::pair("runs", runs), std::pair("stops", stops)));
  }

  const Time began = machine::now() - 500ms;  // So that times are rounded.
  std::map<std::string, std::int64_t> ran_after;
};

TEST_F(TimeOuts, RunAsOtherRowsWithNoFault) { expect_seconds(10, 10); }

TEST_F(TimeOuts, CountNoneOfSeveralOutages) {
  for (int outages = 0; outages < 2; ++outages) {
    turn();
    die(Death::killed);
    machine::advance_to(machine::now() + 3s);
    run_for(1s);
  }
  expect_seconds(10, 16);
}

TEST_F(TimeOuts, NorAStallOfTheProcess) {
  turn();
  machine::advance_to(machine::now() + 20s);
  expect_seconds(22, 30);
}

TEST_F(TimeOuts, ButTheyCountAReboot) {
  reboot();
  machine::advance_to(machine::now() + 3s);
  expect_seconds(10, 10);
}

TEST_F(Waits, TimersEndThePausesOfTheirOwnSessionsOnTime) {
  open().send("timer\npause\nfirst\n");
  open().send("timer\npause\nsecond\n");
  run_for(2100ms);
  EXPECT_THAT(book, ElementsAre("timer ahead", "first late", "timer ahead", "second late"));
}

TEST_F(Waits, APausedTerminalsTimerWaitsForAPausedUpstream) {
  Connection& issuer = open(true);
  issuer.send("pause\nanswer\n");
  open().send("timer\npause\n");
  run_for(10s);
  unpause(issuer);
  EXPECT_THAT(book, ElementsAre("answer", "timer"));
}

TEST_F(Waits, TheLimitEndsTheWaitAndARestartKeepsTheMark) {
  options.order_limit = 5s;
  open().send("pay\npause\nanswer\n");
  run_for(6900ms);
  ASSERT_THAT(book, IsEmpty());
  run_for(500ms);
  die(Death::killed);
  run_for(1s);
  EXPECT_THAT(book, ElementsAre("time-out ahead", "answer late"));
}

TEST_F(Waits, WithALimitARebootMarksWhatWasStored) {
  options.order_limit = 5s;
  Connection& terminal = open();
  terminal.send("pause\npayment\n");
  run_for(1s);
  reboot();
  run_for(1s);
  EXPECT_THAT(book, ElementsAre("payment late"));
}

TEST_F(Waits, ARowWaitsForTheSlowStepOfAnIssuerThatHasDialledIn) {
  options.style = engine::Options::Style::steps;
  Connection& issuer = open();
  open().send("pay\n");
  run_for(100ms);
  takes_events = false;
  issuer.send("answer\nanswer\n");
  run_for(100ms);
  const std::optional<Event> slow = engine().take(machine::now());
  takes_events = true;
  run_for(25s);
  engine().commit(slow.value(), {}, machine::now());
  run_for(1s);
  EXPECT_THAT(book, ElementsAre("answer"));
}

TEST_F(Waits, ARowOutwaitsAnyStepOfAnUpstream) {
  options.style = engine::Options::Style::steps;
  Connection& issuer = open(true);
  open().send("pay\n");
  run_for(100ms);
  takes_events = false;
  issuer.send("other\nanswer\n");
  run_for(100ms);
  const std::optional<Event> slow = engine().take(machine::now());
  takes_events = true;
  run_for(10min);
  engine().commit(slow.value(), {}, machine::now());
  run_for(1s);
  EXPECT_THAT(book, ElementsAre("answer"));
}

TEST_F(Waits, ARollbackSavesAnUpstreamsDeadlyAnswer) {
  answers_crash = true;
  open(true).send("pay\nanswer\n");
  run_for(10min);
  answers_crash = false;
  die(Death::orderly);
  run_for(2s);
  EXPECT_THAT(book, ElementsAre("answer"));
}

TEST_F(Waits, TheLimitLetsTheLinkOfADeadlyAnswerGoOn) {
  options.order_limit = 5s;
  answers_crash = true;
  open(true).send("pay\nanswer\nnext\n");
  run_for(4s);
  ASSERT_THAT(book, IsEmpty());
  run_for(4s);
  EXPECT_THAT(book, ElementsAre("next", "time-out ahead"));
  EXPECT_THAT(undelivered(), ElementsAre("answer\n"));
}

TEST_F(Waits, TheLimitFreesALinkFromAnUncaughtExceptionButNotFromAFailureOfEveryAnswer) {
  options.style = engine::Options::Style::steps;
  options.order_limit = 5s;
  answers_crash = true;
  crash_as = Death::orderly;
  Connection& issuer = open(true);
  issuer.send("answer\nnext\n");
  run_for(4s);
  ASSERT_THAT(book, IsEmpty());
  run_for(4s);
  EXPECT_THAT(book, ElementsAre("next"));
  ASSERT_EQ(undelivered().size(), 1);

  issuer.send("answer\nanswer\nanswer\n");
  run_for(1h);
  EXPECT_EQ(undelivered().size(), 2);
}

TEST_F(Waits, AStoredTimerRunsMarkedIfItsTerminalStaysAwayAndHasSentNothing) {
  Connection& silent = open();
  Connection& heard = open();
  for (Connection* const each : {&silent, &heard}) each->send("timer\n");
  run_for(100ms);
  die(Death::killed);
  silent.is_unreachable = heard.is_unreachable = true;
  heard.send("request\n");
  run_for(9s);
  ASSERT_THAT(book, IsEmpty());
  run_for(1min);
  ASSERT_THAT(book, ElementsAre("timer ahead"));
  heard.is_unreachable = false;
  run_for(3s);
  EXPECT_THAT(book, ElementsAre("timer ahead", "request late", "timer"));
}

TEST_F(Waits, EachTimerOfAnAbsentTerminalIsMarkedAndSoIsItsFirstInput) {
  Connection& terminal = open();
  terminal.send("timer\n");
  run_for(100ms);
  die(Death::killed);
  terminal.is_unreachable = true;
  run_for(15s);
  Transaction again;
  again.set_timer(terminal.id, 1s);
  engine().commit(engine().begin(0, machine::now()), again, machine::now());
  run_for(5s);
  terminal.is_unreachable = false;
  for (const char* const line : {"first\n", "second\n"}) {
    terminal.send(line);
    run_for(10s);
  }
  EXPECT_THAT(book, ElementsAre("timer ahead", "timer ahead", "first late", "second"));
}

TEST_F(Waits, InputThatATimerHasPassedKeepsItsMarkThroughCrashes) {
  Connection& terminal = open();
  terminal.send("timer\n");
  run_for(100ms);
  die(Death::killed);
  terminal.is_unreachable = true;
  run_for(15s);
  terminal.is_unreachable = false;
  for (const auto& [line, seconds] : {std::pair("first\n", 1), {"second\n", 10}, {"third\n", 1}}) {
    die(Death::killed);
    terminal.send(line);
    for (int each = 0; each < seconds; ++each) run_for(1s);  // A real loop wakes as often.
  }
  EXPECT_THAT(book, ElementsAre("timer ahead", "first late", "second late", "third"));
}

TEST_F(Waits, AStoredTimerNeedsNoMarkIfItsTerminalIsOnlyLate) {
  Connection& terminal = open();
  terminal.send("timer\n");
  run_for(100ms);
  die(Death::killed);
  terminal.is_unreachable = true;
  run_for(4s);
  terminal.is_unreachable = false;
  run_for(2s);
  EXPECT_THAT(book, ElementsAre("timer"));
}

TEST_F(Waits, AStepOfAMinuteIsNeverBlamedForTheCrashesBesideIt) {
  options.style = engine::Options::Style::steps;
  Connection& slow = open();
  Connection& deadly = open();
  takes_events = false;
  slow.send("report\n");
  deadly.send("poison\n");
  std::optional<Event> out;
  int deadly_calls = 0;
  for (const Time end = machine::now() + 20min; machine::now() < end; run_for(100ms)) {
    while (const auto event = engine().take(machine::now())) {
      if (event->id.subject.id == slow.id) {
        out = event;
      } else if (event->id.kind == Kind::message) {
        out.reset();
        die(Death::fault);
        ++deadly_calls;
      } else {
        engine().commit(*event, {}, machine::now());
      }
    }
    if (out && machine::now() >= out->given_at + 1min) {
      engine().commit(*std::exchange(out, {}), {}, machine::now());
      slow.send("report\n");
    }
    ASSERT_FALSE(engine().find(slow.id)->is_set_aside());
  }
  EXPECT_FALSE(slow.error);
  EXPECT_GE(deadly_calls, 3);
}

TEST_F(Waits, ATimeOutIsMarkedIfAnUpstreamsAnswerHasThrown) {
  answers_throw = true;
  open(true).send("pay\nanswer\n");
  run_for(1s);
  die(Death::killed);
  run_for(5s);
  open().send("pay\n");
  run_for(5s);
  EXPECT_THAT(book, ElementsAre("time-out ahead", "time-out"));
}

TEST_F(Waits, TheOperatorIsNotToldOfInputThatWaitsForItsOwnPeer) {
  Connection& terminal = open();
  terminal.reads_up_to = 0;
  terminal.send("download\nrequest\n");
  run_for(10s);
  EXPECT_EQ(engine().find(terminal.id)->wait(), engine::Wait::reply);
  EXPECT_EQ(engine().health().oldest_unhandled, kNever);
}

}  // namespace
}  // namespace holdfast::simulated
