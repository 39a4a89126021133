#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>

#include "client/fork_guard.hpp"
#include "client/stream_core.hpp"
#include "holdfast/waiting_input.hpp"
#include "order/time.hpp"

namespace holdfast::client {

class Shim;

// A Stream's part in the order of its address's connections: its first input waits for earlier
// connections, and later ones wait for what it owes. See journal/order-of-connections.md.
class StreamOrder {
 public:
  StreamOrder() = default;
  StreamOrder(const StreamOrder&) = delete;
  StreamOrder& operator=(const StreamOrder&) = delete;
  ~StreamOrder();

  // The Stream has got a socket, or is about to be spliced.
  void attach(StreamCore& core);
  // False while its first input has to wait, or could come unnoticed.
  [[nodiscard]] bool may_read(StreamCore& core);
  // Set while its input waits.
  [[nodiscard]] std::optional<order::Time> ask_again_at() const { return ask_again_at_; }
  // These three are as those of Stream. The last two take the input's arrival.
  void set_limit(std::chrono::milliseconds limit) { limit_ = limit; }
  [[nodiscard]] bool may_overtake(const StreamCore& core, order::Time arrived);
  [[nodiscard]] bool is_overtaken(const StreamCore& core, order::Time arrived) const;
  // Call it before the input that is owed is saved or spliced. Repeating it costs nothing.
  void declare(const WaitingInput::Debt& debt);
  // The library runs no loop for Streams, so it knows a stall by the acknowledgment that it delays.
  // Call the first for each read, and the second between a confirmation and its commit.
  void note_read(order::Time arrived) {
    unconfirmed_since_ = std::min(unconfirmed_since_, arrived);
  }
  void note_confirmed(const StreamCore& core);
  // Call it ahead of a row's splice.
  static void note_restart(const StreamCore& core);
  // Call it after a commit.
  void let_others_on();

 private:
  enum class Turn : std::uint8_t {
    awaited,
    ahead,  // It is read, although earlier input may still wait.
    granted,
  };

  void go_ahead(Shim& shim);
  [[nodiscard]] bool is_ahead();
  [[nodiscard]] bool is_in_doubt(const StreamCore& core, order::Time arrived) const;
  // Null in a forked child, and for a session that has no order.
  [[nodiscard]] std::shared_ptr<Shim> shim() const;

  const ForkGuard fork_guard_;
  std::weak_ptr<Shim> shim_;
  WaitingInput::Name name_;
  Turn turn_ = Turn::awaited;
  std::chrono::milliseconds limit_{};
  order::Time waits_since_;
  order::Time unconfirmed_since_ = order::kNever;
  order::Time ahead_at_;  // Its opening, if it has gone ahead in this process.
  std::optional<order::Time> ask_again_at_;
  std::optional<WaitingInput::Debt> declared_;
};

}  // namespace holdfast::client
