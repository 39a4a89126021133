#pragma once

#include <cstdint>
#include <map>
#include <unordered_map>

#include "engine/engine.hpp"
#include "holdfast/address.hpp"
#include "host/clock.hpp"

namespace holdfast::api {

// Which addresses have left undelivered rows. Those hold acknowledged input, so none is dropped.
// Once they take much room, the addresses that filled it get no new connection until they are
// taken.
class Leftovers {
 public:
  // The connection's closed step has committed.
  void note_end(std::uint64_t connection, const Address& peer, const engine::Rows& rows);
  bool admits(const Address& peer, const engine::Engine& engine);

 private:
  using Ip = decltype(Address::ip);

  void count(const engine::Rows& rows);

  std::unordered_map<std::uint64_t, Ip> sources_;  // By connection.
  std::map<Ip, std::uint64_t> shares_;
  std::uint64_t total_ = 0;  // At the last count.
  host::Time count_at_;
  host::Time complain_at_;
};

}  // namespace holdfast::api
