// The one driver that puts new sockets into held sessions, whether their tickets were presented or
// the daemon offered them. It never waits: its caller does, or comes back with the next event.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "client/shim.hpp"
#include "holdfast/owner.hpp"

namespace holdfast::client {

struct Attempt {
  enum class Step : std::uint8_t { planned, opened, armed, bound, connecting, settled, done };

  control::DetailedCall entry{};  // For `arm`.
  // A blank session has neither of these until it is armed.
  std::optional<Ticket> ticket;
  VersionRecord record;

  Step step = Step::planned;
  UniqueFd socket;
  std::uint32_t scope = 0;
  std::uint64_t shim_rounds = 0;
  std::shared_ptr<Reply> eviction;  // Null unless the daemon was asked to clear the way.
  Clock::time_point connected_at;
  protocol::Detail settled{};
  std::vector<std::byte> carried;
  bool is_redone = false;  // Input has crossed its first handshake.
  std::error_code error;

  [[nodiscard]] bool is_over() const { return error || step == Step::done; }
  [[nodiscard]] bool is_at(Step that) const { return !error && step == that; }
  void fail(std::error_code why);
  // Only once, since a peer that sends without a pause could cross every handshake. A blank session
  // could go to another owner in between.
  [[nodiscard]] bool may_redo() const {
    return !is_redone && !has_flag(entry.call, protocol::kFresh);
  }
  void redo();
};

class Splicer {
 public:
  struct Manner {
    // A handshake is late if it finishes on another CPU, or a neighbour has to be resolved first.
    Clock::duration handshake_patience;
    bool wakes;  // The daemon's replies are to make the owner's event_fd() readable.
  };
  // What the attempts that are not over need next. The first of these that any of them needs.
  enum class Next : std::uint8_t { another_step, the_daemon, a_handshake, nothing };

  Splicer(std::shared_ptr<Shim> shim, Manner manner) : shim_(std::move(shim)), manner_(manner) {}

  // Begins one more batch, and takes every attempt as far as it can go without waiting.
  Next step(std::span<Attempt> attempts);
  // For an attempt that is over.
  Resumed finish(Attempt& attempt);

 private:
  bool open(std::span<Attempt> attempts, int family);
  void arm(std::span<Attempt> attempts);
  void connect(std::span<Attempt> attempts);
  bool try_connect(Attempt& attempt);
  bool settle(std::span<Attempt> attempts);
  void fetch(std::span<Attempt> attempts);

  template <typename Handler>
  void call_each(protocol::Op op, std::span<Attempt> attempts, Attempt::Step step, Handler handle);
  void fail_as(Attempt& attempt, const protocol::Call& call);

  const std::shared_ptr<Shim> shim_;
  const Manner manner_;
};

}  // namespace holdfast::client
