// However a session ends, what it is owed reaches the program or becomes rows.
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

class Endings : public Bench {
 protected:
  void use_steps() {
    options.style = engine::Options::Style::steps;
    options.takes_input_at_close = false;
  }
  Connection& open(bool upstream = false) {
    Connection& peer = connect(upstream);
    run_for(1s);
    return peer;
  }
  // The program is busy from now on.
  Connection& open_with_acknowledged(std::string_view input) {
    Connection& peer = open();
    takes_events = false;
    peer.send(input);
    run_for(100ms);
    EXPECT_EQ(peer.acknowledged, input.size());
    return peer;
  }
  void commit(const Transaction& transaction) {
    engine().commit(engine().begin(0, machine::now()), transaction, machine::now());
  }
  void send(const Connection& peer, std::string_view bytes) {
    Transaction transaction;
    transaction.send(peer.id, bytes);
    commit(transaction);
  }
  void end(void (Transaction::*how)(std::uint64_t), const Connection& peer) {
    Transaction transaction;
    (transaction.*how)(peer.id);
    commit(transaction);
    takes_events = true;
    run_for(500ms);
    die(Death::killed);
  }
};

TEST_F(Endings, ACloseThatKeepsCrashingIsThereForAMendedRelease) {
  use_steps();
  Connection& peer = open();
  program = [](const Event&, Transaction&) { throw Crash(); };
  send(peer, "approved\n");
  turn();
  peer.end(Errc::reset_by_peer);
  run_for(1h);
  EXPECT_THAT(crashes, testing::AllOf(testing::Gt(6), testing::Le(8)));

  die(Death::orderly);
  std::vector<std::string> listed;
  program = [&](const Event&, Transaction&) { listed = engine().find(peer.id)->unacknowledged(); };
  run_for(1s);
  EXPECT_THAT(listed, ElementsAre("approved\n"));
}

TEST_F(Endings, ACloseThatThrowsComesAgainEverMoreSeldomAndAfterARestart) {
  Connection& peer = open();
  int calls = 0;
  program = [&](const Event&, Transaction&) {
    ++calls;
    throw Exception();
  };
  peer.end(Errc::reset_by_peer);
  run_for(10min);
  EXPECT_EQ(calls, 15);
  EXPECT_EQ(engine().health().set_aside, 1);

  die(Death::orderly);
  std::vector<Kind> kinds;
  program = [&](const Event& event, Transaction&) { kinds.push_back(event.id.kind); };
  run_for(1s);
  EXPECT_THAT(kinds, ElementsAre(Kind::closed));
  EXPECT_THAT(engine().sessions(), IsEmpty());
}

TEST_F(Endings, AMessageThatThrewDoesNotComeAgainWithACloseThatThrew) {
  open_with_acknowledged("pay\n");
  program = [](const Event&, Transaction&) { throw Exception(); };
  takes_events = true;
  run_for(1min);

  die(Death::orderly);
  std::vector<Kind> kinds;
  program = [&](const Event& event, Transaction&) { kinds.push_back(event.id.kind); };
  run_for(1s);
  EXPECT_THAT(kinds, ElementsAre(Kind::closed));
}

TEST_F(Endings, AStepsCloseKeepsTheMessagesThatWaitAndThoseNotYetFramed) {
  use_steps();
  options.most_waiting = 4;
  end(&Transaction::close, open_with_acknowledged("1\n2\n3\n4\n"));
  EXPECT_THAT(undelivered(), ElementsAre("1\n", "2\n", "3\n4\n"));
}

TEST_F(Endings, AStepsAbortKeepsOnlyWhatWasAcknowledged) {
  use_steps();
  Connection& peer = open_with_acknowledged("1\n2\n");
  peer.send("3\n");
  engine().receive(machine::now());
  ASSERT_TRUE(engine().read(machine::now()));
  end(&Transaction::abort, peer);
  EXPECT_EQ(peer.acknowledged, 4);
  EXPECT_THAT(undelivered(), ElementsAre("1\n", "2\n"));
}

TEST_F(Endings, APartOfAMessageIsNotKept) {
  use_steps();
  end(&Transaction::close, open_with_acknowledged("1\npart"));
  EXPECT_THAT(undelivered(), ElementsAre("1\n"));
}

