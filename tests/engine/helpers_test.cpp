// Steps that are lent to other processes, which die with them.
#include "bench.hpp"

namespace holdfast::simulated {
namespace {

class Helpers : public Bench {
 protected:
  Helpers() {
    options.style = engine::Options::Style::steps;
    options.most_failures = 3;
    run_for(10ms);
    takes_events = false;
  }

  // Commits every step but the deadly ones, each of which ends a helper. Gives how many those were.
  int serve(Duration time = 64s) {
    run_for(time);
    std::vector<engine::Claim> deadly;
    while (const auto event = engine().take(machine::now())) {
      event->bytes == "poison\n" ? deadly.push_back(*event)
                                 : void(engine().commit(*event, {}, machine::now()));
    }
    for (const engine::Claim& each : deadly) engine().lose_helper(each, {}, machine::now());
    return static_cast<int>(deadly.size());
  }

  Connection& terminal = connect();
  Connection& other = connect();
  Connection& issuer = connect(true);
};

TEST_F(Helpers, OthersPassAStepThatKeepsKillingAndItsPauseDoubles) {
  terminal.send("poison\n");
  for (int count = 0; count < 3; ++count) EXPECT_EQ(serve(5ms), 1);
  EXPECT_EQ(engine().health().set_aside, 0U);
  other.send("pay\n");
  EXPECT_EQ(serve(990ms), 0);
  EXPECT_EQ(engine().find(other.id)->uncommitted(), 0U);
  options.most_failures = 60;
  die(engine::Death::blameless);
  EXPECT_EQ(serve(10ms), 1);
  EXPECT_EQ(serve(1990ms), 0);
  other.send("pay\n");
  EXPECT_EQ(serve(20ms), 1);
  EXPECT_EQ(engine().health().set_aside, 1U);
}

TEST_F(Helpers, AStepIsGivenUpOnlyWhileOthersOfItsSortSucceed) {
  terminal.send("poison\n");
  for (int count = 0; count < 70; ++count) {
    issuer.send("answer\n");
    ASSERT_EQ(serve(), 1);
  }
  EXPECT_TRUE(undelivered().empty());
  other.send("pay\n");
  serve();
  EXPECT_EQ(undelivered(), std::vector<std::string>{"poison\n"});
  EXPECT_EQ(serve(), 0);
  EXPECT_TRUE(terminal.error);
}

TEST_F(Helpers, AnUpstreamsMessageIsGivenUpWhileAnyOtherStepSucceeds) {
  issuer.send("poison\n");
  for (int count = 0; count < 10; ++count) ASSERT_EQ(serve(), 1);
  other.send("pay\n");
  serve();
  EXPECT_EQ(undelivered(), std::vector<std::string>{"poison\n"});
  EXPECT_EQ(serve(), 0);
  EXPECT_FALSE(issuer.error);
}

TEST_F(Helpers, OnlyFailuresAloneCount) {
  terminal.send("poison\n");
  for (const bool is_given_up : {false, false, false, true}) {
    other.send("pay\n");
    serve();
    EXPECT_EQ(!undelivered().empty(), is_given_up);
  }
}

TEST_F(Helpers, ADueRowIsNeverGivenUp) {
  for (int count = 0; count < 10; ++count) {
    engine::Transaction rows;
    if (count == 0) rows.put("deadly", "poison\n", 0s);
    rows.put("sound", "", 0s);
    engine().commit(engine().begin(0, machine::now()), rows, machine::now());
    ASSERT_EQ(serve(), 1);
  }
  EXPECT_TRUE(undelivered().empty());
}

TEST_F(Helpers, ABegunStepDoesNotComeAgain) {
  serve();
  engine().lose_helper(engine().begin(terminal.id, machine::now()), {}, machine::now());
  run_for(2s);
  EXPECT_FALSE(engine().has_event(machine::now()));
}

}  // namespace
}  // namespace holdfast::simulated
