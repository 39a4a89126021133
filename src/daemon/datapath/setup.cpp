#include "daemon/datapath/setup.hpp"

#include <algorithm>
#include <set>

#include "control/convert.hpp"
#include "daemon/datapath/hooks.hpp"

namespace holdfast::daemon {
namespace {

template <typename Key>
struct BytewiseLess {
  bool operator()(const Key& a, const Key& b) const { return std::memcmp(&a, &b, sizeof a) < 0; }
};
template <typename Key, typename Value>
using Contents = std::map<Key, Value, BytewiseLess<Key>>;

Contents<filter::Endpoint, u32> endpoints_of(const Setup& setup) {
  Contents<filter::Endpoint, u32> endpoints;
  for (const auto& [index, service] : setup.services) {
    for (const u16 port : service.ports) {
      endpoints[{control::ip_of(service.address), port, filter::kListenPort}] = index;
    }
    for (const Address& upstream : service.upstreams) {
      endpoints[{control::ip_of(upstream), upstream.port, filter::kUpstreamPort}] = index;
    }
  }
  return endpoints;
}

Contents<filter::Subnet, u8> canaries_of(const Setup& setup) {
  Contents<filter::Subnet, u8> canaries;
  for (const auto& [index, service] : setup.services) {
    for (const Subnet& subnet : service.canary.value_or(std::vector<Subnet>())) {
      canaries[{32 + subnet.bits, index, control::ip_of(subnet.base)}] = 1;
    }
  }
  return canaries;
}

template <typename Key, typename Value>
void replace_contents(const Map& map, const Contents<Key, Value>& wanted) {
  for (const auto& [key, value] : wanted) map.put(key, value);
  std::vector<Key> stale;
  map.for_each<Key, Value>([&](const Key& key, const Value&) {
    if (!wanted.contains(key)) stale.push_back(key);
  });
  for (const Key& key : stale) map.erase(key);
}

void write_ports(const Map& map, const Contents<filter::Endpoint, u32>& endpoints) {
  std::vector<u8> uses(UINT16_MAX + 1);
  for (const auto& [endpoint, index] : endpoints) uses[endpoint.port] |= endpoint.use;
  map.for_each<u32, u8>([&](u32 port, u8 use) {
    if (use != uses.at(port)) map.put(port, uses[port]);
  });
}

filter::Service record_of(const ServiceConfig& service) {
  filter::Service record{.hold_ms = service.hold_seconds * 1000,
                         .sack = service.sack,
                         .drain = service.drain,
                         .canary = service.canary.has_value(),
                         .serve_unprotectable = service.serve_unprotectable,
                         .uid = service.uid,
                         .abandoned = service.abandoned};
  service.name.copy(record.name, sizeof record.name - 1);
  return record;
}

bool loses_an_endpoint(const Setup& setup, const Tables& tables) {
  const auto wanted = endpoints_of(setup);
  bool lost = false;
  tables["hf_endpoints"].for_each<filter::Endpoint, u32>([&](const auto& endpoint, u32 index) {
    const auto kept = wanted.find(endpoint);
    lost |= index != kSelfTestService && (kept == wanted.end() || kept->second != index);
  });
  return lost;
}

}  // namespace

bool serves(const ServiceConfig& service, const Flow& flow, bool outbound) {
  if (!outbound) return service.listens_on(control::local_of(flow));
  return std::ranges::count(service.upstreams, control::peer_of(flow)) > 0;
}

u8 Setup::index_of(std::string_view name) const {
  const auto found =
      std::ranges::find_if(services, [&](const auto& each) { return each.second.name == name; });
  return found == services.end() ? 0 : found->first;
}

u8 Setup::listener_of(const Address& local) const {
  const auto found = std::ranges::find_if(
      services, [&](const auto& each) { return each.second.listens_on(local); });
  return found == services.end() ? 0 : found->first;
}

std::string Setup::name_at(u8 index) const {
  const auto found = services.find(index);
  return found == services.end() ? "" : found->second.name;
}

std::map<u8, ServiceConfig> number_services(const Config& config, const Tables* previous) {
  std::vector<std::string> names(kMaxConfiguredServices + 1);
  for (u32 index = 1; previous && index < names.size(); ++index) {
    names[index] = text_of(previous->service(index).name);
  }
  const auto is_new = [&](const ServiceConfig& each) {
    return std::ranges::count(names, each.name) == 0;
  };
  if (previous && std::ranges::any_of(config.services, is_new)) {
    // The tombstones of a service that has left keep its index.
    previous->for_each_converted([&](const filter::Entry& entry) {
      const u8 index = entry.session.service;
      if (index < names.size() && names[index].empty()) names[index] = " ";
    });
  }
  std::map<u8, ServiceConfig> services;
  for (const ServiceConfig& service : config.services) {
    auto place = std::ranges::find(names, service.name);
    // Not the index of a service that is just leaving: its sessions would pass for the newcomer's.
    if (place == names.end()) place = std::find(names.begin() + 1, names.end(), "");
    if (place == names.end())
      fail("too many services at once: remove some, reload, and add after their hold time");
    *place = service.name;
    services.emplace(place - names.begin(), service);
  }
  return services;
}

void refuse_stranding(const Setup& setup, const Tables& tables) {
  if (tables.has_own_layout() && !loses_an_endpoint(setup, tables)) return;
  std::map<u8, u64> stranded;
  tables.for_each_converted([&](const filter::Entry& entry) {
    const protocol::Session& session = entry.session;
    if (session.phase == Phase::ended || session.service == kSelfTestService) return;
    const auto service = setup.services.find(session.service);
    if (service == setup.services.end() ||
        !serves(service->second, entry.flow, session.facts.agreed.outbound)) {
      ++stranded[session.service];
    }
  });
  if (stranded.empty()) return;
  const auto [index, count] = *stranded.begin();
  fail(
      "this configuration would strand {} sessions of service \"{}\": keep its name, port, address "
      "and upstreams until they have ended, or end them with `holdfast reset`",
      count, text_of(tables.service(index).name));
}

std::vector<Link> links_to_cover(const Config& config) {
  std::vector<Link> links = list_links();
  std::erase_if(links, [&](const Link& link) { return why_not_covered(link, config) != nullptr; });
  return links;
}

std::set<std::string> find_uncovered(const Config& next, const Tables& tables) {
  std::map<u32, std::string> leaving;
  for (const Link& link : links_to_cover({})) {
    if (why_not_covered(link, next) && is_guarded(link, Hook::ingress))
      leaving[link.index] = link.name;
  }
  std::set<std::string> used;
  if (leaving.empty()) return used;
  tables.for_each_converted([&](const filter::Entry& entry) {
    const protocol::Session& s = entry.session;
    for (const u32 index : {s.splice.ifindex, s.path.arrives_by}) {
      if (leaving.contains(index) && s.phase != Phase::ended) used.insert(leaving[index]);
    }
  });
  return used;
}

void refuse_uncovering(const Config& next, const Tables& tables) {
  for (const std::string& name : find_uncovered(next, tables)) {
    fail("sessions are using {}: keep it in `interfaces` until they have ended", name);
  }
}

void refuse_new_mark(const Config& config, u32 running) {
  if (running == config.mark) return;
  fail("mark cannot change from {:#x} while the filter is attached: run `holdfast detach` first",
       running);
}

void refuse_old_filter() {
  constexpr u32 kLayoutOf030 = 5;
  const std::vector<Program> running = find_running();
  if (running.empty() || Tables::of(running.front()).settings().layout_version >= kLayoutOf030)
    return;
  fail(
      "the filter is that of Holdfast 0.2.0 or earlier, whose sessions this version cannot read, "
      "so nothing was changed: start the old daemon again, and upgrade to 0.3.0 first");
}

void refuse_unfit(const Config& config, const Tables& tables) {
  refuse_new_mark(config, tables.settings().mark);
  refuse_stranding({.config = config, .services = number_services(config, &tables)}, tables);
  if (config.interfaces) refuse_uncovering(config, tables);
  u64 entries = 0;
  tables.for_each_converted([&](const filter::Entry& /*entry*/) { ++entries; });
  if (entries > config.sizes.sessions)
    fail("max_sessions is too small for the {} entries that the filter holds now", entries);
}

void write_addresses(const Tables& tables, const std::set<Subnet>& addresses) {
  const Map& map = tables["hf_addresses"];
  Contents<filter::Subnet, u8> wanted;
  for (const Subnet& own : addresses) wanted[{32 + own.bits, 0, control::ip_of(own.base)}] = 1;
  for (const auto& [subnet, value] : wanted) map.put(subnet, value);  // Before the default.
  wanted.try_emplace({32, 0, {}}, 0);
  replace_contents(map, wanted);
}

void write_services(const Setup& setup) {
  const Tables& tables = *setup.tables;
  replace_contents(tables["hf_canaries"], canaries_of(setup));
  for (u32 index = 1; index < filter::kMaxServices; ++index) {
    const auto found = setup.services.find(index);
    tables["hf_services"].put(
        index, found == setup.services.end() ? filter::Service{} : record_of(found->second));
  }
  const auto endpoints = endpoints_of(setup);
  replace_contents(tables["hf_endpoints"], endpoints);
  write_ports(tables["hf_ports"], endpoints);
}

}  // namespace holdfast::daemon
