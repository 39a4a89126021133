#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>

#include "holdfast/address.hpp"
#include "scenario/scenario.hpp"

// The rig's address plan. Every connection of a run has its own source address and port, so those
// name it alike in a terminal, in a packet and in the store.
namespace drill {

inline constexpr std::uint16_t kServicePort = 7000;
inline constexpr const char* kBehindProxy = "127.0.0.1:7001";
inline constexpr std::uint32_t kHostsPerClass = 250;
inline constexpr std::uint32_t kFirstPort = 1024;
inline constexpr std::uint32_t kPortsPerAddress = 65536 - kFirstPort;
inline constexpr std::uint32_t kConnectionsPerClass = kHostsPerClass * kPortsPerAddress;

struct Flow {
  std::uint32_t class_index = 0;
  std::uint32_t number =
      0;  // Counts the class's connections, or all of them if addresses are shared.

  [[nodiscard]] std::uint32_t key() const { return class_index << 24 | number; }
};

// A gateway host's own network. The router is 1 there, and the host is 2.
inline std::string lan_prefix(std::uint32_t host, bool ipv6) {
  return ipv6 ? fmt::format("fd42:0:0:{:x}::", host) : fmt::format("198.18.{}.", host);
}

inline holdfast::Address gateway_address(std::uint32_t host, bool ipv6) {
  const std::string ip = lan_prefix(host, ipv6) + '2';
  return holdfast::Address::parse(fmt::format("{}:{}", ipv6 ? '[' + ip + ']' : ip, kServicePort));
}

// Where terminals reach the service.
inline std::string public_address(const Scenario& scenario, std::uint32_t host) {
  const auto ipv6 = std::ranges::count(scenario.classes, true, &TrafficClass::ipv6);
  const bool mixed = ipv6 != 0 && ipv6 != std::ssize(scenario.classes);
  return mixed ? fmt::format("[::]:{}", kServicePort)
               : gateway_address(host, ipv6 != 0).to_string();
}

inline std::string class_prefix(std::size_t class_index, bool ipv6) {
  return ipv6 ? fmt::format("fd42:1::{:02x}00/120", class_index)
              : fmt::format("198.19.{}.0/24", class_index);
}

// `shared` is the scenario's `addresses`. Those are the first class's.
inline holdfast::Address source_of(Flow flow, bool ipv6, std::uint32_t shared = 0) {
  static const auto first_v4 = holdfast::Address::parse("198.19.0.0:0");
  static const auto first_v6 = holdfast::Address::parse("[fd42:1::]:0");
  holdfast::Address address = ipv6 ? first_v6 : first_v4;
  const std::uint32_t addresses = shared != 0 ? shared : kHostsPerClass;
  address.ip[14] = static_cast<std::uint8_t>(shared != 0 ? 0 : flow.class_index);
  address.ip[15] = static_cast<std::uint8_t>(1 + flow.number % addresses);
  address.port = static_cast<std::uint16_t>(kFirstPort + flow.number / addresses);
  return address;
}

inline std::string name_of(Flow flow, const Scenario& scenario) {
  const TrafficClass& traffic = scenario.classes.at(flow.class_index);
  return fmt::format("{} {}", traffic.name,
                     source_of(flow, traffic.ipv6, scenario.addresses).to_string());
}

// It shares the first class's namespace and link, on an address that no terminal has.
inline holdfast::Address upstream_address(const Scenario& scenario) {
  holdfast::Address address = source_of({}, scenario.classes.at(0).ipv6);
  address.ip[15] = 254;
  address.port = 7100;
  return address;
}

}  // namespace drill
