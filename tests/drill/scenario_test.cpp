#include "scenario/scenario.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

#include "rig/flows.hpp"

namespace drill {
namespace {

using testing::HasSubstr;

// `text` starts on line 3, inside a class.
std::string error_of(std::string_view text) {
  const std::string file = fmt::format("{}/{}-bad.toml", testing::TempDir(), getpid());
  std::ofstream(file) << "[[class]]\nname = 'a'\n" << text;
  std::string error;
  try {
    load_scenario(file);
  } catch (const std::runtime_error& refusal) {
    error = refusal.what();
  }
  std::filesystem::remove(file);
  return error;
}

TEST(Scenario, MistakesAreRefusedWithFileAndLine) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"cuont = 5", "3: unknown key \"cuont\""},
      {"count = 0", "3: count must be a whole number"},
      {"count = 1.5", "3: count must be a whole number"},
      {"rate = nan", "3: rate must be a number"},
      {"rate = 'fast'", "3: rate must be a number"},
      {"request_bytes = 1048577", "3: request_bytes must be"},
      {"reply_bytes = [99, 20]", "3: reply_bytes must give the least first"},
      {"split = [8, 8]", "3: split must rise"},
      {"tcp = { sysctl = { 'vm.swappiness' = 1 } }", "3: a sysctl needs"},
      {"[[class]]\nname = 'a'", "4: name is taken"},
      {"[[fault]]\nkind = 'kill'", "3: at_s is missing"},
      {"[[fault]]\nat_s = 1\nkind = 'melt'", "5: kind must be one of"},
      {"[[fault]]\nat_s = 99\nkind = 'kill'", "4: at_s must be"},
      {"[[fault]]\nat_s = 1\nkind = 'upgrade'\noutage_s = 1", "6: unknown key"},
      {"[[fault]]\nat_s = 1\nkind = 'kill'\nstore = 'old-copy'", "6: store needs a copy-store"},
      {"[[fault]]\nat_s = 1\nkind = 'blackout'\nfor_s = 1\nclasses = ['b']", "7: classes must be"},
      {"[bottleneck]\nqueue = 0", "4: queue must be a whole number"},
      {"arrivals = 'late'", "3: arrivals must be one of poisson, even, together"},
      {"opens_at_s = 6", "3: opens_at_s must be a number from 0 to 5"},
      {"patience_s = 0", "3: patience_s must be a number"},
      {"[gateway]\ncores = 17", "4: cores must be a whole number from 1 to 16"},
      {"[[fault]]\nat_s = 1\nkind = 'kill'\nsignal = 'hup'", "6: signal must be one of"},
      {"[[fault]]\nat_s = 1\nkind = 'upgrade'\nsignal = 'abort'", "6: unknown key"},
      {"[[fault]]\nat_s = 1\nkind = 'kill'\nsignal = 'abort'\nfork = true", "6: signal cannot"},
      {"[[fault]]\nat_s = 1\nkind = 'kill'\nhosts = 2", "6: hosts must be a whole number"},
      {"[[fault]]\nat_s = 1\nkind = 'link'\nfor_s = 1\nspread_s = 1", "7: unknown key"},
      {"count = = 1", "3: "}};
  for (const auto& [text, error] : cases)
    EXPECT_THAT(error_of(text), HasSubstr("bad.toml:" + error));
}

