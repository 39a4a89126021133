#include "daemon/owners/owner_service.hpp"

#include <netinet/tcp.h>
#include <poll.h>

#include "base/check.hpp"
#include "control/congestion.hpp"
#include "control/convert.hpp"
#include "daemon/datapath/census.hpp"
#include "daemon/sys/log.hpp"

namespace holdfast::daemon {
namespace {

using control::Kind;
using control::Purpose;
using filter::OwnSocket;

template <typename Value>
std::optional<Value> option(int socket, int level, int name) {
  Value value{};
  socklen_t size = sizeof value;
  return getsockopt(socket, level, name, &value, &size) == 0 ? std::optional(value) : std::nullopt;
}

bool is_in_our_namespace(int socket) { return namespace_of(socket) == own_namespace(); }

// The state is tcp_info's first byte, and only a TCP socket has one.
bool is_unused(int socket) { return option<u8>(socket, IPPROTO_TCP, TCP_INFO) == TCP_CLOSE; }

void mark_socket(int socket, u32 bit) {
  const u32 mark = option<u32>(socket, SOL_SOCKET, SO_MARK).value_or(0) | bit;
  check(setsockopt(socket, SOL_SOCKET, SO_MARK, &mark, sizeof mark), "marking a socket");
}

// Another user may have bound the port during the outage, and must not keep the sessions hostage.
// Repair mode lets a bind through whatever else has the port. Leaving it clears SO_REUSEADDR.
void bind_by_force(int socket, const Address& local, u32 ifindex) {
  sockaddr_storage name{};
  const socklen_t size = local.to_sockaddr(name);
  if (name.ss_family == AF_INET6) reinterpret_cast<sockaddr_in6&>(name).sin6_scope_id = ifindex;
  const auto set = [&](int level, int option, int value) {
    check(setsockopt(socket, level, option, &value, sizeof value), "preparing a socket to bind");
  };
  set(IPPROTO_TCP, TCP_REPAIR, TCP_REPAIR_ON);
  // If it fails, so does the library's own attempt, which reports it.
  (void)bind(socket, reinterpret_cast<const sockaddr*>(&name), size);
  set(IPPROTO_TCP, TCP_REPAIR, TCP_REPAIR_OFF_NO_WP);
  set(SOL_SOCKET, SO_REUSEADDR, 1);
}

// A request waits in the socket while the daemon is frozen, and its sender may have given up since.
// Granting it would fence an owner for the sake of nobody.
void require_still_waiting(const Client& client) {
  pollfd hangup{client.socket.get(), POLLRDHUP, 0};
  if (poll(&hangup, 1, 0) > 0) throw Refusal(Errc::no_daemon, "the request was given up");
}

}  // namespace

OwnerService::~OwnerService() {
  try {
    owners_.disconnected(*client_);
  } catch (const std::exception& error) {
    log("letting an owner go: {}", error.what());
  }
}

void OwnerService::hello(const control::Message& message) {
  const int calls = message.descriptors.size() == 1 ? message.descriptors[0].get() : -1;
  if (option<int>(calls, SOL_SOCKET, SO_PROTOCOL) != IPPROTO_UDP) {
    throw Refusal(Errc::version_mismatch, "a hello must bring one call socket");
  }
  if (!is_in_our_namespace(calls)) {
    throw Refusal(Errc::no_daemon, "the daemon on this socket serves another network namespace");
  }
  require_still_waiting(*client_);
  const auto hello = control::read_first<control::Hello>(message.body).value_or(control::Hello{});
  owners_.join(client_, hello, control::cookie_of(calls));
  if (hello.rejoin_table_id != 0) cover(*datapath_.setup());  // It may have sockets already.
}

void OwnerService::handle(const control::Message& message) {
  switch (message.kind) {
    case Kind::protect:
      return protect(message);
    case Kind::evict:
      return evict(message);
    case Kind::listens:
      return listens(message);
    case Kind::recovered:
      return recovered();
    case Kind::keep_held:
      return owners_.keep_held(*client_, message.value != 0);
    case Kind::take_over:
      require_still_waiting(*client_);
      return owners_.take_over(*client_, static_cast<control::Force>(message.value));
    case Kind::is_free:
      return owners_.require_free(*client_, control::read_first<u64>(message.body).value_or(0));
    case Kind::release:
      return owners_.release(*client_);
    default:
      throw Refusal(Errc::version_mismatch, "an owner cannot send this message");
  }
}

bool OwnerService::cover(const Setup& setup) {
  if (!has_exit_guard_) {
    has_exit_guard_ = datapath_.exit_guard().cover(*setup.tables, client_->process.pid());
  }
  return *has_exit_guard_;
}

void OwnerService::guard(int socket, const Setup& setup, OwnSocket kind) {
  mark_socket(socket, setup.settings.mark);
  datapath_.guard_input(socket);
  if (cover(setup)) ExitGuard::add(*setup.tables, socket, kind);
}

void OwnerService::protect(const control::Message& message) {
  (void)owners_.record_of(*client_);
  if (message.descriptors_lost) {
    throw Refusal(Errc::try_again, "the daemon is out of file descriptors");
  }
  const auto purpose = static_cast<Purpose>(message.value);
  const auto setup = datapath_.setup();
  if (purpose == Purpose::splice) {
    nudges_.resume_in_progress();
    datapath_.tcp_options().provide(*setup->tables);
  }
  for (const UniqueFd& socket : message.descriptors) {
    // A splice needs no check: in another namespace no filter would answer its SYN.
    if (purpose != Purpose::splice && !is_in_our_namespace(socket.get())) {
      throw Refusal(Errc::not_permitted, "that is no socket of the daemon's network namespace");
    }
    if (!is_unused(socket.get())) {
      throw Refusal(Errc::not_permitted,
                    "only a TCP socket that is not yet in use can be protected");
    }
    guard(socket.get(), *setup,
          purpose == Purpose::splice ? OwnSocket::of_session : OwnSocket::may_be_plain);
    if (purpose == Purpose::splice) control::avoid_bbr(socket.get());
    if (purpose == Purpose::connect)
      owners_.note_dialler(*client_, control::cookie_of(socket.get()));
  }
}

void OwnerService::listens(const control::Message& message) {
  std::vector<ListenerId> listeners;
  for (const auto& ref :
       control::read_array<control::Ref>(message.body).value_or(std::vector<control::Ref>())) {
    listeners.push_back({ref.id, client_->uid, control::local_of(ref.flow)});
  }
  // They may be from before a detach, and so have another filter's mark and guard.
  (void)owners_.record_of(*client_);
  for (const UniqueFd& socket : message.descriptors) {
    if (option<u8>(socket.get(), IPPROTO_TCP, TCP_INFO) != TCP_LISTEN ||
        !is_in_our_namespace(socket.get()))
      continue;
    guard(socket.get(), *datapath_.setup(), OwnSocket::may_be_plain);
  }
  if (!sockets_) sockets_.emplace();
  sockets_->destroy_listeners(owners_.note_listeners(*client_, std::move(listeners)));
}

// The owner is about to dial its upstreams, so it must first hear of the connections to them that
// its predecessor made and never stored. The sweeper would offer those too late.
void OwnerService::recovered() {
  owners_.note_recovered(*client_);
  const OwnerRecord owner = owners_.record_of(*client_);
  const auto setup = datapath_.setup();
  const auto service = setup->services.find(setup->index_of(owner.service));
  if (service == setup->services.end() || service->second.upstreams.empty()) return;
  std::vector<control::Ref> offers;
  visit_outbound_sessions(*setup->tables, [&](const filter::Entry& entry, bool owner_alive) {
    const protocol::Session& s = entry.session;
    // One that its dialler never claimed has no store.
    const bool may_be_its = s.store_id == owner.store_id || s.store_id == 0;
    if (s.service == service->first && may_be_its && s.owner != owner.cookie &&
        is_orphan(s, owner_alive) && !owners_.is_out_of_reach(s)) {
      offers.push_back({entry.flow, 0, s.facts.id});
    }
  });
  send_refs(*client_, control::Kind::orphans, offers);
}

void OwnerService::evict(const control::Message& message) {
  const u64 cookie = owners_.record_of(*client_).cookie;
  const auto setup = datapath_.setup();
  if (!sockets_) sockets_.emplace();
  std::unordered_map<u64, int> unbound;
  for (const UniqueFd& socket : message.descriptors) {
    if (is_unused(socket.get()) && is_in_our_namespace(socket.get())) {
      unbound[control::cookie_of(socket.get())] = socket.get();
    }
  }
  for (const auto& ref :
       control::read_array<control::Ref>(message.body).value_or(std::vector<control::Ref>())) {
    const auto session = setup->tables->find(ref.flow, ref.id);
    if (!session || session->phase != Phase::armed || session->owner != cookie) continue;
    if (const auto socket = unbound.find(session->splice.cookie); socket != unbound.end()) {
      bind_by_force(socket->second, control::local_of(ref.flow), session->splice.ifindex);
    }
    const auto old = sockets_->find(ref.flow, session->splice.ifindex);
    if (old && (old->mark & setup->settings.mark) != 0 && old->cookie != session->splice.cookie) {
      sockets_->destroy(ref.flow, old->ifindex, old->cookie);
    }
  }
}

}  // namespace holdfast::daemon
