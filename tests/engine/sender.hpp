// A peer's send buffer and path, and the filter's entry that watches them with the product's rules.
#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <string>
#include <string_view>

#include "holdfast/waiting_input.hpp"
#include "machine.hpp"
#include "protocol/serve.hpp"

namespace holdfast::simulated {

struct Connection;

class Sender {
 public:
  struct Path {
    Duration delay{};  // Each way.
    Duration per_byte{};
    std::size_t window = SIZE_MAX;  // The most that may be in flight.
    bool has_timestamps = true;
    Duration between_answers{};  // To probes. Linux keeps half a second.
  };

  Sender(Connection& peer, std::uint8_t address, const Path& path);

  // The peer's side.

  void write(std::string_view bytes);
  [[nodiscard]] const std::string& written() const { return written_; }
  [[nodiscard]] bool is_drained() const;
  // It has run dry after a backlog that could have blocked its writer, which TCP does not show.
  [[nodiscard]] bool may_have_blocked() const { return may_have_blocked_; }
  // When a host that acknowledged at once would have had the input below that offset.
  [[nodiscard]] Time plain_arrival(std::uint64_t end) const;
  // Delivers what is due, both ways.
  void step();
  [[nodiscard]] Time due() const;

  // The filter's side.

  [[nodiscard]] WaitingInput::Name name() const;
  [[nodiscard]] Time opened_at() const { return opened_at_; }
  void commit(std::uint64_t offset);
  WaitingInput::Status look(bool asks);

 private:
  struct Flying {
    Time arrives;
    protocol::Segment segment;
  };

  void send_input(Time now);
  void send(Time now, std::uint32_t length);
  void receive_at_peer(const Flying& flying);
  void receive_at_host(const Flying& flying);
  void send_to_peer(const protocol::Made& made);

  Connection& peer_;
  std::uint8_t address_;
  Path path_;
  Time opened_at_ = machine::now();
  protocol::Session entry_{};
  std::deque<Flying> to_host_;
  std::deque<Flying> to_peer_;

  std::string written_;
  std::map<std::uint64_t, Time> plain_arrivals_;  // By where each write ends.
  bool may_have_blocked_ = false;
  std::uint64_t snd_una_ = 0;
  std::uint64_t snd_nxt_ = 0;
  protocol::Seq ts_recent_{};
  Time times_out_at_ = kNever;  // It then sends nothing new until an ACK moves.
  Time answers_at_;
  Time link_is_free_at_;
  Time plain_link_is_free_at_;
};

}  // namespace holdfast::simulated