TEST(Scenario, TheMainJobHasItsStatedSize) {
  const Scenario job = load_scenario(SCENARIOS "/tollgate.toml");
  double requests = 0;
  double bits_in = 0;
  double bits_out = 0;
  double active_and_far = 0;
  for (const TrafficClass& traffic : job.classes) {
    const double rate = traffic.count * traffic.rate;
    requests += rate;
    bits_in += rate * traffic.request_bytes.mean() * 8;
    bits_out += rate * traffic.reply_bytes.mean() * 8;
    if (traffic.link.rtt_ms >= 30 && traffic.rate >= 0.5) active_and_far += traffic.count;
  }
  EXPECT_EQ(job.sessions(), 60'000U);
  EXPECT_GE(requests, 50'000);
  EXPECT_GE(bits_in, 1e9);
  EXPECT_GE(bits_out, 0.5e9);
  EXPECT_GE(active_and_far, 10'000);
  EXPECT_EQ(load_scenario(SCENARIOS "/steady.toml").sessions(), 60'000U);
  EXPECT_EQ(load_scenario(SCENARIOS "/wan.toml").sessions(), 60'000U);
  EXPECT_EQ(load_scenario(SCENARIOS "/headroom.toml").sessions(), 250'000U);
}

TEST(Scenario, EveryShippedOneLoads) {
  for (const char* folder : {SCENARIOS, SCENARIOS "/../bench/scenarios"}) {
    for (const auto& entry : std::filesystem::directory_iterator(folder)) {
      EXPECT_NO_THROW(Flows{load_scenario(entry.path())}) << entry.path();
    }
  }
}

TEST(Scenario, BorrowedClassesTakeAFactorForTheirRates) {
  const Scenario job = load_scenario(SCENARIOS "/tollgate.toml");
  const Scenario five = load_scenario(SCENARIOS "/../bench/scenarios/five-jobs.toml");
  ASSERT_EQ(five.sessions(), job.sessions());
  for (std::size_t i = 0; i < job.classes.size(); ++i) {
    EXPECT_DOUBLE_EQ(five.classes[i].rate, 5 * job.classes[i].rate);
  }
}

TEST(Scenario, HostsShareEveryClassAndAllSessionsEvenly) {
  const Scenario fleet{.hosts = 4, .classes{{.count = 1}, {.count = 6}, {.count = 1}}};
  std::vector<std::uint32_t> totals(fleet.hosts);
  for (std::size_t index = 0; index < fleet.classes.size(); ++index) {
    std::vector<std::uint32_t> dealt(fleet.hosts);
    for (std::uint32_t rank = 0; rank < fleet.classes[index].count; ++rank) {
      ++dealt.at(fleet.host_of(index, rank));
    }
    for (std::uint32_t host = 0; host < fleet.hosts; ++host) {
      EXPECT_EQ(fleet.sessions_at(host, index), dealt[host]);
      totals[host] += dealt[host];
    }
  }
  EXPECT_THAT(totals, testing::Each(2));
}

TEST(Scenario, ASpreadLengthensAnOutageOrDelaysAHandOver) {
  const Scenario fleet{.hosts = 5};
  const Fault kill{.for_s = 20, .spread_s = 4};
  EXPECT_EQ(part_of(0, kill, fleet).fault.for_s, 20);
  EXPECT_EQ(part_of(4, kill, fleet).fault.for_s, 24);
  EXPECT_EQ(part_of(4, kill, fleet).delay_s, 0);
  EXPECT_EQ(part_of(1, {.hosts = 2, .spread_s = 4}, fleet).fault.for_s, 4);
  EXPECT_EQ(part_of(3, {.kind = FaultKind::upgrade, .spread_s = 4}, fleet).delay_s, 3);
}

TEST(Scenario, FittingShrinksOnlyOnASmallMachine) {
  Scenario job = load_scenario(SCENARIOS "/tollgate.toml");
  EXPECT_EQ(factor_that_fits(job, 32, 64ULL << 30), 1);
  scale(job, factor_that_fits(job, 2, 4ULL << 30));
  EXPECT_LT(job.sessions(), 10'000U);
  EXPECT_EQ(job.gateway.workers, 3);
  for (const TrafficClass& traffic : job.classes) EXPECT_GE(traffic.count, 1U);
}

TEST(Scenario, TheSeedFixesTheSoak) {
  const auto lengths = [](std::uint64_t seed) {
    std::vector<double> all;
    for (const auto& step : draw_soak({.seed = seed, .soak{.faults = 50}})) {
      for (const Fault& fault : step) all.push_back(fault.for_s);
    }
    return all;
  };
  EXPECT_EQ(lengths(1).size(), 50U);
  EXPECT_EQ(lengths(1), lengths(1));
  EXPECT_NE(lengths(1), lengths(2));
}

TEST(Scenario, OnlyFaultsThatLoseTableAndGatewayTogetherAreMarked) {
  using enum FaultKind;
  std::vector<Fault> faults{{.kind = kill, .at_s = 1, .for_s = 2},
                            {.kind = kill, .at_s = 10, .for_s = 5},
                            {.kind = drop_state, .at_s = 14},
                            {.kind = kill, .at_s = 20},
                            {.kind = kill, .at_s = 30, .drop_state = true},
                            {.kind = reboot, .at_s = 40},
                            {.kind = kill, .at_s = 50, .returns = false},
                            {.kind = drop_state, .at_s = 60}};
  note_table_losses(faults);
  std::vector<double> marked;
  for (const Fault& fault : faults) {
    if (fault.loses_table) marked.push_back(fault.at_s);
  }
  EXPECT_THAT(marked, testing::ElementsAre(10, 30, 40, 50));

  for (const auto& step : draw_soak({.seed = 1, .soak{.faults = 500}})) {
    for (const Fault& fault : step) {
      EXPECT_EQ(fault.loses_table, fault.kind == reboot || fault.drop_state);
    }
  }
}

}  // namespace
}  // namespace drill
