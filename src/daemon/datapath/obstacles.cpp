#include "daemon/datapath/obstacles.hpp"

#include <algorithm>
#include <regex>

#include "daemon/datapath/firewall.hpp"
#include "daemon/sys/ipsec.hpp"
#include "daemon/sys/links.hpp"
#include "daemon/sys/nft_listing.hpp"

namespace holdfast::daemon {
namespace {

constexpr const char* kOrServe = R"(, or set `unprotectable = "serve"` to serve them as plain TCP)";

Obstacle for_terminals(const ServiceConfig& service, const char* kind, std::string_view what,
                       std::string_view fix) {
  const bool served = service.serve_unprotectable || service.drain;
  return {service.name, kind,
          fmt::format("{}, so those connections are {}", what, served ? "unprotected" : "refused"),
          served, fmt::format("{}{}", fix, served ? "" : kOrServe)};
}

Obstacle for_upstream(const ServiceConfig& service, const char* kind, std::string_view what,
                      const Address& upstream, std::string_view fix) {
  return {service.name, kind,
          fmt::format("{}, so {} cannot be reached", what, upstream.to_string()), false,
          fmt::format("{}, or connect to it without Holdfast", fix)};
}

bool may_listen_in(const ServiceConfig& service, const Subnet& subnet,
                   const std::set<Subnet>& own) {
  if (service.address.ip != Address().ip) return subnet.contains(service.address);
  return std::ranges::any_of(own, [&](const Subnet& each) {
    return subnet.contains(each.base) || each.contains(subnet.base);
  });
}

// What a NAT statement does, as far as its text shows.
struct Translation {
  bool of_destination;
  std::optional<Subnet> address;
  u16 port = 0;
};

std::optional<Translation> translation_in(const std::string& rule) {
  static const std::regex kStatement(
      R"((?:^|\s)(redirect|masquerade|dnat|snat)(?: ip6?)?(?: to (?:\[([^\]]+)\]|([\da-f:]*::[\da-f:]*|(?:[\da-f]+:){7}[\da-f]+|[\d.]+))?(?::(\d+))?|\s*$| [a-z-]*(?:random|persistent)| comment))");
  std::smatch match;
  if (!std::regex_search(rule, match, kStatement) || match.prefix().str().ends_with("status")) {
    return std::nullopt;
  }
  Translation found{.of_destination = match[1] == "redirect" || match[1] == "dnat"};
  if (match[4].matched) found.port = static_cast<u16>(std::stoi(match[4]));
  if (match[1] == "redirect") return found;
  try {
    found.address = Subnet::parse(match[2].matched ? match.str(2) : match.str(3));
  } catch (const std::invalid_argument&) {
    if (found.of_destination) return std::nullopt;  // It takes its target from a map.
  }
  return found;
}

bool leads_to(const ServiceConfig& service, const std::string& rule, const Translation& nat,
              const std::set<Subnet>& own) {
  if (!nat.of_destination || rule.find("udp ") != std::string::npos) return false;
  const auto is_reached = [&](u16 port) {
    return nat.port != 0 ? nat.port == port : names_port(rule, "dport", port).value_or(true);
  };
  return std::ranges::any_of(service.ports, is_reached) &&
         (!nat.address || may_listen_in(service, *nat.address, own));
}

bool names_upstream(const std::string& rule, const Address& upstream) {
  const bool names_address = rule.find(" daddr ") != std::string::npos;
  const bool has_address = rule.find(fmt::format("daddr {} ", ip_text(upstream))) != rule.npos;
  return names_port(rule, "dport", upstream.port).value_or(has_address) &&
         (has_address || !names_address);
}

void add_ipsec_obstacles(std::vector<Obstacle>& found, const ServiceConfig& service,
                         const IpsecPolicy& policy, const std::set<Subnet>& own) {
  constexpr const char* kFix = "bind the policy to an xfrm interface with `if_id`";
  const std::string what = fmt::format("the IPsec policy `{}` applies", policy.text);
  const auto takes = [](u16 selected, u16 port) { return selected == 0 || selected == port; };
  if (!may_listen_in(service, policy.local, own)) return;
  if (std::ranges::any_of(service.ports,
                          [&](u16 port) { return takes(policy.local_port, port); })) {
    found.push_back(for_terminals(service, "ipsec", what, kFix));
  }
  for (const Address& upstream : service.upstreams) {
    const Address ip{upstream.ip};
    if (policy.local_port == 0 && policy.remote.contains(ip) &&
        takes(policy.remote_port, upstream.port)) {
      found.push_back(for_upstream(service, "ipsec", what, upstream, kFix));
    }
  }
}

// The proxy answers the SYN that a splice replays, so the new socket never gets it.
void add_synproxy_obstacles(std::vector<Obstacle>& found, const Config& config,
                            const ChainName& chain, const std::string& rule) {
  static const std::regex kStatement(R"((?:^|\s)(?:synproxy|"?SYNPROXY"?)(?:\s|$))");
  const bool may_be = rule.find("synproxy") != rule.npos || rule.find("SYNPROXY") != rule.npos;
  if (!may_be || !std::regex_search(rule, kStatement)) return;
  const auto is_proxied = [&](u16 port) { return names_port(rule, "dport", port).value_or(true); };
  for (const ServiceConfig& service : config.services) {
    if (std::ranges::none_of(service.ports, is_proxied)) continue;
    found.push_back(
        {service.name, "synproxy",
         fmt::format("the rule `{}` in chain {} of table {} applies, so no session can resume",
                     rule, chain.second, chain.first),
         false, "exempt the service's ports from that rule and from its `notrack`"});
  }
}

}  // namespace

std::vector<Obstacle> find_nat_obstacles(std::string_view ruleset, const Config& config,
                                         const std::set<Subnet>& own) {
  std::vector<Obstacle> found;
  for (const auto& [name, rules] : parse_chains(ruleset)) {
    for (const std::string& rule : rules) {
      add_synproxy_obstacles(found, config, name, rule);
      const bool may_translate = std::ranges::any_of(
          std::array{"nat", "redirect", "masquerade"},
          [&](const char* word) { return rule.find(word) != std::string::npos; });
      const auto nat = may_translate ? translation_in(rule) : std::nullopt;
      if (!nat) continue;
      const std::string what = fmt::format("the NAT rule `{}` in chain {} of table {} applies",
                                           rule, name.second, name.first);
      for (const ServiceConfig& service : config.services) {
        if (leads_to(service, rule, *nat, own)) {
          found.push_back(for_terminals(service, "nat", what,
                                        "listen on the address and port that the terminals dial"));
        }
        for (const Address& upstream : service.upstreams) {
          if (!names_upstream(rule, upstream)) continue;
          found.push_back(for_upstream(service, "nat", what, upstream, "exempt it from that rule"));
        }
      }
    }
  }
  return found;
}

std::vector<Obstacle> find_obstacles(const Config& config) {
  const std::set<Subnet> own = local_addresses();
  std::vector<Obstacle> found = find_nat_obstacles(list_ruleset(), config, own);
  for (const ServiceConfig& service : config.services) {
    if (service.lacks_user) {
      found.push_back(
          {service.name, "user",
           fmt::format("this host had no user \"{}\" when the daemon started", service.user), false,
           "add that user or correct `user`, and reload"});
    }
    const auto has_it = [&](const Subnet& subnet) { return subnet.contains(service.address); };
    if (service.address.ip == Address().ip || std::ranges::any_of(own, has_it)) continue;
    found.push_back(
        {service.name, "address",
         fmt::format("this host lacks the address {}, and connections to its others are refused",
                     ip_text(service.address)),
         false, "correct `address`, unless it is one that comes to this host later"});
  }
  for (const IpsecPolicy& policy : list_ipsec_policies()) {
    for (const ServiceConfig& service : config.services)
      add_ipsec_obstacles(found, service, policy, own);
  }
  return found;
}

}  // namespace holdfast::daemon
