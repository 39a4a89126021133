// How an Owner comes by new sessions.
#include <fcntl.h>

#include <algorithm>
#include <limits>

#include "base/descriptors.hpp"
#include "client/claim.hpp"
#include "client/owner_impl.hpp"
#include "client/runs.hpp"
#include "client/session_impl.hpp"
#include "control/convert.hpp"

namespace holdfast {

using client::throw_if;

namespace {

UniqueFd open_socket(client::Shim* shim, int family, const char* doing) {
  UniqueFd socket;
  if (shim == nullptr || shim->is_detached())
    throw_if(client::open_tcp_socket(family, false, socket), doing);
  while (!socket) {
    client::DaemonLink& link = shim->link();
    const std::uint64_t heard = link.messages();
    link.pump();
    auto [sockets, error] = shim->marked_sockets().take(
        {.purpose = control::Purpose::connect, .family = family, .now = 1});
    throw_if(error, doing);
    if (!sockets.empty()) {
      socket = std::move(sockets[0]);
      link.wake_after({});  // process_events() asks for the next spare.
    } else if (!link.wait(shim->patience(), [&] { return link.messages() != heard; })) {
      throw_if(Errc::no_daemon, doing);
    }
  }
  return socket;
}

// For a request that holds whether or not the daemon has dealt with it yet.
void allow_time_for(client::Shim& shim, const std::shared_ptr<const client::Reply>& reply) {
  if (reply) shim.link().wait(shim.patience(), [&] { return reply->done.load(); });
}

std::vector<Resumed> claim_all(const Owner::Impl& owner, std::vector<UniqueFd> sockets) {
  std::vector<control::Ref> socketless;
  std::vector<Resumed> results = client::claim(owner.shim, sockets, socketless);
  for (const control::Ref& session : socketless) owner.retries->add(session);
  for (UniqueFd& socket : sockets) {
    // Only its caller knows what an outbound connection was for, and can make another.
    if (socket && !client::is_outbound(socket.get())) owner.retries->add(std::move(socket));
  }
  return results;
}

void check_cause(int cause, const char* doing, const Address& address) {
  if (cause == 0) return;
  throw std::system_error(client::error_of_errno(cause),
                          fmt::format("{} {}", doing, address.to_string()));
}

// Errors that belong to the one connection, which accept(2) says to pass over.
bool is_connection_error(int cause) {
  return cause == ECONNABORTED || cause == EINTR || cause == EPROTO || cause == ENETUNREACH ||
         cause == EHOSTUNREACH || cause == ENETDOWN || cause == EHOSTDOWN;
}

std::vector<UniqueFd> accept_sockets(const Owner::Impl& owner, int listener, std::size_t limit) {
  std::vector<UniqueFd> sockets;
  plug_standard_descriptors();
  while (sockets.size() < limit) {
    const int fd = accept4(listener, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC);
    if (fd >= 0) {
      sockets.emplace_back(fd);
    } else if (const int cause = errno; !is_connection_error(cause)) {
      if (cause == EAGAIN || !sockets.empty()) break;
      // The daemon closes a fenced owner's listeners, which that owner may notice first.
      if (cause == EINVAL && owner.shim) owner.shim->link().pump();
      owner.require_active("accept");
      throw_if(client::error_of_errno(cause), "accept");
    }
  }
  return sockets;
}

}  // namespace

Session Owner::Impl::welcome(Session session) const {
  const Ticket& ticket = session.ticket();
  const auto has_it = [&](const Subnet& each) { return each.contains(ticket.wire_peer()); };
  if (!ticket.outbound() && std::ranges::any_of(balancers, has_it)) {
    Session::Impl::of(session).await_header();
  }
  return session;
}

UniqueFd Owner::listen(const Address& address) {
  impl_->require_active("listen");
  if (impl_->shim) {
    const auto service = impl_->shim->link().service();
    if (!service->has_port(address.port)) {
      throw std::system_error(Errc::wrong_address,
                              fmt::format("listen on {}, although the service has port {}",
                                          address.to_string(), fmt::join(service->ports, ", ")));
    }
    if (service->place.shares_port != 0 && !service->has_address(control::ip_of(address))) {
      throw std::system_error(
          Errc::wrong_address,
          fmt::format("listen on {}, although another service has that port too: listen on {}",
                      address.to_string(),
                      control::address_of(service->place.address, address.port).to_string()));
    }
  }
  UniqueFd listener = open_socket(impl_->shim.get(), address.family(), "listen");
  if (impl_->shim) client::keep_syns(listener.get());
  int cause = client::bind_to(listener.get(), address);
  // The kernel cuts the backlog to net.core.somaxconn.
  if (cause == 0 && ::listen(listener.get(), std::numeric_limits<int>::max()) < 0) cause = errno;
  // The connections that the filter has accepted there are this owner's all the same.
  if (cause == EADDRINUSE && impl_->shim) impl_->shim->link().declare_listener(-1, address);
  check_cause(cause, "listen on", address);
  if (impl_->notifies_unit) client::notify_unit();
  if (!impl_->shim) return listener;
  impl_->shim->listeners().add(listener.get(), address);
  client::steer(*impl_->shim->link().records(), listener.get(), 0);
  // The daemon then closes any listener that a predecessor's child has kept open.
  const auto reply = impl_->shim->link().declare_listener(listener.get(), address);
  if (!impl_->shim->is_serving()) allow_time_for(*impl_->shim, reply);
  return listener;
}

std::vector<Session> Owner::accept(int listener, std::size_t limit) {
  impl_->require_active("accept");
  if (impl_->shim && !impl_->shim->listeners().has(listener)) {
    throw std::invalid_argument(
        "accept on a listener that this Owner did not make: call listen(), and use no socket "
        "unit or descriptor store, since Holdfast itself answers while the application is away");
  }
  if (impl_->shim && impl_->retries->lacks_files()) throw_if(Errc::too_few_files, "accept");
  std::vector<Session> sessions;
  // The caller takes an empty list to mean that nothing is queued.
  while (sessions.empty()) {
    std::vector<UniqueFd> sockets = accept_sockets(*impl_, listener, limit);
    if (impl_->shim) client::steer(*impl_->shim->link().records(), listener, sockets.size());
    if (sockets.empty()) break;
    for (Resumed& each : claim_all(*impl_, std::move(sockets))) {
      if (each.session) sessions.push_back(impl_->welcome(std::move(*each.session)));
    }
  }
  return sessions;
}

UniqueFd Owner::connect(const Address& upstream, const std::optional<Address>& source) {
  impl_->require_active("connect");
  if (impl_->shim && !impl_->shim->link().service()->has_upstream(upstream)) {
    throw std::system_error(Errc::wrong_address, "connect to " + upstream.to_string());
  }
  if (impl_->shim) {
    allow_time_for(*impl_->shim, impl_->shim->link().recovered_reply());
    if (impl_->retries->expects(upstream)) {
      throw std::system_error(Errc::try_again, "a predecessor's connection to " +
                                                   upstream.to_string() + " is being resumed");
    }
  }
  UniqueFd socket = open_socket(impl_->shim.get(), upstream.family(), "connect");
  if (source) check_cause(client::bind_to(socket.get(), *source), "connect from", *source);
  check_cause(client::connect_to(socket.get(), upstream), "connect to", upstream);
  return socket;
}

Session Owner::claim(UniqueFd socket) {
  impl_->require_active("claim");
  const int fd = socket.get();
  int cause = 0;
  socklen_t length = sizeof cause;
  check(getsockopt(fd, SOL_SOCKET, SO_ERROR, &cause, &length), "claim a socket");
  if (cause != 0) throw_if(client::error_of_errno(cause), "connect");
  check(fcntl(fd, F_SETFL, O_NONBLOCK), "claim a socket");
  static_cast<void>(Address::peer_of(fd));  // Throws if it is still connecting.
  std::vector<UniqueFd> one;
  one.push_back(std::move(socket));
  Resumed claimed = std::move(claim_all(*impl_, std::move(one))[0]);
  if (!claimed.session) throw std::system_error(claimed.error, "claim a socket");
  return impl_->welcome(std::move(*claimed.session));
}

}  // namespace holdfast
