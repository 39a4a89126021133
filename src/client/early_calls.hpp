// The owner's side of protocol/early.hpp.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "client/stream_core.hpp"
#include "control/call_socket.hpp"

namespace holdfast::client {

// Serves held sessions through the filter, many to a call. A core that is not early afterwards
// needs a socket. So does any whose call the filter has missed.
class EarlyCalls {
 public:
  explicit EarlyCalls(Owner& owner) : owner_(owner) {}

  // From now on speakers() misses nobody. False if early replies are off.
  bool begin();
  // The store's sessions with no socket whose peers have spoken since the last call, or whose
  // input a peek has had to leave.
  std::vector<std::uint64_t> speakers();

  // REQUIRES: they are held, and the debts for their stored input are declared.
  void take(std::span<StreamCore* const> cores);
  // These two skip any that is not early. The first feeds them, and notes what is acknowledged.
  void peek(std::span<StreamCore* const> cores);
  // Commits and sends what is durable.
  void reply(std::span<StreamCore* const> cores);

 private:
  [[nodiscard]] control::CallSocket& calls() const { return *owner_.calls(); }
  control::ErrandCall& add(StreamCore& core, const protocol::Flow& flow, std::uint64_t input);
  void add_peek(StreamCore& core);
  void add_replies(StreamCore& core);
  void send_peeks();
  template <typename Handler>
  void send(protocol::Op op, Handler handle);

  Owner& owner_;
  protocol::Offset heard_ = 0;
  std::vector<std::uint64_t> unvouched_;
  std::vector<control::ErrandCall> entries_;
  std::vector<StreamCore*> cores_;  // One for each entry.
};

// The output that the peer is known to have, even if the session has ended. Zero if none is.
std::uint64_t acknowledged_to_filter(Owner& owner, const Ticket& ticket);

}  // namespace holdfast::client
