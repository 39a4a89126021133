#include "daemon/admin/selection.hpp"

#include <absl/strings/numbers.h>
#include <fmt/ranges.h>

#include "control/convert.hpp"
#include "daemon/sys/sockets.hpp"

namespace holdfast::daemon {

Selection::Selection(const Json& request, const Setup& setup, uid_t uid) : setup_(setup) {
  const bool named = request.contains("service");
  const std::string name = request.value("service", "");
  for (const auto& [index, service] : setup.services) {
    services_.at(index) = service.is_visible_to(uid) && (!named || name == service.name);
  }
  if (named && !services_.at(setup.index_of(name))) {
    throw Refusal(Errc::unknown_service, "there is no service \"{}\" that you may see", name);
  }
  any_service_ = uid == 0 && !named;
  if (request.contains("peer")) std::tie(peers_, peer_port_) = parse_peer(request["peer"]);
  if (request.contains("state")) {
    const auto* const found = std::ranges::find(kStateNames, request["state"].get<std::string>());
    if (found == kStateNames.end()) fail("a state is one of {}", fmt::join(kStateNames, ", "));
    state_ = static_cast<State>(found - kStateNames.begin());
  }
  if (request.contains("id")) id_ = parse_id(request["id"]);
}

std::pair<Subnet, u16> Selection::parse_peer(const std::string& text) {
  if (!text.starts_with('[') && std::ranges::count(text, ':') != 1) return {Subnet::parse(text), 0};
  Address address = Address::parse(text);
  const u16 port = std::exchange(address.port, 0);
  if (port == 0) fail("a peer's port cannot be 0");
  return {{address, 128}, port};
}

u64 Selection::parse_id(const std::string& text) {
  u64 id = 0;
  if (!absl::SimpleHexAtoi(text, &id)) fail("an id is up to 16 hexadecimal digits");
  return id;
}

bool Selection::matches(const Address& peer, u64 id) const {
  // An IPv4 address is kept as a mapped one, which ::/0 would contain.
  if (peers_ && peers_->base.family() != peer.family()) return false;
  return (!id_ || id == *id_) && (!peers_ || peers_->contains(peer)) &&
         (peer_port_ == 0 || peer.port == peer_port_);
}

bool Selection::has_service(const std::string& name) const {
  return any_service_ || services_.at(setup_.index_of(name));
}

bool Selection::matches(const Reset& reset) const {
  return has_service(reset.service) && matches(reset.peer, reset.id);
}

void Selection::for_each(const std::function<void(const Selected&)>& visit) const {
  const auto offer = [&](const Flow& flow, State state, const protocol::Session& session) {
    if (services_.at(session.service) && (state_ ? state == *state_ : state != State::ended) &&
        (matches(control::peer_of(flow), session.facts.id) ||
         matches(control::peer_of(flow, session.terminal), session.facts.id))) {
      visit({flow, state, session});
    }
  };
  visit_sessions(*setup_.tables, [&](const filter::Entry& entry, bool owner_alive) {
    offer(entry.flow, state_of(entry.session, owner_alive), entry.session);
  });
  if (state_.value_or(State::unprotected) != State::unprotected) return;
  for (const SocketInfo& socket : Sockets().ordinary_connections(setup_.settings.mark)) {
    offer(socket.flow, State::unprotected,
          {.splice = {.cookie = socket.cookie, .ifindex = socket.ifindex},
           .service = setup_.listener_of(control::local_of(socket.flow))});
  }
}

}  // namespace holdfast::daemon
