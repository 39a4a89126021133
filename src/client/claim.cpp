#include "client/claim.hpp"

#include "base/random.hpp"
#include "client/judge.hpp"
#include "client/lost_entry.hpp"
#include "client/session_impl.hpp"
#include "client/socket_options.hpp"
#include "control/convert.hpp"

namespace holdfast::client {
namespace {

using protocol::Status;

// Nothing if the connection has been reset.
std::optional<sockaddr_storage> peer_of(int socket) {
  sockaddr_storage peer{};
  socklen_t length = sizeof peer;
  if (getpeername(socket, reinterpret_cast<sockaddr*>(&peer), &length) < 0) return std::nullopt;
  return peer;
}

std::uint32_t scope_of(const sockaddr_storage& peer) {
  return peer.ss_family == AF_INET6 ? reinterpret_cast<const sockaddr_in6&>(peer).sin6_scope_id : 0;
}

// The filter finds a session by its addresses, and a newer one may have those of a dead socket. So
// a dead socket claims nothing, and one that dies during the call is not believed.
control::DetailedCall claim_for(int socket) {
  const auto peer = peer_of(socket);
  if (!peer) return {};
  return {{.flow = control::flow_of(Address::local_of(socket), Address::from(*peer))},
          {.splice = {.cookie = control::cookie_of(socket)}}};
}

TicketContents unprotected_contents(const control::DetailedCall& entry, int socket) {
  return {.flow = entry.call.flow,
          .facts = {.id = entry.call.id != 0 ? entry.call.id : random_id(),
                    .agreed = {.outbound = is_outbound(socket)}},
          .made_at_ms = wall_clock_ms()};
}

void call_claims(Shim& shim, std::span<const UniqueFd> sockets,
                 std::span<control::DetailedCall> entries) {
  const bool detached =
      shim.calls().call(protocol::Op::claim, entries) == Status::untouched && shim.is_detached();
  for (std::size_t i = 0; i < entries.size(); ++i) {
    control::DetailedCall& entry = entries[i];
    if (detached) entry.call.status = Status::unprotected;
    if (entry.call.status != Status::not_found || entry.detail.facts.table_id == 0) continue;
    adopt_unclaimed(shim.calls(), sockets[i].get(), entry);
    entry = claim_for(sockets[i].get());
    shim.calls().call(protocol::Op::claim, std::span(&entry, 1));
  }
}

}  // namespace

TicketContents contents_of(const control::DetailedCall& entry, Shim& shim) {
  return {.flow = entry.call.flow,
          .facts = entry.detail.facts,
          .records_id = shim.link().records()->id(),
          .made_at_ms = wall_clock_ms(),
          .timestamp = entry.detail.ts_now,
          .service_port = shim.link().service()->port_for(entry.call.flow),
          .is_protected = true};
}

std::vector<Resumed> claim(const std::shared_ptr<Shim>& shim, std::span<UniqueFd> sockets,
                           std::vector<control::Ref>& socketless) {
  std::vector<control::DetailedCall> entries;
  entries.reserve(sockets.size());
  for (const UniqueFd& socket : sockets) entries.push_back(claim_for(socket.get()));
  const std::uint64_t rounds = shim ? shim->rounds() : 0;
  if (shim) call_claims(*shim, sockets, entries);

  std::vector<Resumed> results(sockets.size());
  for (std::size_t i = 0; i < sockets.size(); ++i) {
    const control::DetailedCall& entry = entries[i];
    UniqueFd socket = std::move(sockets[i]);
    const auto peer = peer_of(socket.get());
    if (!peer) {
      results[i].error = Errc::reset_by_peer;
      if (shim && entry.call.status == Status::ok && !entry.detail.facts.agreed.outbound) {
        socketless.push_back({.flow = entry.call.flow, .id = entry.call.id});
      }
      continue;
    }
    TicketContents contents;
    Judged made;
    if (!shim || entry.call.status == Status::unprotected) {
      set_resets_on_close(socket.get(), false);
      contents = unprotected_contents(entry, socket.get());
      made.record = VersionRecord(std::make_shared<VersionRecord::Impl>());
    } else if (entry.call.status == Status::ok) {
      contents = contents_of(entry, *shim);
      contents.scope = scope_of(*peer);
      made = make_record(*shim, contents, entry.detail.mark);
    } else {
      made.error = error_of(entry.call);
    }
    if (made.error) {
      results[i].error = made.error;
      if (was_missed(entry.call)) sockets[i] = std::move(socket);
      continue;
    }
    if (control::HeldRecord* const held = made.record.impl().held()) {
      held->set_options(read_options(socket.get(), control::local_of(contents.flow).family()));
    }
    results[i].session.emplace(
        std::make_unique<Session::Impl>(Session::Impl::Start{.ticket = encode(contents),
                                                             .record = std::move(made.record),
                                                             .socket = std::move(socket),
                                                             .splice = entry.detail.splice,
                                                             .shim_rounds = rounds},
                                        shim));
  }
  return results;
}

}  // namespace holdfast::client
