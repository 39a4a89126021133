#pragma once

#include <chrono>
#include <cstdint>

#include "client/stream_core.hpp"
#include "holdfast/waiting_input.hpp"
#include "order/arrivals.hpp"

namespace holdfast::client {

// When a Stream's input arrived, and whether its peer has closed behind it.
class StreamAges {
 public:
  using Clock = std::chrono::steady_clock;

  void date_loaded_input(StreamCore& core);
  // The socket is about to be read until it is empty.
  void begin_reading(StreamCore& core);
  // A read has added input, from that offset of TCP's on.
  void note_read(StreamCore& core, std::uint64_t from);
  void forget_through(std::uint64_t consumed) { arrivals_.forget_through(consumed); }

  // Of the byte at that offset, or long ago if that is not known.
  [[nodiscard]] Clock::time_point arrival_of(std::uint64_t offset) const {
    const Clock::time_point arrival = arrivals_.time_of(offset + 1);
    return arrival != order::kNever ? arrival : order::kLongAgo;
  }
  [[nodiscard]] std::chrono::milliseconds of_input(const StreamCore& core) const;
  [[nodiscard]] bool peer_closed(const StreamCore& core) const {
    return peer_closed_ || core.input_ended() || core.is(StreamCore::Phase::ended);
  }

 private:
  WaitingInput::Status ask_filter(StreamCore& core);

  order::Arrivals arrivals_;
  Clock::time_point emptied_at_ = order::kLongAgo;
  bool peer_closed_ = false;
};

}  // namespace holdfast::client
