#pragma once

#include <memory>
#include <optional>

#include "rig/addresses.hpp"

namespace drill {

// Gives each connection its flow, and finds that again from its source. Classes that share their
// addresses take ports in turn, as behind a NAT, but none is used twice. All copies of one object
// agree, also in processes that were forked after it was made.
class Flows {
 public:
  Flows() = default;
  // Throws if the scenario's shared addresses cannot even hold its sessions.
  explicit Flows(const Scenario& scenario);

  // For a class's connection with this number, from 0. Throws if no port is left.
  [[nodiscard]] Flow open(std::uint32_t class_index, std::uint32_t number) const;
  // The inverse of source_of, from the address's last two bytes and the port.
  [[nodiscard]] std::optional<Flow> find(std::uint8_t net, std::uint8_t host,
                                         std::uint16_t port) const;

 private:
  struct Nat;

  std::uint32_t shared_ = 0;
  std::shared_ptr<Nat> nat_;
};

}  // namespace drill
