#include "daemon/datapath/refill.hpp"

#include <netinet/in.h>
#include <netinet/tcp.h>

#include <algorithm>
#include <atomic>
#include <future>

#include "control/convert.hpp"
#include "daemon/sys/sockets.hpp"

namespace holdfast::daemon {
namespace {

using control::DetailedCall;
using protocol::Call;
using protocol::Op;
using protocol::Status;

struct Record : control::Record {
  protocol::Detail::Past past;
};

using Lists = std::vector<std::vector<Record>>;

template <typename Work>
void in_parallel(std::size_t threads, Work work) {
  std::vector<std::future<void>> results;
  results.reserve(threads);
  for (std::size_t i = 0; i < threads; ++i) {
    results.push_back(std::async(std::launch::async, work, i));
  }
  for (auto& result : results) result.get();
}

// The records in one share of each file, dealt out so that those of an address pair stay together.
// An application can write anything into its file, so a record counts only for a flow that the
// configuration gives to that service.
Lists read_share(const Setup& setup, const Records& records, RecordFile::Share share) {
  Lists found(share.of);
  for (const auto& each : setup.services) {
    const ServiceConfig& service = each.second;
    const auto file = records.of(service.name);
    const Millis handled_before =
        file ? control::header_word(file->fd(), control::HeaderWord::handled_before) : 0;
    records.for_each(service.name, share, [&](const control::Record& record) {
      const Flow& flow = record.origin.flow;
      if (!serves(service, flow, record.origin.facts.agreed.outbound)) return;
      // Linux connects from even ports.
      found[((flow.local_port ^ flow.peer_port) / 2) % share.of].push_back(
          {record, {record.origin.made_at_ns / 1000, handled_before}});
    });
  }
  return found;
}

// Leaves the latest record of each address pair.
void keep_latest(std::vector<Record>& found) {
  const auto compare_flows = [](const Record& a, const Record& b) {
    return std::memcmp(&a.origin.flow, &b.origin.flow, sizeof(Flow));
  };
  std::ranges::sort(found, [&](const Record& a, const Record& b) {
    const int order = compare_flows(a, b);
    return order != 0 ? order < 0 : a.origin.made_at_ns > b.origin.made_at_ns;
  });
  for (std::size_t i = 1; i < found.size(); ++i) {
    Record& later = found[i - 1];
    if (compare_flows(later, found[i]) != 0 || later.progress.input != 0) continue;
    later.past.forerunner_id = found[i].origin.facts.id;
    later.past.forerunner_store_id = found[i].origin.store_id;
    later.past.forerunner_opened_at_us = found[i].past.opened_at_us;
  }
  const auto earlier = std::ranges::unique(
      found, [&](const Record& a, const Record& b) { return compare_flows(a, b) == 0; });
  found.erase(earlier.begin(), earlier.end());
}

bool is_reset_by_peer(const Record& record) { return record.state.ended == Reason::reset_by_peer; }

// The peer may not have heard our RST yet, or the ACK for its FIN, unless it has connected again.
// And a terminal's next connection waits for the messages that its store may still have.
bool needs_tombstone(const Record& record, Sockets& sockets) {
  if (is_reset_by_peer(record) && record.origin.facts.agreed.outbound) return false;
  const auto socket = sockets.find(record.origin.flow, record.origin.scope);
  return !socket || socket->state == TCP_TIME_WAIT;
}

// That of a socket which has none of its own.
u16 default_hop_limit(int family) {
  const UniqueFd fresh(socket(family, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  int limit = 0;
  socklen_t size = sizeof limit;
  getsockopt(fresh.get(), family == AF_INET ? IPPROTO_IP : IPPROTO_IPV6,
             family == AF_INET ? IP_TTL : IPV6_UNICAST_HOPS, &limit, &size);
  return static_cast<u16>(limit);
}

DetailedCall refill_of(const Record& record, u16 usual_hop_limit) {
  const auto& [origin, state, progress, seq_bands, hop_limit] =
      static_cast<const control::Record&>(record);
  const auto age_ms = static_cast<u32>((control::monotonic_ns() - origin.made_at_ns) / 1'000'000);
  const auto flags = static_cast<u16>((progress.input_ended ? protocol::kInputEnded : 0) |
                                      (progress.output_ended ? protocol::kOutputEnded : 0) |
                                      (state.versioned ? protocol::kVersioned : 0) |
                                      (control::is_unsaved(state) ? protocol::kFresh : 0));
  return {{.flow = origin.flow,
           .flags = flags,
           .reason = is_reset_by_peer(record) ? state.ended : Reason::none,
           .id = origin.facts.id,
           .input = static_cast<protocol::Offset>(progress.input),
           .ifindex = origin.scope},
          {.facts = origin.facts,
           .store_id = origin.store_id,
           .output_end = static_cast<protocol::Offset>(progress.output_end),
           .ts_now = {origin.timestamp.raw + age_ms},
           .mark = origin.mark,
           .seq_bands = seq_bands,
           .hop_limit = hop_limit != 0 ? u16{hop_limit} : usual_hop_limit,
           .past = record.past}};
}

template <typename Entry>
void make_calls(control::CallSocket& calls, Op op, std::vector<Entry>& entries) {
  if (const Status status = calls.call(op, std::span(entries)); status != Status::ok) {
    fail("the filter did not take the calls (status {})", static_cast<int>(status));
  }
}

bool is_open(const Record& record) { return record.state.ended == Reason::none; }

// Returns the number that are held again.
u64 refill_from(std::span<const Record> records, const LostCopy* copy, control::CallSocket& calls) {
  const u16 ttl = default_hop_limit(AF_INET);
  const u16 hop_limit = default_hop_limit(AF_INET6);
  u64 held = 0;
  // In small batches, because each entry carries a reading of the clock.
  for (std::span<const Record> rest = records; !rest.empty();) {
    const auto batch = rest.first(std::min<std::size_t>(rest.size(), protocol::kMaxEntries));
    rest = rest.subspan(batch.size());
    std::vector<DetailedCall> refills;
    for (const Record& each : batch) {
      const bool is_v4 = control::peer_of(each.origin.flow).family() == AF_INET;
      refills.push_back(refill_of(each, is_v4 ? ttl : hop_limit));
    }
    make_calls(calls, Op::refill, refills);
    if (copy) copy->deposit(refills, calls);
    std::vector<Call> resets;
    for (std::size_t i = 0; i < batch.size(); ++i) {
      const control::Origin& origin = batch[i].origin;
      const Reason ended = batch[i].state.ended;
      if (is_open(batch[i])) {
        held += refills[i].call.status == Status::ok ? 1 : 0;
        continue;
      }
      const bool is_known = static_cast<std::size_t>(ended) < kReasonCount;
      resets.push_back({.flow = origin.flow,
                        .reason = is_known ? ended : Reason::no_record,
                        .id = origin.facts.id});
    }
    make_calls(calls, Op::reset, resets);
  }
  return held;
}

// Until the sweeper has looked (sessions/strays.hpp), any listener may have some.
void presume_strays(const Setup& setup, const Records& records) {
  for (const SocketInfo& listener : Sockets().listeners()) {
    for (const auto& [index, service] : setup.services) {
      const auto file = records.of(service.name);
      if (file && std::ranges::count(service.ports, listener.flow.local_port) > 0) {
        control::announce_strays(file->fd(), UINT64_MAX, now());
      }
    }
  }
}

}  // namespace

u64 refill_table(const Setup& setup, const Records& records, const LostCopy* copy,
                 std::span<control::CallSocket> calls) {
  const std::size_t threads = calls.size();
  std::vector<Lists> read(threads);
  in_parallel(threads, [&](std::size_t i) { read[i] = read_share(setup, records, {i, threads}); });
  Lists ended(threads);
  std::atomic<u64> held = 0;
  in_parallel(threads, [&](std::size_t i) {
    std::vector<Record> mine;
    for (const Lists& lists : read) mine.insert(mine.end(), lists[i].begin(), lists[i].end());
    keep_latest(mine);
    const auto rest = std::ranges::partition(mine, is_open);
    ended[i].assign(rest.begin(), rest.end());
    held += refill_from({mine.begin(), rest.begin()}, copy, calls[i]);
  });
  // These come last, in case the table is too small.
  in_parallel(threads, [&](std::size_t i) {
    Sockets sockets;
    std::erase_if(ended[i], [&](const Record& each) { return !needs_tombstone(each, sockets); });
    refill_from(ended[i], nullptr, calls[i]);
  });
  presume_strays(setup, records);
  return held;
}

}  // namespace holdfast::daemon
