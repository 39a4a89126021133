#pragma once

#include <map>

#include "daemon/datapath/records.hpp"
#include "daemon/sys/sockets.hpp"
#include "protocol/handshake.hpp"

namespace holdfast::daemon {

// A connection that nobody had claimed when the table was lost has no entry until somebody does, so
// no survey finds its input, which the filter may also have dropped. Nor has one that was half
// open at a move, until its peer sends again. Meanwhile this tells the owners which addresses have
// such connections. For one thread.
class Strays {
 public:
  // Call it often. It costs little once none is left.
  void review(const Setup& setup, const Records& records, Sockets& sockets) {
    const Millis began_at = now();
    if (began_at < review_at_) return;
    std::map<u8, std::shared_ptr<const RecordFile>> files;
    for (const auto& [index, service] : setup.services) {
      const auto file = records.of(service.name);
      if (file && header_word(file->fd(), Word::stray_addresses) != 0) files[index] = file;
    }
    const Tables& tables = *setup.tables;
    // Tables that are being replaced do not know what the move has dropped.
    if (files.empty() || tables.turn().read() != filter::turn_of(tables.generation())) return;
    std::map<u8, u64> half_open;
    tables["hf_openings"].for_each<Flow, protocol::Opening>(
        [&](const Flow& flow, const protocol::Opening& opening) {
          if (opening.moved_at != 0 && began_at - opening.moved_at < protocol::kSilentBacklogMs) {
            half_open[opening.service] |= control::stray_bit(flow.peer);
          }
        });
    const std::vector<SocketInfo> marked = sockets.marked_connections(setup.config.mark);
    for (const auto& [index, file] : files) {
      const ServiceConfig& service = setup.services.at(index);
      // After the hold time, a claim resets it.
      const bool may_return =
          began_at < setup.tables->settings().born_at + Millis{service.hold_seconds} * 1000;
      u64 addresses = half_open[index];
      for (const SocketInfo& each : marked) {
        if (may_return && serves(service, each.flow, false) &&
            !(*setup.tables)["hf_sessions"].find<filter::Entry>(each.flow)) {
          addresses |= control::stray_bit(each.flow.peer);
        }
      }
      control::announce_strays(file->fd(), addresses, now());
    }
    review_at_ = now() + std::min(kRestFactor * (now() - began_at), kLongestRestMs);
  }

 private:
  using Word = control::HeaderWord;
  static constexpr Millis kRestFactor = 4;
  static constexpr Millis kLongestRestMs = 1000;

  Millis review_at_ = 0;
};

}  // namespace holdfast::daemon
