#include "control/channel.hpp"

#include <sys/socket.h>
#include <sys/un.h>

#include <array>
#include <cstdlib>

#include "base/check.hpp"
#include "holdfast/error.hpp"

namespace holdfast::control {
namespace {

struct Ancillary {
  alignas(cmsghdr) std::array<char, CMSG_SPACE(kMaxDescriptors * sizeof(int))> bytes;
};

bool is_hello(Bytes body) {
  const auto hello = read_first<Hello>(body);
  return hello && body.size() == sizeof(Hello) && hello->service[sizeof hello->service - 1] == 0 &&
         hello->if_taken <= kPassive;
}

bool is_well_formed(const Header& header, Bytes body) {
  switch (header.kind) {
    case Kind::is_free:
      return body.size() == sizeof(std::uint64_t);
    case Kind::hello:
      return is_hello(body);
    case Kind::protect:
      return body.empty() && header.value <= static_cast<std::uint32_t>(Purpose::splice);
    case Kind::listens:
    case Kind::evict:
    case Kind::orphans:
    case Kind::held:
      return body.size() % sizeof(Ref) == 0 && body.size() <= kMaxRefs * sizeof(Ref);
    case Kind::recovered:
    case Kind::keep_held:
    case Kind::take_over:
    case Kind::release:
    case Kind::activated:
    case Kind::fenced:
      return body.empty();
    case Kind::admin:
    case Kind::reply:
      return body.size() <= kMaxBody;
  }
  return false;
}

std::vector<UniqueFd> take_descriptors(msghdr& header) {
  std::vector<UniqueFd> taken;
  for (cmsghdr* part = CMSG_FIRSTHDR(&header); part != nullptr; part = CMSG_NXTHDR(&header, part)) {
    if (part->cmsg_level != SOL_SOCKET || part->cmsg_type != SCM_RIGHTS) continue;
    const Bytes numbers = std::as_bytes(std::span(CMSG_DATA(part), part->cmsg_len - CMSG_LEN(0)));
    for (const int fd : read_array<int>(numbers).value_or(std::vector<int>{})) {
      taken.emplace_back(fd);
    }
  }
  return taken;
}

}  // namespace

std::string Message::text() const {
  return {reinterpret_cast<const char*>(body.data()), body.size()};
}

std::error_code parse(Bytes packet, Message& out) {
  const auto header = read_first<Header>(packet);
  if (!header || header->magic != kMagic) return make_error_code(std::errc::bad_message);
  if (header->version != kVersion) return Errc::version_mismatch;
  const Bytes body = packet.subspan(sizeof(Header));
  if (!is_well_formed(*header, body)) return make_error_code(std::errc::bad_message);
  out.kind = header->kind;
  out.value = header->value;
  out.body.assign(body.begin(), body.end());
  return {};
}

std::error_code send(int socket, Kind kind, std::uint32_t value, Bytes body,
                     std::span<const int> descriptors) {
  if (body.size() > kMaxBody || descriptors.size() > kMaxDescriptors) {
    return make_error_code(std::errc::message_size);
  }
  Header header{.magic = kMagic, .version = kVersion, .kind = kind, .value = value};
  std::array parts{iovec{&header, sizeof header},
                   iovec{const_cast<std::byte*>(body.data()), body.size()}};
  msghdr packet{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  Ancillary ancillary{};
  if (!descriptors.empty()) {
    packet.msg_control = ancillary.bytes.data();
    packet.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
    cmsghdr* const part = CMSG_FIRSTHDR(&packet);
    part->cmsg_level = SOL_SOCKET;
    part->cmsg_type = SCM_RIGHTS;
    part->cmsg_len = CMSG_LEN(descriptors.size_bytes());
    std::memcpy(CMSG_DATA(part), descriptors.data(), descriptors.size_bytes());
  }
  if (sendmsg(socket, &packet, MSG_DONTWAIT | MSG_NOSIGNAL) >= 0) return {};
  return {errno, std::generic_category()};
}

std::error_code receive(int socket, Message& out) {
  // One byte more than the limit, so that parse() refuses a packet that was cut short.
  std::array<std::byte, sizeof(Header) + kMaxBody + 1> buffer;
  Ancillary ancillary;
  iovec whole{buffer.data(), buffer.size()};
  msghdr packet{.msg_iov = &whole,
                .msg_iovlen = 1,
                .msg_control = ancillary.bytes.data(),
                .msg_controllen = ancillary.bytes.size()};
  const ssize_t size = recvmsg(socket, &packet, MSG_DONTWAIT | MSG_CMSG_CLOEXEC);
  if (size < 0) return {errno, std::generic_category()};
  out.descriptors = take_descriptors(packet);
  out.descriptors_lost = (packet.msg_flags & MSG_CTRUNC) != 0;
  if (size == 0) return make_error_code(std::errc::connection_reset);
  return parse(std::span(buffer).first(static_cast<std::size_t>(size)), out);
}

std::string default_socket_path() {
  const char* const path = secure_getenv("HOLDFAST_SOCKET");
  return path != nullptr && *path != 0 ? path : kDefaultSocket;
}

UniqueFd connect_to_daemon(const std::string& path) {
  sockaddr_un address{.sun_family = AF_UNIX};
  if (path.size() >= sizeof address.sun_path) {
    throw std::system_error(Errc::no_daemon, fmt::format("{} is too long for a socket", path));
  }
  path.copy(address.sun_path, path.size());
  UniqueFd socket(check(::socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                        "open a control socket"));
  if (connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof address) < 0) {
    const int cause = errno;
    throw std::system_error(
        cause == EACCES ? Errc::not_permitted : Errc::no_daemon,
        fmt::format("connect to {} ({})", path, std::generic_category().message(cause)));
  }
  return socket;
}

}  // namespace holdfast::control
