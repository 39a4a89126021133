#include "daemon/datapath/firewall.hpp"

#include <absl/strings/str_split.h>
#include <linux/netfilter/nf_tables.h>
#include <linux/netfilter/nfnetlink.h>
#include <nftables/libnftables.h>

#include <fstream>
#include <thread>

#include "daemon/sys/netlink.hpp"

namespace holdfast::daemon {
namespace {

constexpr std::array kTables{"inet holdfast", "ip holdfast", "ip6 holdfast"};
// Long enough for a daemon that has just been killed to finish dying.
constexpr Millis kClaimPatienceMs = 1500;

// Unless a script ends by listing one table, the library reads every set on the host, and it
// crashes on those that later versions write.
std::string confined(const std::string& script, const char* table = "inet holdfast_daemon") {
  return fmt::format("{}\nlist table {}\n", script, table);
}

std::string deletions() {
  std::string script;
  for (const char* table : kTables)
    script += fmt::format("add table {0}\ndelete table {0}\n", table);
  return script;
}

// Nobody else can change this table, and `flush ruleset` passes it over. It goes with the daemon.
std::string owned_table(const std::string& rules) {
  return fmt::format(
      "delete table inet holdfast_daemon\ntable inet holdfast_daemon {{\nflags owner;\n{}}}\n",
      rules);
}

// False too if the kernel has not loaded the module that it belongs to.
bool is_nonzero(const char* sysctl) {
  u64 value = 0;
  std::ifstream(fmt::format("/proc/sys/net/{}", sysctl)) >> value;
  return value != 0;
}

HostTraits with_settings(HostTraits host) {
  host.reflects_tos = is_nonzero("ipv4/tcp_reflect_tos");
  host.inherits_marks = is_nonzero("ipv4/tcp_fwmark_accept");
  host.tracks_connections = host.tracks_connections || is_nonzero("netfilter/nf_conntrack_count");
  return host;
}

// Whether a transaction after ours has changed our tables. Only ours names the owned one.
bool may_show_damage(Netlink& changes) {
  bool has_seen_ours = false;
  bool is_after_ours = false;
  return changes.drain([&](const nlmsghdr& message) {
    if (NFNL_MSG_TYPE(message.nlmsg_type) == NFT_MSG_NEWGEN) {
      is_after_ours = has_seen_ours;
      return false;
    }
    // Every other kind of message gives its table the same number.
    const nlattr* const table = find_attribute(message, sizeof(nfgenmsg), NFTA_TABLE_NAME);
    const std::string_view name = table != nullptr ? mnl_attr_get_str(table) : "";
    has_seen_ours |= name == "holdfast_daemon";
    return is_after_ours && name == "holdfast";
  });
}

}  // namespace

void try_rules(const Config& config) {
  Nft trial(0, true);
  if (!trial.run(confined(deletions() + lasting_tables(config, with_settings({}), {}), kTables[0])))
    fail("{}", trial.error());
}

std::string list_ruleset() {
  Nft nft(NFT_CTX_OUTPUT_TERSE);
  // Unlike `list tables`, this reads no set.
  const std::vector<std::string> lines = absl::StrSplit(nft.run("list chains").value_or(""), '\n');
  const auto is_others = [](const std::string& line) {
    return line.starts_with("table ") && !line.ends_with(" holdfast {") &&
           !line.ends_with(" holdfast_daemon {");
  };
  return std::ranges::any_of(lines, is_others) ? list_ruleset_apart() : "";
}

GuardDrops read_guard_drops() {
  const std::string listing = Nft().run("list table inet holdfast").value_or("");
  const auto packets = [&](std::string_view name) -> u64 {
    constexpr std::string_view kLabel = "packets ";
    const std::size_t at = listing.find(kLabel, listing.find(name));
    return at == std::string::npos ? 0 : std::stoull(listing.substr(at + kLabel.size()));
  };
  return {.ipsec = packets("over_ipsec"), .uncovered = packets("uncovered")};
}

// With its handles, a listing also shows a table that has been replaced by a saved copy.
Firewall::Firewall() : nft_(NFT_CTX_OUTPUT_STATELESS | NFT_CTX_OUTPUT_HANDLE) {
  // The kernel deletes an owned table with its owner. Unlike a lock file it belongs to the network
  // namespace, and unlike an abstract socket no ordinary user can take it first.
  const Millis give_up_at = now() + kClaimPatienceMs;
  while (!nft_.run(confined("create table inet holdfast_daemon { flags owner; }"))) {
    const std::string cause = nft_.error();
    const bool taken = nft_.run("list table inet holdfast_daemon").has_value();
    if (now() < give_up_at) {
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    } else if (taken) {
      fail("another holdfast daemon is running in this network namespace");
    } else {
      fail("nftables refused a table: {}", cause);
    }
  }
  const std::string found = nft_.run("list table inet holdfast").value_or("");
  was_absent_ = !has_guard(found);
  host_.has_served_plain = has_plain_chains(found);
  host_.passes_untracked = has_untracked_calls(found);
}

void Firewall::run(const std::string& commands) {
  if (!nft_.run(confined(commands))) fail("nftables refused Holdfast's rules: {}", nft_.error());
}

std::optional<std::string> Firewall::list() {
  std::string all;
  for (const char* table : kTables) {
    const auto listing = nft_.run(fmt::format("list table {}", table));
    if (!listing) return std::nullopt;
    all += *listing;
  }
  return all;
}

// One transaction replaces all the rules, so no packet meets half of them.
void Firewall::refresh() {
  if (!config_) return;
  host_ = with_settings(host_);
  // NAT turns conntrack on before it has counted anything.
  host_.tracks_connections =
      host_.tracks_connections ||
      nft_.run("list chains").value_or("").find("type nat") != std::string::npos;
  std::string wanted = lasting_tables(*config_, host_, {});
  host_.has_served_plain = has_plain_chains(wanted);
  if (wanted == installed_) return;
  Netlink changes(NETLINK_NETFILTER, 1U << (NFNLGRP_NFTABLES - 1));
  const int room =
      16 << 20;  // Each notification takes a page or two, and a busy host may stall us.
  setsockopt(changes.fd(), SOL_SOCKET, SO_RCVBUFFORCE, &room, sizeof room);
  const u32 generation = ruleset_generation();
  run(deletions() + lasting_tables(*config_, host_, read_guard_drops()) +
      owned_table(spare_guard(*config_, host_)));
  installed_ = std::move(wanted);
  listing_ = list();
  // It may show another's damage already. That transaction also calls for a repair.
  if (ruleset_generation() != generation + 1 && may_show_damage(changes)) listing_.reset();
}

void Firewall::apply(const Config& config, const std::set<u32>& ignored) {
  config_ = config;
  host_.ignored = ignored;
  refresh();
}

void Firewall::untrack_calls(bool untracked) {
  host_.passes_untracked = untracked;
  refresh();
}

void Firewall::follow_settings() {
  if (config_ && with_settings(host_) != host_) refresh();
}

bool Firewall::repair() {
  if (!config_) return false;
  const bool changed = !listing_ || list() != listing_;
  if (changed) installed_.clear();
  refresh();
  return changed;
}

void Firewall::remove() {
  run(deletions() + owned_table(""));
  config_.reset();
  installed_.clear();
}

}  // namespace holdfast::daemon
