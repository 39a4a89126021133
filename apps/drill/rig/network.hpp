#pragma once

#include <cstdint>
#include <memory>
#include <mutex>
#include <vector>

#include "rig/cores.hpp"
#include "rig/counters.hpp"
#include "rig/flows.hpp"
#include "rig/namespace.hpp"
#include "rig/part.hpp"
#include "scenario/scenario.hpp"

namespace drill {

// One lane's queue of every TUN device. Both directions of a flow hash to the same lane. A host
// on a machine of its own lacks the classes' devices, and its site the router's.
struct LaneEnds {
  holdfast::UniqueFd router;
  std::vector<holdfast::UniqueFd> classes;
};

//   terminals of class 0 [wan] --+
//   terminals of class 1 [wan] --+-- lanes -- [wan] router [lan] == veth == [eth0] gateway host
//
// Each [wan] is a TUN device, and the lanes are the threads of the delay line. Each further
// gateway host has a veth of its own to the router.
class Network {
 public:
  using Hosts = std::vector<std::shared_ptr<const Namespace>>;

  Network(const Scenario& scenario, CorePlan cores, const Part& part);

  [[nodiscard]] const Flows& flows() const { return flows_; }
  [[nodiscard]] const Namespace& terminals(std::size_t class_index) const;
  [[nodiscard]] const Namespace& router() const { return router_; }
  [[nodiscard]] std::shared_ptr<const Namespace> host(std::uint32_t index) const;
  [[nodiscard]] Hosts hosts() const;
  [[nodiscard]] const std::vector<LaneEnds>& lanes() const { return lanes_; }

  // A new host has its link down, so that the filter can be attached first.
  void raise_host_link(std::uint32_t index) const;
  void unplug_host(std::uint32_t index);
  // Swaps an unplugged host for one whose kernel knows nothing.
  void replace_host(std::uint32_t index);

  // A gateway's counters start again when its host is replaced.
  [[nodiscard]] TcpCounters gateway_counters() const;
  [[nodiscard]] TcpCounters terminal_counters() const;
  // Packets that overflowed a queue on their way to the delay line.
  [[nodiscard]] std::int64_t overflows() const;

 private:
  void build_router();
  void build_terminals(std::size_t class_index);

  const Scenario& scenario_;
  Flows flows_;
  CorePlan cores_;
  Namespace router_;
  std::vector<Namespace> terminals_;
  std::vector<LaneEnds> lanes_;
  mutable std::mutex host_mutex_;
  Hosts hosts_;
};

}  // namespace drill
