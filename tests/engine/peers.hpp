#pragma once

#include <cstddef>
#include <cstdint>
#include <map>
#include <string>

#include "network.hpp"

namespace holdfast::simulated {

// The terminals and the issuer. application.hpp lists their messages.
class Peers {
 public:
  Peers(Network& network, Dice& dice) : network_(network), dice_(dice) {}

  // One of them connects, sends, closes or resets.
  void act();
  // The paths deliver. The issuer reads its requests, and sends the answers that are due.
  void answer();
  [[nodiscard]] Time due() const;
  void all_leave();

 private:
  struct Answer {
    std::uint64_t link;
    std::string text;
  };

  Connection& connect(bool upstream);
  void send_requests(Connection& terminal);

  Network& network_;
  Dice& dice_;
  Connection* issuer_ = nullptr;
  std::size_t issuer_has_read_ = 0;
  std::multimap<Time, Answer> answers_;
  std::vector<Connection*> terminals_;
};

}  // namespace holdfast::simulated
