#pragma once

#include <cstdint>
#include <deque>

#include "server/context.hpp"

namespace holdfast::server {

// Keeps one outbound session to each of the options' upstreams.
class Upstreams {
 public:
  // Adopts the recovered sessions that lead to them.
  explicit Upstreams(Context& context);

  [[nodiscard]] Link* link(std::size_t index) const;
  // Of an outbound link, even one that has ended. It is the number of upstreams if the link's
  // address is no longer among them.
  [[nodiscard]] std::size_t index_of(const Link& link) const;
  [[nodiscard]] Clock::time_point due() const;
  void step();
  // A connection that a predecessor opened and never stored. It is reset if it is not needed.
  void adopt(Session session);
  // While they are not wanted, none is dialled. Those that are open stay so.
  void set_wanted(bool wanted);

 private:
  struct Slot {
    Address address;
    std::uint16_t place = 0;  // Among the slots with this address, from 1.
    std::uint64_t session = 0;
    UniqueFd connecting;
    ReadyFlag connected;
    Clock::time_point give_up_at = kNever;  // On `connecting`.
    Clock::time_point next_attempt = kAtOnce;
    std::chrono::milliseconds retry{};
    Clock::time_point opened_at = kNever;  // Of the last attempt's session.
    bool failing = false;
  };

  // Both give the number of slots if there is none.
  template <typename Test>
  [[nodiscard]] std::size_t find_slot(const Address& address, Test test) const;
  [[nodiscard]] std::size_t own_slot(const Link& link) const;
  [[nodiscard]] static bool can_serve(const Link* link);
  [[nodiscard]] bool is_free(const Slot& slot) const;
  [[nodiscard]] bool needs_dial(const Slot& slot) const;
  void step(Slot& slot);
  void dial(Slot& slot);
  void stop_connecting(Slot& slot);
  void open(Slot& slot, Session session);

  Context& context_;
  std::deque<Slot> slots_;
  bool wanted_ = true;
};

}  // namespace holdfast::server
