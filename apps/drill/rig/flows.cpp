#include "rig/flows.hpp"

#include <array>
#include <atomic>
#include <stdexcept>

#include "mapping.hpp"

namespace drill {
namespace {

[[noreturn]] void run_out(std::uint32_t shared) {
  throw std::runtime_error(
      fmt::format("addresses = {} gives {} ports, and each connection of a run needs its own",
                  shared, shared * kPortsPerAddress));
}

}  // namespace

struct Flows::Nat {
  std::atomic<std::uint32_t> used;
  std::array<std::atomic<std::uint8_t>, kConnectionsPerClass> class_of;
};

Flows::Flows(const Scenario& scenario) : shared_(scenario.addresses) {
  if (shared_ == 0) return;
  if (scenario.sessions() > std::uint64_t{shared_} * kPortsPerAddress) run_out(shared_);
  nat_ = map_shared<Nat>();
}

Flow Flows::open(std::uint32_t class_index, std::uint32_t number) const {
  if (number >= kConnectionsPerClass) throw std::runtime_error("a class ran out of addresses");
  if (!nat_) return {class_index, number};
  const std::uint32_t turn = nat_->used++;
  if (turn >= shared_ * kPortsPerAddress) run_out(shared_);
  nat_->class_of.at(turn) = static_cast<std::uint8_t>(class_index);
  return {class_index, turn};
}

std::optional<Flow> Flows::find(std::uint8_t net, std::uint8_t host, std::uint16_t port) const {
  const std::uint32_t addresses = nat_ ? shared_ : kHostsPerClass;
  if (net >= kMaxClasses || host < 1 || host > addresses || port < kFirstPort) return {};
  const std::uint32_t number = (port - kFirstPort) * addresses + host - 1;
  return Flow{nat_ ? nat_->class_of.at(number).load() : net, number};
}

}  // namespace drill
