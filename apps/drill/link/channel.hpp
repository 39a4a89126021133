#pragma once

#include <cstdint>
#include <functional>
#include <span>

#include "clock.hpp"
#include "holdfast/address.hpp"
#include "holdfast/unique_fd.hpp"
#include "link/packet.hpp"

namespace drill {

// Messages between two of a drill's machines, on a TCP connection. Both are trusted, and have the
// same byte order. Only the calls that say so wait.
class Channel {
 public:
  using Message = std::span<const std::uint8_t>;

  explicit Channel(holdfast::UniqueFd socket) : socket_(std::move(socket)) {}
  // Waits until somebody listens there, and throws if that takes minutes.
  static Channel dial(const holdfast::Address& address);

  [[nodiscard]] int fd() const { return socket_.get(); }
  // The message leaves with a later flush().
  void send(Message message);
  void flush();
  [[nodiscard]] bool has_output() const { return !output_.empty(); }
  // Passes on the messages that have come. False once the other end has gone.
  bool receive(const std::function<void(Message)>& take);
  // Waits for input, but not beyond `time`.
  void await(Nanos time) const;

 private:
  holdfast::UniqueFd socket_;
  Bytes output_;
  Bytes input_;
  std::size_t filled_ = 0;
};

class Listener {
 public:
  explicit Listener(const holdfast::Address& address);

  // Waits for the next machine to dial, and throws if that takes minutes.
  [[nodiscard]] Channel accept() const;

 private:
  holdfast::UniqueFd socket_;
};

// Another machine's monotonic clock, as known from the stamps on its messages. Its times come out
// late by the quickest message's trip, so the machines' clocks need not agree.
class FarClock {
 public:
  void note(Nanos stamp, Nanos arrival) { offset_ = std::min(offset_, arrival - stamp); }
  // Zero stands for a time that is not known yet, and stays zero.
  [[nodiscard]] Nanos to_own(Nanos time) const { return time == 0 ? 0 : time + offset_; }

 private:
  Nanos offset_ = kNever;
};

}  // namespace drill
