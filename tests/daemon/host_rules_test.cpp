#include "cli/host_rules.hpp"

#include <gmock/gmock.h>

namespace holdfast::daemon {
namespace {

using testing::HasSubstr;

// With a stateful chain on `hook`, which jumps to one that has `rule`.
std::string missing(const char* hook, const char* rule, std::vector<Address> upstreams = {}) {
  Config config;
  config.services.push_back({.ports = {7000}});
  config.services[0].upstreams = std::move(upstreams);
  return find_missing_rule(fmt::format(R"(table inet f {{
	chain base {{
		type filter hook {} priority filter; policy drop;
		ct state established,related accept
		jump ports
	}}
	chain ports {{
		{}
	}}
	chain unused {{
		tcp dport 7000 accept
	}}
}}
)",
                                       hook, rule),
                           config);
}

TEST(HostRules, APortMayBeNamedInAnyUsualWay) {
  for (const char* rule : {"tcp dport 7000 accept", "tcp dport { 22, 7000 } counter accept",
                           "ip saddr 192.0.2.0/24 tcp dport 6000-8000 accept"}) {
    EXPECT_EQ(missing("input", rule), "") << rule;
  }
}

TEST(HostRules, ARuleThatWouldNotMatchDoesNotCount) {
  for (const char* rule :
       {"", "tcp dport 700 accept", "tcp sport 7000 accept", "udp dport 7000 accept",
        "tcp dport != 7000 accept", "tcp dport 7000 ct state new accept", "tcp dport 7000 drop",
        "ct state untracked accept"}) {
    EXPECT_THAT(missing("input", rule), HasSubstr("tcp dport 7000 accept")) << rule;
  }
}

TEST(HostRules, EachDirectionAndUpstreamNeedsItsOwnRule) {
  EXPECT_THAT(missing("output", "tcp dport 7000 accept"), HasSubstr("tcp sport 7000"));
  EXPECT_THAT(missing("output", "tcp sport 7000 accept", {Address::parse("192.0.2.1:9000")}),
              HasSubstr("tcp dport 9000"));
  EXPECT_EQ(missing("input", "tcp dport 7000 accept", {Address::parse("192.0.2.1:9000")}), "");
  EXPECT_EQ(missing("output", "ct state untracked accept"), "");
  EXPECT_EQ(missing("forward", ""), "");
}

std::string limit(const char* input, const char* flood = "counter") {
  Config config;
  config.services.push_back({.ports = {7000}});
  return find_syn_limit(fmt::format(R"(table inet f {{
	chain input {{
		type filter hook input priority filter; policy accept;
		{}
	}}
	chain flood {{
		{}
	}}
}}
)",
                                    input, flood),
                        config);
}

TEST(HostRules, ALimitOnSynsIsNamed) {
  for (const char* rule : {"tcp dport 7000 tcp flags == syn limit rate over 10/second drop",
                           "ct state new limit rate 10/second accept"}) {
    EXPECT_THAT(limit(rule), HasSubstr(rule));
  }
  EXPECT_THAT(limit("tcp flags syn / fin,syn,rst,ack jump flood\n\t\ttcp dport 7000 accept",
                    "limit rate 25/second return"),
              HasSubstr("chain flood"));
}

TEST(HostRules, ALimitThatTheServicesSynsDoNotMeetIsNot) {
  for (const char* rules : {"tcp dport 22 ct state new limit rate 3/minute accept",
                            "udp dport 53 ct state new limit rate 3/minute accept",
                            "tcp flags syn limit rate 3/minute log",
                            "tcp dport 7000 accept\n\t\ttcp flags syn jump flood"}) {
    EXPECT_EQ(limit(rules, "limit rate over 25/second drop"), "") << rules;
  }
}

}  // namespace
}  // namespace holdfast::daemon
