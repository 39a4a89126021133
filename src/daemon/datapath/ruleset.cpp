#include "daemon/datapath/ruleset.hpp"

#include <arpa/inet.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <climits>
#include <map>

#include "filter/stamps.hpp"
#include "protocol/calls.hpp"

namespace holdfast::daemon {
namespace {

// The chains come before and after all of the host's, which so see each segment as it was sent.
constexpr int kFirst = INT_MIN + 2;
constexpr int kLast = INT_MAX - 2;
// Conntrack labels.
constexpr int kPlainLabel = 127;
constexpr int kMarkedLabel = 126;

std::string priority(u32 value) { return fmt::format("{:x}:{:x}", value >> 16, value & 0xffff); }

const char* family_of(const Address& address) { return address.family() == AF_INET ? "ip" : "ip6"; }

// The rule, unless the set that it matches would be empty.
template <typename Members>
std::string rule_for(std::string_view key, const Members& members, std::string_view action) {
  return members.empty() ? ""
                         : fmt::format("{} {{ {} }} {}\n", key, fmt::join(members, ", "), action);
}

// Matches the service's own end, which is the source ('s') or the destination ('d').
std::string listener_of(const ServiceConfig& service, char end) {
  std::string port = fmt::format("tcp {}port {{ {} }}", end, fmt::join(service.ports, ", "));
  if (service.address.ip == Address().ip) return port;
  return fmt::format("{} {} {}addr {}", port, family_of(service.address), end,
                     ip_text(service.address));
}

// Another program may use the same bit of the mark, so the endpoints count too. Conntrack follows
// each socket as an ordinary connection, and must miss only the SYN that starts an inbound splice.
std::string tagging_rules(const Config& config, const HostTraits& host) {
  std::string rules = fmt::format("ip daddr {} notrack\n", kSelfTestIp);
  // Neither NAT nor a full table of connections may stop the calls to the filter.
  if (host.passes_untracked) {
    rules += fmt::format("ip daddr 127.0.0.1 meta l4proto udp @th,64,32 {} notrack\n",
                         htonl(protocol::kCallMagic));
  }
  rules += fmt::format("meta mark & {} == 0 accept\n", config.mark);
  std::map<std::string, std::set<std::string>> upstreams;
  for (const ServiceConfig& service : config.services) {
    if (!service.ports.empty()) rules += listener_of(service, 's') + " goto inbound\n";
    for (const Address& each : service.upstreams) {
      upstreams[family_of(each)].insert(fmt::format("{} . {}", ip_text(each), each.port));
    }
  }
  for (const auto& [family, members] : upstreams) {
    rules += rule_for(family + " daddr . tcp dport", members, "goto tag");
  }
  return rules + fmt::format("ip saddr {} meta l4proto tcp notrack goto tag\n", kSelfTestIp);
}

struct Ports {
  std::set<u32> own;
  std::set<u32> upstreams;
};

Ports ports_of(const Config& config) {
  Ports ports;
  for (const ServiceConfig& service : config.services) {
    ports.own.insert(service.ports.begin(), service.ports.end());
    for (const Address& upstream : service.upstreams) ports.upstreams.insert(upstream.port);
  }
  return ports;
}

// Conntrack meets a peer on this host before the filter has shifted its numbers, and so finds its
// segments invalid. These rules make them untracked instead, and change nothing for valid ones.
// A SYN is left out, since the one that the filter offers a new socket can come this way for any
// peer, and conntrack must start again from it.
std::string local_peer_rules(const Config& config) {
  auto [ports, upstream_ports] = ports_of(config);
  ports.merge(upstream_ports);
  return rule_for("iif lo tcp sport", ports, "notrack") +
         rule_for("iif lo tcp flags != syn tcp dport", ports, "notrack");
}

// The kernel resets a held session's segment if that has gone round the filter, and uses no socket.
std::string reset_rules(const Config& config) {
  const auto [ports, upstream_ports] = ports_of(config);
  return rule_for("tcp flags rst tcp sport", ports, "goto any_reset") +
         rule_for("tcp flags rst tcp dport", upstream_ports, "goto any_reset");
}

struct GuardVariant {
  const char* output_type;
  int shift;               // Moves the chains' priorities outwards.
  std::string for_tagged;  // Ends the chain early if the other copy has done its work.
  std::string for_made;
  std::string for_plain;
  const char* count_ipsec;
  const char* count_uncovered;
};

// `output` tags the segments of Holdfast's sockets before any rule can change their mark. `hide`
// does what only the filter undoes: see filter/output_guard.hpp. The raw writes leave the checksum
// alone, which the move does not change. A write that fails only ends its rule, hence the drops.
// Each chain that a segment enters costs cache misses, so the usual one finds its writes in line.
// Raw matches spare it the test for TCP: 16,16 is the destination port, 144,16 the urgent pointer,
// and 104,8 the flags, with URG at 0x20 and SYN at 0x02.
std::string guard(const Config& config, const HostTraits& host, const GuardVariant& variant) {
  constexpr const char* kHide =
      "tcp urgptr set 0 @th,144,8 set @th,16,8 @th,152,8 set @th,24,8 @th,16,16 set 0 accept\n"
      "drop\n";
  return fmt::format(
      R"(chain tag {{
@th,104,8 & 0x20 != 0 @th,104,8 set @th,104,8 & 0xdf comment "urgent data goes in line"
tcp urgptr set {own} accept
drop
}}
chain inbound {{
@th,104,8 & 0x22 == 0 tcp urgptr set {own} accept
tcp flags syn / syn,ack notrack
goto tag
}}
chain output {{
type {type} hook output priority {first};
{for_tagged}meta priority {made} {for_made} accept
{tagging}}}
chain hide {{
{hide}}}
chain tagged {{
meta iif != 0 accept
@th,104,8 & 0x20 != 0 accept
{for_plain}rt ipsec exists {count_ipsec} drop
{drop_ignored}{hide}}}
chain any_reset {{
meta iif != 0 accept
rt ipsec exists accept
{pass_ignored}tcp urgptr 0 goto hide
}}
chain postrouting {{
type filter hook postrouting priority {last};
@th,16,16 0 accept
tcp urgptr {own} goto tagged
{resets}}}
)",
      fmt::arg("hide", kHide), fmt::arg("for_tagged", variant.for_tagged),
      fmt::arg("own", filter::kOwnSegment), fmt::arg("type", variant.output_type),
      fmt::arg("first", kFirst - variant.shift), fmt::arg("last", kLast + variant.shift),
      fmt::arg("made", priority(filter::kMadePriority)), fmt::arg("for_made", variant.for_made),
      fmt::arg("tagging", tagging_rules(config, host)), fmt::arg("for_plain", variant.for_plain),
      fmt::arg("count_ipsec", variant.count_ipsec),
      fmt::arg("drop_ignored",
               rule_for("oif", host.ignored, fmt::format("{} drop", variant.count_uncovered))),
      fmt::arg("pass_ignored", rule_for("oif", host.ignored, "accept")),
      fmt::arg("resets", reset_rules(config)));
}

