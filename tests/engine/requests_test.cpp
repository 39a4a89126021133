// When a drain takes a terminal to be owed no answer.
#include "bench.hpp"

namespace holdfast::simulated {
namespace {

using engine::Event;
using engine::Kind;
using engine::Transaction;

class Requests : public Bench {
 protected:
  Requests() {
    program = [](const Event& event, Transaction& transaction) {
      if (event.id.kind != Kind::message) return;
      if (event.body == "echo") transaction.send(event.id.subject.id, "echo\n");
      if (event.body == "pay") transaction.put(std::to_string(event.id.sequence), "", 1h);
      if (event.body == "heartbeat") transaction.set_timer(event.id.subject.id, 1h);
    };
    say("echo\n");
  }

  void say(std::string_view lines, Duration then = 100ms) {
    terminal.send(lines);
    run_for(then);
  }
  void answer() {
    Transaction transaction;
    transaction.send(terminal.id, "appro");
    transaction.send(terminal.id, "ved\n");
    engine().commit(engine().begin(0, machine::now()), transaction, machine::now());
    run_for(100ms);
  }
  bool is_owed() { return engine().find(terminal.id)->may_be_owed_answer(machine::now()); }

  Connection& terminal = connect();
};

TEST_F(Requests, EachNeedsAnAnswerOfItsOwn) {
  for (const char* const two : {"pay\npay\n", "post\npost\n", "post 1\npost 2\n"}) {
    say(two);
    answer();
    EXPECT_TRUE(is_owed()) << two;
    answer();
    EXPECT_FALSE(is_owed()) << two;
  }
}

TEST_F(Requests, APromptAnswerIsNotForOneThatWasPassedOn) {
  say("pay\necho\n", 29s);
  EXPECT_TRUE(is_owed());
  run_for(2s);
  EXPECT_FALSE(is_owed());
}

TEST_F(Requests, AnInterimReplyIsNotTheAnswerToOneThatWasForwarded) {
  const Connection& issuer = connect(true);
  run_for(1s);
  program = [&](const Event& event, Transaction& transaction) {
    if (event.id.kind != Kind::message) return;
    transaction.send(event.id.subject.id, "wait\n");
    transaction.send(issuer.id, event.bytes);
  };
  say("pay\n");
  EXPECT_TRUE(is_owed());
  answer();
  EXPECT_FALSE(is_owed());
  for (int count = 0; count < 4; ++count) say("needs no more\n", 10s);
  EXPECT_FALSE(is_owed());
}

TEST_F(Requests, WhatIsPassedOnBesideAPromptAnswerLeavesItTheAnswerToAll) {
  const Connection& audit = connect(true);
  program = [&](const Event& event, Transaction& transaction) {
    if (event.id.kind != Kind::message || event.body != "pay") return;
    transaction.send(event.id.subject.id, "approved\n");
    transaction.send(audit.id, event.bytes);
  };
  for (int count = 0; count < 4; ++count) say(std::to_string(count) + " confirmed\npay\n", 10s);
  EXPECT_FALSE(is_owed());
}

TEST_F(Requests, OneCallOfAHandlerMayAnswerSeveral) {
  die(engine::Death::orderly);
  options.framing.reset();
  Connection& issuer = connect(true);
  program = [&](const Event& event, Transaction& transaction) {
    if (event.id.kind != Kind::input) return;
    transaction.consume(event.bytes.size());
    for (std::size_t left = event.bytes.size(); left > 0; --left) {
      transaction.send(event.from_upstream ? terminal.id : issuer.id, "p");
    }
  };
  run_for(31s);
  say("pp");
  EXPECT_TRUE(is_owed());
  issuer.send("pp");
  run_for(1s);
  EXPECT_FALSE(is_owed());
}

TEST_F(Requests, OneCallOfAHandlerMayTakeSeveral) {
  die(engine::Death::orderly);
  options.framing.reset();
  int rows = 0;
  program = [&](const Event& event, Transaction& transaction) {
    if (event.id.kind != Kind::input) return;
    transaction.consume(event.bytes.size());
    for (const char letter : event.bytes) {
      if (letter == 'e') transaction.send(event.id.subject.id, "echo\n");
      if (letter == 'p') transaction.put(std::to_string(++rows), "", 1h);
    }
  };
  run_for(31s);
  for (int round = 0; round < 4; ++round, run_for(20s)) {
    say("pp");
    answer();
    EXPECT_TRUE(is_owed());
    answer();
    say("ep");
    EXPECT_TRUE(is_owed());
    answer();
    EXPECT_FALSE(is_owed());
  }
  // These turn out to need no further answer.
  for (int count = 0; count < 4; ++count) say("ep", 10s);
  EXPECT_FALSE(is_owed());
}

TEST_F(Requests, OneAnswerMayBeForManyIfNoneIsEverLate) {
  say("reading 1\nreading 2\necho\n");
  EXPECT_FALSE(is_owed());
}

TEST_F(Requests, HeartbeatsAreWaitedForOnceAndHideNoRequest) {
  for (int count = 0; count < 4; ++count) say("heartbeat\n", 10s);
  EXPECT_FALSE(is_owed());
  say("pay\nheartbeat\n");
  EXPECT_TRUE(is_owed());
  answer();
  say("heartbeat\n");
  EXPECT_FALSE(is_owed());
}

TEST_F(Requests, AFirstAnswerIsWaitedForButNotThatOfAnEndlessStream) {
  Connection& other = connect();
  const auto is_waited_for = [&] {
    return engine().find(other.id)->may_be_owed_answer(machine::now());
  };
  other.send("pay\n");
  run_for(31s);
  other.send("pay\n");
  run_for(29s);
  EXPECT_TRUE(is_waited_for());
  for (int count = 0; count < 60; ++count, run_for(1s)) other.send("pay\n");
  EXPECT_FALSE(is_waited_for());
}

TEST_F(Requests, ASuccessorDoesNotKnowHowManyAreOpen) {
  say("pay\npay\n");
  die(engine::Death::killed);
  run_for(1s);
  answer();
  say("echo\n", 20s);
  EXPECT_TRUE(is_owed());
  run_for(10s);
  EXPECT_FALSE(is_owed());
}

TEST_F(Requests, AStepThatIsGoingToSendIsWaitedFor) {
  Transaction transaction;
  ASSERT_TRUE(engine().reserve(transaction, terminal.id));
  run_for(1min);
  EXPECT_TRUE(is_owed());
}

}  // namespace
}  // namespace holdfast::simulated
