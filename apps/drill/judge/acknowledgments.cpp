#include "judge/acknowledgments.hpp"

#include <algorithm>

namespace drill {

void AckChecker::add_syncs(std::span<const Synced> entries) {
  pending_.insert(pending_.end(), entries.begin(), entries.end());
  for (const Synced& entry : entries) {
    const auto flow = plan_.find(entry.peer_tail[0], entry.peer_tail[1], entry.peer_port);
    if (flow && !std::exchange(ledgers_[flow->key()].stored, true)) ++stored_;
  }
  std::ranges::sort(pending_, {}, &Synced::time);
}

void AckChecker::apply(const Synced& entry) {
  const std::pair id(entry.store, entry.session);
  if (const auto flow = plan_.find(entry.peer_tail[0], entry.peer_tail[1], entry.peer_port)) {
    flows_[id] = *flow;
  }
  const auto found = flows_.find(id);
  if (found == flows_.end()) return;
  Ledger& ledger = ledgers_[found->second.key()];
  ledger.durable = std::max(ledger.durable, entry.input_end + (entry.fin ? 1 : 0));
  ledger.may_close |= entry.may_close;
  if (entry.ended) flows_.erase(found);
}

std::string AckChecker::see(const Sighting& sighting) {
  for (; !pending_.empty() && pending_.front().time <= sighting.time; pending_.pop_front()) {
    apply(pending_.front());
  }
  const Segment& segment = sighting.segment;
  Ledger& ledger = ledgers_[sighting.flow.key()];
  if (!sighting.from_gateway) {
    if ((segment.flags & kSyn) != 0) {
      ledger.first_seq = segment.seq + 1;
      ledger.opened = true;
    }
    if ((segment.flags & kFin) != 0) ledger.fin_seq = segment.seq + segment.length;
    return {};
  }
  if (!ledger.opened || (segment.flags & kAck) == 0) return {};
  ++checked_;
  auto limit = static_cast<std::uint32_t>(ledger.first_seq + ledger.durable);
  // Inside TLS the input ends with close_notify, and the close commits a FIN that is still to come.
  if (ledger.may_close && ledger.fin_seq == limit) ++limit;
  const auto excess = static_cast<std::int32_t>(segment.highest_ack - limit);
  if (excess <= 0 || std::exchange(ledger.broken, true)) return {};
  return fmt::format(
      "{} of a segment with flags {:#04x} covers {} bytes past the {} synced",
      static_cast<std::int32_t>(segment.ack - limit) > 0 ? "the ACK" : "a SACK block",
      segment.flags, excess, ledger.durable);
}

}  // namespace drill
