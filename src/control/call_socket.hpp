// The socket through which a process makes calls to the filter (protocol/calls.hpp).
#pragma once

#include <array>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <mutex>
#include <span>
#include <vector>

#include "holdfast/unique_fd.hpp"
#include "protocol/calls.hpp"

namespace holdfast::control {

// The entries of the ops from `claim` on, and of `fetch`. Other ops take a bare Call.
struct DetailedCall {
  protocol::Call call;
  protocol::Detail detail;
};

struct FetchCall {
  protocol::Call call;
  std::array<std::byte, protocol::kFetchBytes> bytes;
};

struct ErrandCall {
  protocol::Call call;
  protocol::Errand errand;
  std::array<char, protocol::kFetchBytes> room;
};

// SO_COOKIE: the number by which the filter knows a socket. Throws std::system_error.
std::uint64_t cookie_of(int socket);
// Tells the filter that an application is there, and waits for the daemon.
void send_heartbeat(int call_socket);

// Safe from any thread. It needs the loopback device to be up.
class CallSocket {
 public:
  // `on_missed` is called for a quiet call that came back, and so has passed no filter. That is
  // noticed by the next call with a reply, or by drain() once fd() is readable.
  CallSocket(std::chrono::milliseconds patience, std::function<void()> on_missed);
  CallSocket() : CallSocket(std::chrono::seconds(2), {}) {}

  [[nodiscard]] int fd() const { return socket_.get(); }
  [[nodiscard]] std::uint64_t cookie() const { return cookie_of(fd()); }

  // Makes the calls, in as many datagrams as it takes, and writes the results into `entries`.
  // Returns Status::ok if the filter saw every entry. Otherwise the entries that it did not see
  // have the status that is returned: `unknown_caller`, `malformed`, `untouched` (there is no
  // filter), or `busy` (the table stayed frozen, or no reply came, for all of its patience).
  // Throws std::system_error if the socket itself fails.
  template <typename Entry>
  protocol::Status call(protocol::Op op, std::span<Entry> entries) {
    return call_all(op, std::as_writable_bytes(entries), sizeof(Entry));
  }

  // The same for one entry, and returns that entry's status.
  protocol::Status call_one(protocol::Op op, protocol::Call& entry);

  // As call(), but asks for a reply only where something was not ok, so the usual cost is one
  // system call for each datagram, with no lock. It does not wait for a frozen table, and cannot
  // tell at once that there is no filter.
  protocol::Status call_quietly(protocol::Op op, std::span<protocol::Call> entries);
  // Reads whatever waits, so that fd() is not readable.
  void drain();

 private:
  protocol::Status call_all(protocol::Op op, std::span<std::byte> entries, std::size_t stride);
  protocol::Status call_patiently(protocol::Op op, std::span<std::byte> entries);
  protocol::Status exchange(protocol::Op op, std::span<std::byte> entries);
  bool send(protocol::CallHeader header, std::span<std::byte> entries);
  ssize_t receive(protocol::CallHeader& header);

  const std::chrono::milliseconds patience_;
  const std::function<void()> on_missed_;
  UniqueFd socket_;
  std::mutex mutex_;  // Held from a send until its reply.
  std::uint32_t serial_ = 0;
  std::vector<std::byte> reply_;
};

}  // namespace holdfast::control