TEST_F(Endings, TheClosedStepShowsAPartOfAMessageThatAFinHasCutOff) {
  use_steps();
  open_with_acknowledged("1\npart").sent_fin = true;
  takes_events = true;
  std::vector<std::string> shown;
  program = [&](const Event& event, Transaction&) { shown.emplace_back(event.bytes); };
  run_for(1s);
  EXPECT_THAT(shown, ElementsAre("1\n", "part"));
}

TEST_F(Endings, AHandlersCloseKeepsTheInputThatWaits) {
  end(&Transaction::close, open_with_acknowledged("1\n2\n"));
  EXPECT_THAT(undelivered(), ElementsAre("1\n2\n"));
}

TEST_F(Endings, AHandlersAbortKeepsItIfThereIsNoCallbackToShowItTo) {
  options.takes_input_at_close = false;
  end(&Transaction::abort, open_with_acknowledged("1\n2\n"));
  EXPECT_THAT(undelivered(), ElementsAre("1\n2\n"));
}

TEST_F(Endings, AnAbortedSessionsCloseStillShowsItsInputAfterARestart) {
  const Connection& peer = open_with_acknowledged("1\n2\n");
  program = [](const Event&, Transaction&) { throw Exception(); };
  end(&Transaction::abort, peer);
  std::vector<std::string> shown;
  program = [&](const Event& event, Transaction&) { shown.emplace_back(event.bytes); };
  run_for(1s);
  EXPECT_THAT(shown, ElementsAre("1\n2\n"));
}

TEST_F(Endings, WhatAHandlersUpstreamNeverGotIsKept) {
  Connection& issuer = open(true);
  send(issuer, "first\n");
  send(issuer, "second\n");
  turn();
  die(Death::killed);
  issuer.end(Errc::rebooted);
  run_for(1s);
  EXPECT_EQ(issuer.received, "");
  EXPECT_THAT(undelivered(), ElementsAre("first\n", "second\n"));
}

TEST_F(Endings, StepsDoNotOpenAHandlersSessionAgain) {
  Connection& peer = open();
  die(Death::orderly);
  use_steps();
  std::vector<Kind> kinds;
  program = [&](const Event& event, Transaction&) { kinds.push_back(event.id.kind); };
  peer.sent_fin = true;
  run_for(1s);
  EXPECT_THAT(kinds, ElementsAre(Kind::closed));
}

// What the `closed` event showed.
class Closes : public Endings {
 protected:
  Closes() {
    program = [this](const Event& event, Transaction&) {
      if (event.id.kind != Kind::closed) return;
      if (throws) throw Exception();
      input += event.bytes;
      output += engine().find(event.id.subject.id)->unacknowledged_bytes();
    };
  }
  void send_across_a_close(bool restarts) {
    Connection& peer = open();
    end(&Transaction::close, peer);
    peer.send("pay\n");
    run_for(1s);
    ASSERT_EQ(peer.acknowledged, 4);
    if (restarts) die(Death::killed);
    peer.sent_fin = true;
    run_for(1s);
  }

  bool throws = false;
  std::string input;
  std::string output;
};

TEST_F(Closes, ShowAHandlerTheInputThatCrossedItsFin) {
  send_across_a_close(false);
  send_across_a_close(true);
  EXPECT_EQ(input, "pay\npay\n");
}

TEST_F(Closes, ShowStepsThatInput) {
  use_steps();
  send_across_a_close(false);
  send_across_a_close(true);
  EXPECT_EQ(input, "pay\npay\n");
}

TEST_F(Closes, KeepThatInputIfNoCallbackTakesIt) {
  options.takes_input_at_close = false;
  send_across_a_close(false);
  send_across_a_close(true);
  EXPECT_THAT(undelivered(), ElementsAre("pay\n", "pay\n"));
}

