// New TCP sockets that the daemon has marked for the filter, which takes a privilege that the
// application lacks. They are asked for ahead of need, and a late answer is kept for the next need,
// so nothing here waits and a slow daemon still makes progress.
#pragma once

#include <deque>
#include <map>
#include <mutex>
#include <tuple>
#include <vector>

#include "client/daemon_link.hpp"

namespace holdfast::client {

// Safe from any thread.
class MarkedSockets {
 public:
  // The most sockets in one request.
  static constexpr std::size_t kBatch = 128;

  explicit MarkedSockets(DaemonLink& link) : link_(link) {}

  struct Need {
    control::Purpose purpose;
    int family;
    std::size_t now = 0;
    std::size_t later = 0;
    bool wakes = false;  // The link's event_fd() is to become readable when more have come.
  };
  struct Taken {
    std::vector<UniqueFd> sockets;
    std::error_code error;  // There are none, and waiting for the daemon will not help.
  };
  // Takes as many as are ready of those needed now, and asks for the rest.
  Taken take(const Need& need);

 private:
  struct Order {
    std::vector<UniqueFd> sockets;
    std::shared_ptr<Reply> reply;
  };
  struct Stock {
    std::vector<UniqueFd> ready;
    std::deque<Order> orders;
    std::uint64_t joined = 0;  // Another daemon may use another mark.
  };

  std::error_code collect(Stock& stock);
  std::error_code order(Stock& stock, const Need& need, std::size_t wanted);

  DaemonLink& link_;
  std::mutex mutex_;
  // Those who come back when they are woken have stocks of their own. Whoever waits on the spot
  // would otherwise take all that they had asked for, again and again.
  std::map<std::tuple<control::Purpose, int, bool>, Stock> stocks_;
};

}  // namespace holdfast::client
