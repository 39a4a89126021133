#pragma once

#include <array>
#include <memory>
#include <set>
#include <string_view>

#include "daemon/config/config.hpp"
#include "daemon/datapath/tables.hpp"
#include "daemon/sys/links.hpp"

namespace holdfast::daemon {

constexpr u8 kSelfTestService = filter::kMaxServices - 1;

// A configuration and the tables that it runs on. It never changes: a reload makes another.
struct Setup {
  Config config;
  std::shared_ptr<const Tables> tables;
  filter::Settings settings{};
  std::map<u8, ServiceConfig> services;  // By the filter's index, which a name keeps.
  std::string
      load_problem;  // If not empty, why an earlier daemon's filter is still the one in use.

  // Zero if there is none.
  [[nodiscard]] u8 index_of(std::string_view name) const;
  [[nodiscard]] u8 listener_of(const Address& local) const;
  [[nodiscard]] std::string name_at(u8 index) const;
};

// Whether the flow comes to the service's port, or if `outbound`, goes to one of its upstreams.
bool serves(const ServiceConfig& service, const Flow& flow, bool outbound);

// Numbers the services as `previous` did, if there is one.
std::map<u8, ServiceConfig> number_services(const Config& config, const Tables* previous);

// Throws if a session in `tables` would be left without its service, port or upstream.
void refuse_stranding(const Setup& setup, const Tables& tables);

std::vector<Link> links_to_cover(const Config& config);
// The interfaces that sessions use, in either direction, and that only `interfaces` leaves out.
std::set<std::string> find_uncovered(const Config& next, const Tables& tables);
void refuse_uncovering(const Config& next, const Tables& tables);

// Throws, saying what to do, if the running filter is from before release 0.3.0.
void refuse_old_filter();
void refuse_new_mark(const Config& config, u32 running);
// Throws if a daemon with this configuration could not take these tables over.
void refuse_unfit(const Config& config, const Tables& tables);

// Tells the filter which addresses are the host's, and that it only routes for the rest.
void write_addresses(const Tables& tables, const std::set<Subnet>& addresses);

// Makes the filter's view of the services match the setup's. What stays the same is never absent.
void write_services(const Setup& setup);

}  // namespace holdfast::daemon
