#include "client/resume.hpp"

#include <algorithm>
#include <thread>

#include "client/judge.hpp"
#include "client/session_impl.hpp"
#include "client/splice.hpp"

namespace holdfast::client {
namespace {

using protocol::Offset;
using protocol::Status;

constexpr std::chrono::milliseconds kHandshakePatience{20};
constexpr std::chrono::microseconds kFirstPause{20};
// About a first congestion window (RFC 6928).
constexpr Offset kWindowful = 14600;

void drive(Shim& shim, Splicer& splicer, std::span<Attempt> attempts) {
  DaemonLink& link = shim.link();
  for (auto pause = kFirstPause;;) {
    const std::uint64_t heard = link.messages();
    const Splicer::Next next = splicer.step(attempts);
    if (next == Splicer::Next::nothing) return;
    if (next == Splicer::Next::a_handshake) {
      std::this_thread::sleep_for(std::exchange(pause, pause + pause / 2));
    } else if (next == Splicer::Next::the_daemon &&
               !link.wait(shim.patience(), [&] { return link.messages() != heard; })) {
      for (Attempt& attempt : attempts) {
        if (attempt.step < Attempt::Step::connecting) attempt.fail(Errc::try_again);
      }
    }
  }
}

// Offsets alone cannot tell an old store from the current one. Release 0.2.0 had no versions, and
// its tickets name no file of records.
bool lacks_version(Shim& shim, const ResumeRequest& request, const VersionRecord& record) {
  return record && !shim.without_versions() && !record.impl().held()->state().versioned &&
         progress_of(request.position) != control::Progress{} &&
         decode(request.ticket).records_id == shim.link().records()->id();
}

}  // namespace

std::vector<Resumed> resume(const std::shared_ptr<Shim>& shim,
                            std::span<const ResumeRequest> requests) {
  std::vector<Judged> verdicts = judge(*shim, requests);
  std::vector<Attempt> attempts;
  attempts.reserve(requests.size());
  for (std::size_t i = 0; i < requests.size(); ++i) {
    ResumeRequest request = requests[i];
    if (lacks_version(*shim, request, verdicts[i].record))
      verdicts[i] = {.error = Errc::unconfirmed};
    if (const VersionRecord& record = verdicts[i].record) {
      request.position = record.impl().to_present(request.position);
    }
    attempts.push_back({.entry = presentation(request),
                        .ticket = requests[i].ticket,
                        .record = std::move(verdicts[i].record),
                        .scope = decode(requests[i].ticket).scope,
                        .error = verdicts[i].error});
    attempts.back().entry.call.flags |= protocol::kVersioned;
  }
  Splicer splicer(shim, {.handshake_patience = kHandshakePatience, .wakes = false});
  drive(*shim, splicer, attempts);
  std::vector<Resumed> results;
  results.reserve(attempts.size());
  std::vector<const SessionState*> named;
  for (Attempt& attempt : attempts) {
    const auto& session = results.emplace_back(splicer.finish(attempt)).session;
    if (session && session->ticket().header_size() != 0) {
      named.push_back(&Session::Impl::of(*session).state());
    }
  }
  shim->repeat_names(named);
  return results;
}

std::vector<std::size_t> waiting_order(Shim& shim, std::span<const ResumeRequest> requests) {
  std::vector<control::DetailedCall> entries(requests.size());
  std::ranges::transform(requests, entries.begin(), presentation);
  shim.calls().call(protocol::Op::describe, std::span(entries));
  std::vector<std::size_t> order;
  for (std::size_t i = 0; i < entries.size(); ++i) {
    const protocol::Call& call = entries[i].call;
    const bool found = call.status == Status::ok || call.status == Status::held;
    if (found && is_awaited(entries[i])) order.push_back(i);
  }
  // Upstreams come first.
  // The less a peer has sent, the likelier it is that a zero window or Nagle's algorithm keeps back
  // the rest of its request. The same is true of one that has sent a windowful.
  std::ranges::sort(order, {}, [&](std::size_t i) -> std::pair<Offset, std::size_t> {
    if (entries[i].detail.facts.agreed.outbound) return {-2, i};
    const Offset sent =
        entries[i].detail.received - static_cast<Offset>(requests[i].position.input);
    return {sent < kWindowful ? sent : -1, i};
  });
  return order;
}

}  // namespace holdfast::client
