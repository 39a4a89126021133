// What is marked because of the host's own history, although no wait has ended unfinished.
#include <gmock/gmock.h>

#include "bench.hpp"

namespace holdfast::simulated {
namespace {

using engine::Event;
using engine::Kind;
using testing::ElementsAre;

class Doubt : public Bench {
 protected:
  Doubt() {
    network.doubt_time = 30s;
    program = [this](const Event& event, engine::Transaction& transaction) {
      if (event.body == "arm") {
        transaction.put("payment", "row", 2s);
        transaction.set_timer(event.id.subject.id, 3s);
      } else if (!event.body.empty() || event.id.kind == Kind::timer) {
        book.push_back(fmt::format("{}{}{}", event.body.empty() ? "timer" : event.body,
                                   event.may_overtake ? " ahead" : "",
                                   event.overtaken ? " late" : ""));
      }
    };
    run_for(100ms);
  }

  std::vector<std::string> one_of_each() {
    terminal.send("arm\nrequest\n");
    run_for(100ms);
    issuer.send("answer\n");
    run_for(4s);
    return std::exchange(book, {});
  }
  void expect_none() {
    EXPECT_THAT(one_of_each(), ElementsAre("request", "answer", "row", "timer"));
  }
  void expect_all() {
    EXPECT_THAT(one_of_each(),
                ElementsAre("request ahead late", "answer late", "row ahead", "timer ahead"));
  }

  Connection& terminal = connect();
  Connection& issuer = connect(true);
  std::vector<std::string> book;
};

TEST_F(Doubt, ARestartHasAllMarkedForHalfAMinuteAndAFirstStartNothing) {
  expect_none();
  die(engine::Death::killed);
  run_for(26s);
  expect_all();
  expect_none();
}

TEST_F(Doubt, SoHasTheHoldUpOfAnotherOwnerOrOfTheDaemon) {
  network.held_up_at = machine::now();
  expect_all();
}

TEST_F(Doubt, InputFromThatTimeIsMarkedHoweverLateItIsHandled) {
  network.held_up_at = machine::now();
  takes_events = false;
  terminal.send("request\n");
  run_for(1min);
  takes_events = true;
  run_for(1s);
  EXPECT_THAT(book, ElementsAre("request ahead late"));
}

TEST_F(Doubt, UnprotectedInputIsAlwaysMarked) {
  terminal.is_protected = issuer.is_protected = false;
  EXPECT_THAT(one_of_each(), ElementsAre("request ahead late", "answer late", "row", "timer"));
}

}  // namespace
}  // namespace holdfast::simulated
