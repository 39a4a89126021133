#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <memory>
#include <mutex>
#include <thread>
#include <vector>

#include "clock.hpp"
#include "link/bottleneck.hpp"
#include "link/far_bottleneck.hpp"
#include "link/packet.hpp"
#include "rig/addresses.hpp"
#include "rig/network.hpp"

namespace drill {

// A segment as it left its sender, before the link could harm it.
struct Sighting {
  Nanos time = 0;
  Flow flow;
  Segment segment;
  bool from_gateway = false;
};

// Carries every packet between the terminals and the router, with each class's delay and damage,
// and notes every segment. Between two machines, each lane has a channel in place of the other
// machine's devices, and the links are the site's.
class DelayLine {
 public:
  DelayLine(const Scenario& scenario, const Network& network, const Part& part, FirstError& error);
  ~DelayLine();

  [[nodiscard]] const Flows& flows() const { return flows_; }
  void set_link(std::size_t class_index, const Link& link);
  // All since the last call, by time.
  std::vector<Sighting> take_sightings();
  // The bottlenecks are bypassed except while this is set.
  void set_narrow(bool narrow) { narrow_ = narrow; }
  using NarrowLinks = std::vector<std::unique_ptr<NarrowLink>>;
  // One or none.
  [[nodiscard]] const NarrowLinks& shared() const { return shared_; }
  // Stands in for that at a site, and is null elsewhere.
  [[nodiscard]] const FarBottleneck* far() const { return far_.get(); }
  [[nodiscard]] const NarrowLinks& branches(std::size_t class_index) const {
    return branches_.at(class_index);
  }

 private:
  class Lane;

  Flows flows_;
  std::size_t classes_;
  std::mutex links_mutex_;
  std::deque<Link> links_;  // Every one ever set, since a lane may still be reading an old one.
  std::array<std::atomic<const Link*>, kMaxClasses> current_{};
  std::atomic<bool> narrow_ = false;
  NarrowLinks shared_;
  std::unique_ptr<FarBottleneck> far_;
  std::array<NarrowLinks, kMaxClasses> branches_;
  std::vector<std::unique_ptr<Lane>> lanes_;
  std::vector<std::jthread> threads_;
};

}  // namespace drill