// `dup` hands a copy to the host's output path, as a raw socket would, and conntrack ignores it.
std::string sending_table(const Config& config, const char* family, const char* loopback,
                          const char* hop_limit) {
  return fmt::format(R"(table {0} holdfast {{
chain send {{
{0} {2} set 65 comment "dup takes one off"
dup to {1} device lo drop
}}
chain prerouting {{
type filter hook prerouting priority {3};
iif lo meta priority {4}-{5} goto send
{6}}}
}}
)",
                     family, loopback, hop_limit, kFirst, priority(filter::kMadePriority),
                     priority(filter::kProbePriority), local_peer_rules(config));
}

// Picks the SYNs whose connections the operator would rather serve unprotected than refuse. These
// rules need conntrack, which drain and canary alone are no reason to turn on for the whole host.
std::string choosing_rules(const Config& config, const HostTraits& host) {
  std::string rules;
  for (const ServiceConfig& service : config.services) {
    const bool rolls_out = host.tracks_connections && (service.drain || service.canary);
    if (service.ports.empty() || !(service.serve_unprotectable || rolls_out)) continue;
    const std::string listener = listener_of(service, 'd');
    if (!service.serve_unprotectable && !service.drain) {
      for (const Subnet& subnet : service.canary.value_or(std::vector<Subnet>())) {
        if (service.address.ip != Address().ip &&
            subnet.base.family() != service.address.family()) {
          continue;
        }
        rules += fmt::format("{} {} saddr {} return\n", listener, family_of(subnet.base),
                             subnet.to_string());
      }
    }
    rules += listener + " goto choose\n";
  }
  return rules;
}

// Such a connection's input gets the stamp that the filter would have given it. Its SYN loses the
// stamp of protection, which the filter gives it if it is decrypted or translated only in part.
std::string plain_chains(const std::string& choosing, const HostTraits& host) {
  return fmt::format(R"(chain serve {{
ct label set {0} tcp ackseq set 0
}}
chain choose {{
ct status snat,dnat goto serve
{1}meta iifkind {{ "xfrm", "vti", "vti6" }} return
meta ipsec exists goto serve
}}
chain opening {{
{2}}}
chain plain_input {{
type filter hook input priority {3};
tcp flags syn / syn,ack ct state new jump opening
ct label {0} meta priority set {4}
}}
chain plain_output {{
tcp urgptr set {5}
rt ipsec exists tcp urgptr set 0
{6}}}
)",
                     kPlainLabel, rule_for("iif", host.ignored, "goto serve"), choosing, kLast,
                     priority(filter::kSeenPriority), filter::kPlainSegment,
                     rule_for("oif", host.ignored, "tcp urgptr set 0"));
}

