// Begins the runs of client/runs.hpp before the workers are back, if a crowd has dialled in their
// absence. The kernel would otherwise give every worker some connections of every address, and each
// worker would have to survey them all.
#pragma once

#include <algorithm>
#include <map>

#include "daemon/datapath/census.hpp"
#include "daemon/datapath/records.hpp"

namespace holdfast::daemon {

// For one sweep.
class OutageCrowds {
 public:
  // For a connection that no worker has taken.
  void add(u8 service, const Address& peer) { ++counts_[service][{peer.ip}]; }

  [[nodiscard]] bool is_large_and_spread(u8 service) const {
    const auto addresses = counts_.find(service);
    if (addresses == counts_.end()) return false;
    std::size_t all = 0;
    std::size_t most = 0;
    for (const auto& [address, count] : addresses->second) {
      all += count;
      most = std::max(most, count);
    }
    return all >= kCrowd && most * kLeastAddresses <= all;
  }

  void publish(const Setup& setup, const Records& records, const ServiceSet& listened,
               Millis time) const {
    for (const auto& [index, service] : setup.services) {
      if (listened[index] || !is_large_and_spread(index)) continue;
      if (const auto file = records.of(service.name)) {
        control::set_header_word(file->fd(), control::HeaderWord::runs_until, time + kLastsMs);
      }
    }
  }

 private:
  static constexpr std::size_t kCrowd = 512;
  // A larger address's SYNs would all come to one listener at once, and overflow its queue.
  static constexpr std::size_t kLeastAddresses = 16;
  static constexpr Millis kLastsMs = 4000;  // Beyond the next sweep.

  std::map<u8, std::map<Address, std::size_t>> counts_;  // By service.
};

}  // namespace holdfast::daemon