TEST_F(Closes, KeepTheStartOfAMessageThatIsOnItsWay) {
  const auto send_around_a_close = [&](bool restarts = true) {
    Connection& peer = open();
    peer.send("pay ");
    run_for(100ms);
    Transaction close;
    close.close(peer.id);
    commit(close);
    run_for(100ms);
    if (restarts) die(Death::killed);
    peer.send("10\n");
    peer.sent_fin = true;
    run_for(1s);
    die(Death::orderly);
  };
  send_around_a_close();
  options.takes_input_at_close = false;
  send_around_a_close();
  send_around_a_close(false);
  EXPECT_THAT(undelivered(), ElementsAre("pay 10\n", "pay 10\n"));
  input += "|";
  die(Death::orderly);
  use_steps();
  send_around_a_close();
  EXPECT_THAT(input,
              testing::AllOf(testing::StartsWith("pay 10\n"), testing::EndsWith("|pay 10\n")));
}

TEST_F(Closes, MakeNoRowOfAStartThatNothingFollows) {
  options.takes_input_at_close = false;
  Connection& peer = open();
  peer.send(std::string(20'000, 'x'));
  run_for(100ms);
  Transaction close;
  close.close(peer.id);
  commit(close);
  for (int second = 0; second < 3; ++second) run_for(1s);
  peer.sent_fin = true;
  run_for(1s);
  EXPECT_EQ(peer.error, Errc::finished);
  EXPECT_THAT(undelivered(), IsEmpty());
}

TEST_F(Closes, KeepThatInputThroughALaterAbort) {
  options.takes_input_at_close = false;
  Connection& peer = open();
  end(&Transaction::close, peer);
  peer.send("pay\n");
  run_for(1s);
  end(&Transaction::abort, peer);
  EXPECT_THAT(undelivered(), ElementsAre("pay\n"));
}

TEST_F(Closes, ShowAHandlerWhatItSentTooLateUpToALimit) {
  options.most_waiting = 40;
  Connection& peer = open();
  end(&Transaction::end_output, peer);
  run_for(1s);
  for (const char* const answer : {"approved\n", "declined\n", "too much\n"}) send(peer, answer);
  run_for(1s);
  EXPECT_FALSE(peer.error);
  die(Death::killed);
  peer.sent_fin = true;
  run_for(1s);
  peer.end(Errc::finished);
  run_for(1s);
  EXPECT_EQ(output, "approved\ndeclined\n");
}

TEST_F(Closes, ComeEarlyForAPeerThatSendsTooMuchAfterTheFin) {
  options.max_input = 4;
  Connection& peer = open();
  end(&Transaction::close, peer);
  peer.send("pay\n");
  run_for(2s);
  EXPECT_EQ(peer.error, Errc::aborted);
}

TEST_F(Closes, KeepLittleOfAnUploadThatWasRefusedAndSendTheRefusalFirst) {
  options.takes_input_at_close = false;
  program = [](const Event& event, Transaction& transaction) {
    if (event.id.kind != Kind::message) return;
    transaction.send(event.id.subject.id, "no\n");
    transaction.close(event.id.subject.id);
  };
  Connection& peer = open();
  peer.send("upload\n" + std::string(2'000'000, 'x'));
  run_for(7s);
  EXPECT_EQ(peer.received, "no\n");
  EXPECT_EQ(peer.error, Errc::aborted);
  ASSERT_EQ(undelivered().size(), 1);
  EXPECT_LT(undelivered().front().size(), 300'000);
  EXPECT_GE(undelivered().front().size() + 7, peer.acknowledged);
}

TEST_F(Closes, LetASlowReaderHaveTheReplyAlthoughItHasSentTooMuch) {
  options.takes_input_at_close = false;
  Connection& peer = open();
  peer.reads_up_to = 0;
  send(peer, "123");
  end(&Transaction::close, peer);
  peer.send(std::string(20'000, 'x'));
  for (; peer.reads_up_to <= 3; ++peer.reads_up_to) {
    for (int second = 0; second < 25; ++second) run_for(1s);
  }
  EXPECT_EQ(peer.received, "123");
}

TEST_F(Closes, ShowAHandlerWhatItsTerminalNeverGot) {
  Connection& peer = open();
  peer.reads_up_to = 0;
  send(peer, "approved\n");
  run_for(1s);
  peer.end(Errc::rebooted);
  die(Death::killed);
  run_for(1s);
  EXPECT_EQ(output, "approved\n");
  EXPECT_THAT(undelivered(), IsEmpty());
}

TEST_F(Closes, KeepAnAnswerThatFollowedADrainsFin) {
  Connection& peer = open();
  end(&Transaction::drain, peer);
  die(Death::killed);
  run_for(1s);
  send(peer, "approved\n");
  peer.sent_fin = true;
  run_for(1s);
  peer.end(Errc::finished);
  run_for(1s);
  EXPECT_EQ(output, "approved\n");
  EXPECT_THAT(undelivered(), ElementsAre("approved\n"));
}

TEST_F(Closes, ThatThrowKeepTheirInput) {
  Connection& peer = open();
  peer.send("half");
  run_for(1s);
  throws = true;
  peer.end(Errc::reset_by_peer);
  run_for(500ms);
  throws = false;
  run_for(2s);
  EXPECT_EQ(input, "half");
}

TEST_F(Closes, KeepTheirReasonAfterTheWireHasForgottenIt) {
  Connection& peer = open();
  throws = true;
  peer.end(Errc::finished);
  run_for(500ms);
  die(Death::killed);
  peer.error = Errc::gone;
  std::error_code reason;
  program = [&](const Event& event, Transaction&) { reason = event.reason; };
  run_for(1s);
  EXPECT_EQ(reason, Errc::finished);
}

TEST_F(Closes, KeepARequestThatWasPausedBeforeARestart) {
  options.framing.reset();
  Connection& peer = open();
  Transaction pause;
  pause.pause_input(peer.id, true);
  takes_events = false;
  peer.send("pay");
  run_for(100ms);
  commit(pause);
  takes_events = true;
  run_for(100ms);
  die(Death::killed);
  run_for(1s);
  EXPECT_EQ(engine().find(peer.id)->wait(), engine::Wait::none);  // It may be half a message.
  end(&Transaction::close, peer);
  EXPECT_THAT(undelivered(), ElementsAre("pay"));
}

TEST_F(Closes, ThatKeepThrowingStayWithinTheLimitOnMemory) {
  options.max_memory = 100'000;
  throws = true;
  Connection& witness = open();
  witness.send(std::string(40'000, 'w'));
  for (int count = 0; count < 20; ++count) {
    Connection& peer = open();
    peer.send(std::string(20'000, 'x'));
    run_for(100ms);
    peer.end(Errc::reset_by_peer);
  }
  run_for(1s);
  std::size_t held = 0;
  for (const auto& [id, slot] : engine().sessions()) held += slot->input().size();
  EXPECT_LE(held, options.max_memory);
  EXPECT_FALSE(witness.error);
  EXPECT_EQ(engine().sessions().size(), 21);
}

class Links : public Endings {
 protected:
  // Gives the events that succeed, after a link has been replaced whose close fails so often.
  template <typename Failure>
  std::vector<Kind> replace_link(int failures) {
    open(true).end(Errc::reset_by_peer);
    std::vector<Kind> kinds;
    program = [&](const Event& event, Transaction&) {
      if (event.id.kind == Kind::closed && failures-- > 0) throw Failure();
      kinds.push_back(event.id.kind);
      marks += std::string(event.may_overtake ? "may_overtake " : "") +
               (event.overtaken ? "overtaken " : "");
    };
    connect(true);
    run_for(10s);
    program = nullptr;
    return kinds;
  }

  std::string marks;
};

TEST_F(Links, ANewOneWaitsForACloseThatHasCrashed) {
  EXPECT_THAT(replace_link<Crash>(1), ElementsAre(Kind::closed, Kind::opened));
}

TEST_F(Links, ANewOneWaitsForACloseThatHasThrown) {
  EXPECT_THAT(replace_link<Exception>(1), ElementsAre(Kind::closed, Kind::opened));
}

TEST_F(Links, ANewOneWaitsForACloseThatIsSetAside) {
  EXPECT_THAT(replace_link<Exception>(3), ElementsAre(Kind::closed, Kind::opened));
}

TEST_F(Links, BothAreMarkedIfTheLimitEndsThatWait) {
  options.order_limit = 2s;
  EXPECT_THAT(replace_link<Exception>(3), ElementsAre(Kind::opened, Kind::closed));
  EXPECT_EQ(marks, "may_overtake overtaken ");
}

}  // namespace
}  // namespace holdfast::simulated