// A connection takes its SYN's mark only from a listener that has none, and Holdfast's have one. So
// conntrack keeps that mark instead, and a splice's SYN brings it again.
std::string inheriting_chains(const Config& config) {
  std::string listeners;
  for (const ServiceConfig& service : config.services) {
    if (!service.ports.empty()) listeners += listener_of(service, 'd') + " goto inherit\n";
  }
  return fmt::format(R"(chain inherit {{
tcp flags syn / syn,ack meta mark != 0 ct mark 0 ct mark set meta mark ct label set {0}
}}
chain marked_input {{
type filter hook input priority {1};
{2}}}
chain marked_output {{
type route hook output priority mangle - 49;
tcp urgptr {3} ct label {0} meta mark set ct mark
}}
)",
                     kMarkedLabel, kLast, listeners, filter::kOwnSegment);
}

// In an outage the filter answers a SYN that TCP has refused, and must not answer one that a rule
// has rejected. TCP's RST copies the SYN's DSCP, and a rule's has none. So each SYN that has passed
// all the rules gets one. With tcp_reflect_tos, its whole connection would keep that.
// While the table is replaced a RST meets both copies, and the first has taken its DSCP off.
std::string rejection_chains(const Config& config, const HostTraits& host) {
  if (host.reflects_tos) return "";
  std::string syns;
  std::string resets;
  for (const ServiceConfig& service : config.services) {
    if (service.ports.empty()) continue;
    syns += listener_of(service, 'd') + " goto admitted\n";
    resets += listener_of(service, 's') + " goto refused\n";
  }
  return fmt::format(R"(chain admitted {{
ip dscp cs0 ip dscp set cs1
ip6 dscp cs0 ip6 dscp set cs1
}}
chain syn_input {{
type filter hook input priority {last};
@th,104,8 & 0x16 != 0x02 accept
{syns}}}
chain refused {{
meta priority {refused} accept
ip dscp cs0 meta priority set {rejected}
ip6 dscp cs0 meta priority set {rejected}
ip dscp cs1 ip dscp set cs0 meta priority set {refused}
ip6 dscp cs1 ip6 dscp set cs0 meta priority set {refused}
}}
chain reset_output {{
type filter hook output priority {first};
@th,104,8 != 0x14 accept
tcp sequence != 0 accept
{resets}}}
)",
                     fmt::arg("syns", syns), fmt::arg("resets", resets), fmt::arg("first", kFirst),
                     fmt::arg("last", kLast),
                     fmt::arg("refused", priority(filter::kRefusedPriority)),
                     fmt::arg("rejected", priority(filter::kRejectedPriority)));
}

}  // namespace

std::string lasting_tables(const Config& config, const HostTraits& host, const GuardDrops& drops) {
  const std::string choosing = choosing_rules(config, host);
  const bool serves_plain = !choosing.empty() || host.has_served_plain;
  const GuardVariant variant{
      .output_type = "route",
      .shift = 0,
      .for_tagged =
          fmt::format("@th,144,16 {} @th,104,8 & 0x20 == 0 accept\n", filter::kOwnSegment),
      .for_made = "meta priority set none meta mark set meta mark ^ 1",
      .for_plain = !serves_plain ? "" : fmt::format("ct label {} goto plain_output\n", kPlainLabel),
      .count_ipsec = "counter name over_ipsec",
      .count_uncovered = "counter name uncovered"};
  return fmt::format(
      R"(table inet holdfast {{
counter over_ipsec {{ packets {} bytes 0; }}
counter uncovered {{ packets {} bytes 0; }}
{}{}{}{}}}
{}{})",
      drops.ipsec, drops.uncovered, !serves_plain ? "" : plain_chains(choosing, host),
      guard(config, host, variant), host.inherits_marks ? inheriting_chains(config) : "",
      rejection_chains(config, host), sending_table(config, "ip", "127.0.0.1", "ttl"),
      sending_table(config, "ip6", "::1", "hoplimit"));
}

std::string spare_guard(const Config& config, const HostTraits& host) {
  return guard(config, host, {"filter", 1, "", "", "", "", ""});
}

bool has_plain_chains(std::string_view rules) {
  return rules.find("chain plain_input") != std::string_view::npos;
}

bool has_untracked_calls(std::string_view rules) {
  return rules.find("@th,64,32") != std::string_view::npos;
}

bool has_guard(std::string_view listing) {
  return std::ranges::all_of(
      std::array{"goto tag", "goto tagged", "goto hide", "@th,144,8 set"},
      [&](const char* part) { return listing.find(part) != std::string_view::npos; });
}

}  // namespace holdfast::daemon
