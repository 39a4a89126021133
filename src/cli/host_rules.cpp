#include "cli/host_rules.hpp"

#include <absl/strings/match.h>

#include <algorithm>
#include <regex>
#include <set>

#include "daemon/sys/nft_listing.hpp"

namespace holdfast::daemon {
namespace {

const std::regex& jump_pattern() {
  static const std::regex kJump(R"((?:jump|goto) ([^\s,]+))");
  return kJump;
}

// Its own rules, and those of the chains that it leads to.
Rules reachable_from(const ChainName& start, const Chains& chains) {
  Rules rules = chains.at(start);
  std::set<ChainName> seen{start};
  for (std::size_t i = 0; i < rules.size(); ++i) {
    const std::string rule = rules[i];
    for (std::sregex_iterator jump(rule.begin(), rule.end(), jump_pattern()), end; jump != end;
         ++jump) {
      const auto target = chains.find({start.first, jump->str(1)});
      if (target == chains.end() || !seen.insert(target->first).second) continue;
      std::ranges::copy(target->second, std::back_inserter(rules));
    }
  }
  return rules;
}

bool any_has(const Rules& rules, const char* pattern) {
  const std::regex wanted(pattern);
  return std::ranges::any_of(rules, [&](const auto& rule) { return regex_search(rule, wanted); });
}

bool accepts(const std::string& rule, const std::string& field, u16 port) {
  return absl::StrContains(rule, " accept") && !absl::StrContains(rule, "ct state") &&
         names_port(rule, field, port).value_or(false);
}

// What a chain that sees packets coming in, or else going out, must accept. Conntrack takes an
// upstream's segments for replies, after a splice too.
std::set<std::pair<std::string, u16>> needed(const Config& config, bool in) {
  std::set<std::pair<std::string, u16>> ports;
  for (const ServiceConfig& service : config.services) {
    for (const u16 port : service.ports) ports.emplace(in ? "dport" : "sport", port);
    for (const Address& upstream : service.upstreams) {
      if (!in) ports.emplace("dport", upstream.port);
    }
  }
  return ports;
}

// Follows a chain as a SYN for that port would. Gives the first limit that it meets, an empty text
// if it is accepted before any, or else nothing. `for_syns` says that only SYNs come here.
// NOLINTNEXTLINE(misc-no-recursion): nftables allows no loop of jumps.
std::optional<std::string> limit_in(const ChainName& chain, const Chains& chains, u16 port,
                                    bool for_syns) {
  static const std::regex kOtherProtocol(R"(\b(udp|icmp))");
  static const std::regex kSyn(R"(flags .*\bsyn\b|ct state \S*new)");
  static const std::regex kVerdict(R"(\b(accept|drop|reject|return)\b)");
  const auto rules = chains.find(chain);
  if (rules == chains.end()) return std::nullopt;
  for (const std::string& rule : rules->second) {
    if (!names_port(rule, "dport", port).value_or(true) || regex_search(rule, kOtherProtocol))
      continue;
    const bool takes_syns = for_syns || regex_search(rule, kSyn);
    if (absl::StrContains(rule, "limit rate")) {
      if (!takes_syns || !regex_search(rule, kVerdict)) continue;
      return fmt::format("the rule `{}` in chain {} of table {}", rule, chain.second, chain.first);
    }
    if (absl::StrContains(rule, " accept") && names_port(rule, "dport", port)) return "";
    if (std::smatch jump; std::regex_search(rule, jump, jump_pattern())) {
      if (auto found = limit_in({chain.first, jump.str(1)}, chains, port, takes_syns)) return found;
    }
  }
  return std::nullopt;
}

}  // namespace

std::string find_syn_limit(std::string_view ruleset, const Config& config) {
  const Chains chains = parse_chains(ruleset);
  for (const auto& [name, own] : chains) {
    if (!any_has(own, "hook (input|prerouting) ")) continue;
    for (const auto& [field, port] : needed(config, true)) {
      const std::string limit = limit_in(name, chains, port, false).value_or("");
      if (!limit.empty()) return fmt::format("{} limits the SYNs for port {}", limit, port);
    }
  }
  return {};
}

std::string find_missing_rule(std::string_view ruleset, const Config& config) {
  const Chains chains = parse_chains(ruleset);
  for (const auto& [name, own] : chains) {
    const bool in = any_has(own, "hook (input|prerouting) ");
    if (!in && !any_has(own, "hook (output|postrouting) ")) continue;
    const Rules rules = reachable_from(name, chains);
    if (!any_has(rules, "ct state.*(established|new)") || !any_has(rules, "drop|reject|REJECT") ||
        (!in && any_has(rules, "untracked"))) {
      continue;
    }
    for (const auto& wanted : needed(config, in)) {
      const auto opens = [&](const auto& rule) {
        return accepts(rule, wanted.first, wanted.second);
      };
      if (std::ranges::any_of(rules, opens)) continue;
      return fmt::format("chain {} of table {} depends on conntrack, and lacks `tcp {} {} accept`",
                         name.second, name.first, wanted.first, wanted.second);
    }
  }
  return {};
}

}  // namespace holdfast::daemon
