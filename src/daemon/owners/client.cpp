#include "daemon/owners/client.hpp"

#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>

#include "control/convert.hpp"
#include "daemon/sys/log.hpp"

namespace holdfast::daemon {

namespace {

bool asks_for(const control::Hello& hello, const ServiceConfig& service) {
  const std::string name = text_of(hello.service);
  return name.empty() ? service.has_port(hello.port) : service.name == name;
}

}  // namespace

std::vector<const ServiceConfig*> services_for(const Setup& setup, const control::Hello& hello,
                                               uid_t uid) {
  const Address address = control::address_of(hello.address(), hello.port);
  std::vector<const ServiceConfig*> found;
  for (const auto& [index, service] : setup.services) {
    if (!asks_for(hello, service) || service.uid != uid) continue;
    if (service.listens_on(address)) return {&service};
    found.push_back(&service);
  }
  return found;
}

const ServiceConfig& authorise(const Setup& setup, const control::Hello& hello, uid_t uid,
                               std::string_view had) {
  const auto found = services_for(setup, hello, uid);
  for (const ServiceConfig* service : found) {
    if (found.size() == 1 || service->name == had) return *service;
  }
  if (!found.empty()) {
    throw Refusal(
        Errc::unknown_service,
        "services \"{}\" and \"{}\" both have port {}: name one, or listen on its address",
        found[0]->name, found[1]->name, hello.port);
  }
  for (const auto& [index, service] : setup.services) {
    if (!asks_for(hello, service)) continue;
    throw Refusal(Errc::not_permitted, "only the user {} may own service \"{}\"", service.user,
                  service.name);
  }
  const std::string name = text_of(hello.service);
  throw Refusal(Errc::unknown_service, "the daemon's configuration has no service {}",
                name.empty() ? fmt::format("on port {}", hello.port) : '"' + printable(name) + '"');
}

bool wait_for(const Client& client, short events, Millis patience) {
  std::array sources{pollfd{client.socket.get(), events, 0},
                     pollfd{client.process.fd(), POLLIN, 0}};
  int ready = 0;
  while ((ready = poll(sources.data(), sources.size(), static_cast<int>(patience))) < 0 &&
         errno == EINTR) {
  }
  return ready > 0 && sources[1].revents == 0;
}

bool send_reply(const Client& client, u32 error, std::string_view text, Millis patience) {
  const auto body = std::as_bytes(std::span(text.substr(0, control::kMaxBody)));
  while (true) {
    const std::error_code result =
        control::send(client.socket.get(), control::Kind::reply, error, body);
    if (result != std::errc::operation_would_block) return !result;
    if (!wait_for(client, POLLOUT, patience)) return false;
  }
}

void hang_up(std::shared_ptr<Client>& client) {
  if (client) shutdown(client->socket.get(), SHUT_RDWR);
  client.reset();
}

void notify(const Client& client, control::Kind kind, control::Bytes body,
            std::span<const int> descriptors) {
  std::ignore = control::send(client.socket.get(), kind, 0, body, descriptors);
}

void send_refs(const Client& client, control::Kind kind, std::span<const control::Ref> refs) {
  // They stop at this backlog, which leaves room in the socket for replies and other notices.
  constexpr int kMaxUnreadBytes = 1 << 20;
  int unread = 0;
  while (!refs.empty() && ioctl(client.socket.get(), SIOCOUTQ, &unread) == 0 &&
         unread < kMaxUnreadBytes) {
    const auto part = refs.first(std::min(refs.size(), control::kMaxRefs));
    notify(client, kind, std::as_bytes(part));
    refs = refs.subspan(part.size());
  }
}

void send_welcome(const Client& client, const control::Hello& hello, const Setup& setup,
                  const ServiceConfig& service, const RecordFile& records, const Map& page,
                  const UniqueFd& health_page, bool active) {
  const control::Welcome welcome{.table_id = setup.settings.table_id,
                                 .ports = static_cast<u16>(service.ports.size()),
                                 .active = active,
                                 .has_place = hello.wants_place,
                                 .hold_seconds = service.hold_seconds};
  std::vector<std::byte> body;
  const auto append = [&](const auto& part) {
    std::ranges::copy(control::bytes_of(part), std::back_inserter(body));
  };
  append(welcome);
  if (welcome.has_place != 0) {
    const bool shares_port = std::ranges::any_of(setup.config.services, [&](const auto& other) {
      return other.name != service.name &&
             std::ranges::find_first_of(other.ports, service.ports) != other.ports.end();
    });
    append(control::Place{control::ip_of(service.address), shares_port ? 1U : 0U});
  }
  for (const u16 port : service.ports) append(port);
  for (const Address& upstream : service.upstreams) {
    append(control::Upstream{control::ip_of(upstream), upstream.port});
  }
  std::vector descriptors{page.fd(), records.fd()};
  if (health_page) descriptors.insert(descriptors.begin() + 1, health_page.get());
  notify(client, control::Kind::reply, body, descriptors);
}

}  // namespace holdfast::daemon
