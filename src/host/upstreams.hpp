#pragma once

#include <cstdint>
#include <deque>

#include "host/exchange.hpp"

namespace holdfast::host {

// Keeps one outbound session to each of the options' upstreams.
class Upstreams {
 public:
  explicit Upstreams(Exchange& exchange);
  // Gives the stored sessions their slots, once they have been judged.
  void place_stored();

  // The id of that upstream's latest session, or zero.
  [[nodiscard]] std::uint64_t session(std::size_t index) const;
  // Of an outbound line, even one that has ended. It is the number of upstreams if the line's
  // address is no longer among them.
  [[nodiscard]] std::size_t index_of(const Line& line) const;
  [[nodiscard]] Time due() const;
  void step();
  // A connection that a predecessor opened and never stored. It is reset if it is not needed.
  void adopt(Session session);

 private:
  struct Slot {
    Address address;
    std::uint16_t place = 0;  // Among the slots with this address, from 1.
    std::uint64_t session = 0;
    UniqueFd connecting;
    ReadyFlag connected;
    Time give_up_at = kNever;  // On `connecting`.
    Time next_attempt = kAtOnce;
    std::chrono::milliseconds retry{};
    Time opened_at = kNever;  // Of the last attempt's session.
    bool failing = false;
  };

  // Both give the number of slots if there is none.
  template <typename Test>
  [[nodiscard]] std::size_t find_slot(const Address& address, Test test) const;
  [[nodiscard]] std::size_t own_slot(const Line& line) const;
  [[nodiscard]] bool is_free(const Slot& slot) const;
  void step(Slot& slot);
  void dial(Slot& slot);
  void stop_connecting(Slot& slot);
  void open(Slot& slot, Session session);

  Exchange& exchange_;
  std::deque<Slot> slots_;
};

}  // namespace holdfast::host
