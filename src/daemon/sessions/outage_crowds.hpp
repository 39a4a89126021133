// Begins the runs of client/runs.hpp before the workers are back, if a crowd has dialled in their
// absence. The kernel would otherwise give every worker some connections of every address, and each
// worker would have to survey them all.
#pragma once

#include <algorithm>
#include <map>
#include <ranges>

#include "control/convert.hpp"
#include "daemon/datapath/census.hpp"
#include "daemon/datapath/records.hpp"

namespace holdfast::daemon {

// For one sweep.
class OutageCrowds {
 public:
  // For a connection that no worker has taken.
  void add(const filter::Entry& entry) {
    ++counts_[entry.session.service][control::peer_of(entry.flow).ip];
  }

  void publish(const Setup& setup, const Records& records, const ServiceSet& listened,
               Millis time) const {
    for (const auto& [index, addresses] : counts_) {
      std::size_t all = 0;
      for (const std::size_t count : addresses | std::views::values) all += count;
      const std::size_t most = std::ranges::max(addresses | std::views::values);
      if (listened[index] || all < kCrowd || most * kLeastAddresses > all) continue;
      if (const auto file = records.of(setup.name_at(index))) {
        control::set_header_word(file->fd(), control::HeaderWord::runs_until, time + kLastsMs);
      }
    }
  }

 private:
  static constexpr std::size_t kCrowd = 512;
  // A larger address's SYNs would all come to one listener at once, and overflow its queue.
  static constexpr std::size_t kLeastAddresses = 16;
  static constexpr Millis kLastsMs = 4000;  // Beyond the next sweep.

  std::map<u8, std::map<decltype(Address::ip), std::size_t>> counts_;  // By service.
};

}  // namespace holdfast::daemon
