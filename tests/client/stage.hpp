// For tests that test_kernel.py runs on the harness's host, beside a daemon.
#pragma once

#include <chrono>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "errors.hpp"
#include "holdfast/owner.hpp"

namespace holdfast {

constexpr const char* kGateway = "198.18.1.2:7000";
constexpr const char* kUpstream = "198.18.0.2:9000";

// Throws if it takes too long.
void wait_until(const std::function<bool()>& done);

// Repeats a call after Errc::no_daemon. An Owner that serves sessions waits only 0.1 s for the
// daemon, which a busy machine can exceed.
UniqueFd patiently(const std::function<UniqueFd()>& call);

// Runs the command-line tool, which must succeed.
void run_holdfast(const std::string& arguments);

// Stops the daemon for as long as this lives.
class FrozenDaemon {
 public:
  FrozenDaemon();
  FrozenDaemon(const FrozenDaemon&) = delete;
  FrozenDaemon& operator=(const FrozenDaemon&) = delete;
  ~FrozenDaemon();

 private:
  int pid_;
};

// A blocking socket on the terminal.
class Peer {
 public:
  Peer();
  // The far end of the connection that `connect` begins to kUpstream.
  explicit Peer(const std::function<void()>& connect);
  [[nodiscard]] int fd() const { return socket_.get(); }
  void send(std::string_view bytes) const;
  // Fewer bytes only at the end. Throws std::system_error for a reset.
  [[nodiscard]] std::string receive(std::size_t count) const;
  [[nodiscard]] int unacknowledged() const;
  void end_output() const;
  void reset();

 private:
  UniqueFd socket_;
};

// The descriptor in this process that is that session's socket.
int socket_of(const Ticket& ticket);

std::string read_from(Session& session, std::size_t count);
void write_to(Session& session, std::string_view bytes);

class Stage : public testing::Test {
 protected:
  // Most tests of a bare Session are about something else than its versions.
  static OwnerOptions options(IfTaken if_taken = IfTaken::refuse) {
    return {.service = "gateway", .store_id = 1, .if_taken = if_taken, .without_versions = true};
  }

  explicit Stage(const OwnerOptions& first = options());

  Session accept();
  // Replaces the Owner. The old one's Sessions are held.
  void restart();
  Resumed try_resume(const Ticket& ticket, Position position);
  Session resume(const Ticket& ticket, Position position);

  const bool without_versions_;  // For every Owner, as for the first.
  Owner owner_;
  UniqueFd listener_;
};

}  // namespace holdfast
