#include "control/call_socket.hpp"

#include <netinet/in.h>
#include <poll.h>
#include <sys/socket.h>

#include <algorithm>
#include <chrono>
#include <cstring>
#include <stdexcept>
#include <thread>
#include <tuple>

#include "base/check.hpp"

namespace holdfast::control {
namespace {

using protocol::Call;
using protocol::CallHeader;
using protocol::Op;
using protocol::Status;

constexpr std::chrono::milliseconds kRetryPause{1};
// A reply is normally queued before the send returns. Only a backlog of packets on this CPU delays
// it, and only a full backlog loses it.
constexpr int kReplyWaitMs = 100;

std::size_t datagram_bytes(Op op) {
  if (op == Op::reply) return protocol::kMaxReplies * protocol::stride(op);
  const std::size_t entries = op >= Op::fetch ? protocol::kMaxFetches : protocol::kMaxEntries;
  return entries * protocol::stride(op);
}

void set_statuses(std::span<std::byte> entries, std::size_t stride, Status status) {
  for (std::size_t at = 0; at < entries.size(); at += stride) {
    entries[at + offsetof(Call, status)] = static_cast<std::byte>(status);
  }
}

void enable(int socket, int level, int option) {
  const int on = 1;
  check(setsockopt(socket, level, option, &on, sizeof on), "set up the call socket");
}

}  // namespace

std::uint64_t cookie_of(int socket) {
  std::uint64_t cookie = 0;
  socklen_t length = sizeof cookie;
  check(getsockopt(socket, SOL_SOCKET, SO_COOKIE, &cookie, &length), "read a socket's cookie");
  return cookie;
}

void send_heartbeat(int call_socket) {
  const CallHeader header{.magic = protocol::kCallMagic,
                          .version = protocol::kCallVersion,
                          .op = Op::inspect,
                          .quiet = true};
  ::send(call_socket, &header, sizeof header, 0);  // It counts even if the filter refuses it.
}

CallSocket::CallSocket(std::chrono::milliseconds patience, std::function<void()> on_missed)
    : patience_(patience),
      on_missed_(std::move(on_missed)),
      socket_(check(socket(AF_INET, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0),
                    "open the call socket")),
      reply_(sizeof(CallHeader) + datagram_bytes(Op::peek)) {
  enable(fd(), SOL_SOCKET, SO_NO_CHECK);
  enable(fd(), IPPROTO_IP, IP_RECVERR);
  const int whole = IP_PMTUDISC_DO;  // The filter takes no fragments.
  check(setsockopt(fd(), IPPROTO_IP, IP_MTU_DISCOVER, &whole, sizeof whole),
        "set up the call socket");
  sockaddr_in self{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  auto* const address = reinterpret_cast<sockaddr*>(&self);
  socklen_t length = sizeof self;
  check(bind(fd(), address, length), "bind the call socket (is the loopback device up?)");
  check(getsockname(fd(), address, &length), "read the call socket's port");
  check(connect(fd(), address, length), "connect the call socket (is the loopback device up?)");
}

Status CallSocket::call_one(Op op, Call& entry) {
  call(op, std::span(&entry, 1));
  return entry.status;
}

Status CallSocket::call_quietly(Op op, std::span<Call> entries) {
  Status result = Status::ok;
  while (!entries.empty()) {
    const auto part = entries.first(std::min<std::size_t>(entries.size(), protocol::kMaxEntries));
    entries = entries.subspan(part.size());
    const auto bytes = std::as_writable_bytes(part);
    if (result != Status::ok) {
      set_statuses(bytes, sizeof(Call), result);
    } else if (send({.op = op, .quiet = true}, bytes)) {
      set_statuses(bytes, sizeof(Call), Status::ok);
    } else {
      result = exchange(op, bytes);
      if (result != Status::ok) set_statuses(bytes, sizeof(Call), result);
    }
  }
  return result;
}

Status CallSocket::call_all(Op op, std::span<std::byte> entries, std::size_t stride) {
  if (stride != protocol::stride(op)) throw std::logic_error("the wrong entries for this call");
  set_statuses(entries, stride, Status::untouched);
  while (!entries.empty()) {
    const auto part = entries.first(std::min(entries.size(), datagram_bytes(op)));
    if (const Status status = call_patiently(op, part); status != Status::ok) {
      set_statuses(entries, stride, status);
      return status;
    }
    entries = entries.subspan(part.size());
  }
  return Status::ok;
}

Status CallSocket::call_patiently(Op op, std::span<std::byte> entries) {
  const auto deadline = std::chrono::steady_clock::now() + patience_;
  for (;;) {
    const Status status = exchange(op, entries);
    if (status != Status::busy || std::chrono::steady_clock::now() >= deadline) return status;
    std::this_thread::sleep_for(kRetryPause);
  }
}

// One datagram and its reply. Every call can be repeated, so a lost one counts as `busy`.
// NOLINTNEXTLINE(misc-no-recursion): it halves what the loopback device's MTU has no room for.
Status CallSocket::exchange(Op op, std::span<std::byte> entries) {
  std::unique_lock lock(mutex_);
  if (!send({.op = op, .serial = ++serial_}, entries)) {
    const std::size_t half = entries.size() / protocol::stride(op) / 2 * protocol::stride(op);
    if (errno != EMSGSIZE) return Status::busy;
    if (half == 0) check(-1, "call the filter (is the loopback device's MTU below 1,280?)");
    lock.unlock();
    const Status first = exchange(op, entries.first(half));
    return first == Status::ok ? exchange(op, entries.subspan(half)) : first;
  }
  for (;;) {
    CallHeader header{};
    const ssize_t size = receive(header);
    if (size < 0) {
      pollfd readable{.fd = fd(), .events = POLLIN};
      if (poll(&readable, 1, kReplyWaitMs) <= 0 || readable.revents != POLLIN) return Status::busy;
      continue;
    }
    const bool whole = static_cast<std::size_t>(size) == sizeof header + entries.size();
    if (!whole || header.quiet || header.serial != serial_) continue;
    if (header.status == Status::ok) {
      std::memcpy(entries.data(), &reply_[sizeof header], entries.size());
    }
    return header.status;
  }
}

void CallSocket::drain() {
  const std::scoped_lock lock(mutex_);
  for (CallHeader header{}; receive(header) >= 0;) {
  }
}

// The datagram's size, or -1 if none waits. REQUIRES: mutex_.
ssize_t CallSocket::receive(CallHeader& header) {
  const ssize_t size = recv(fd(), reply_.data(), reply_.size(), 0);
  if (size < 0 && errno == EAGAIN) return size;
  check(size, "read the filter's reply");
  std::memcpy(&header, reply_.data(), sizeof header);
  if (header.quiet && on_missed_) on_missed_();
  return size;
}

// False if the datagram was dropped, which is also how the filter refuses a quiet call.
bool CallSocket::send(CallHeader header, std::span<std::byte> entries) {
  header.magic = protocol::kCallMagic;
  header.version = protocol::kCallVersion;
  header.count = static_cast<std::uint16_t>(entries.size() / protocol::stride(header.op));
  std::array parts{iovec{&header, sizeof header}, iovec{entries.data(), entries.size()}};
  const msghdr datagram{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
  const ssize_t sent = sendmsg(fd(), &datagram, 0);
  if (sent < 0 && (errno == ENOBUFS || errno == EAGAIN || errno == ENOMEM)) return false;
  if (sent < 0 && errno == EMSGSIZE) {
    msghdr report{};  // IP_RECVERR has queued one, which would keep the socket readable.
    std::ignore = recvmsg(fd(), &report, MSG_ERRQUEUE);
    errno = EMSGSIZE;
    return false;
  }
  check(sent, "call the filter (does a firewall block UDP on the loopback device?)");
  return true;
}

}  // namespace holdfast::control
