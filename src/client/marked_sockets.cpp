#include "client/marked_sockets.hpp"

#include <algorithm>

#include "client/tcp_socket.hpp"

namespace holdfast::client {

MarkedSockets::Taken MarkedSockets::take(const Need& need) {
  const std::scoped_lock lock(mutex_);
  Stock& stock = stocks_[{need.purpose, need.family, need.wakes}];
  std::error_code error = collect(stock);
  Taken taken;
  taken.sockets.reserve(std::min(need.now, stock.ready.size()));
  for (; taken.sockets.size() < need.now && !stock.ready.empty(); stock.ready.pop_back()) {
    taken.sockets.push_back(std::move(stock.ready.back()));
  }
  if (!error) error = order(stock, need, need.now - taken.sockets.size() + need.later);
  if (taken.sockets.empty() && stock.orders.empty()) taken.error = error;
  return taken;
}

std::error_code MarkedSockets::collect(Stock& stock) {
  if (const std::uint64_t joined = link_.joined(); joined != 0 && joined != stock.joined) {
    stock = {.joined = joined};
  }
  std::error_code error;
  for (; !stock.orders.empty() && stock.orders.front().reply->done; stock.orders.pop_front()) {
    auto& [sockets, reply] = stock.orders.front();
    if (!reply->error) std::ranges::move(sockets, std::back_inserter(stock.ready));
    if (reply->error && !reply->lost) error = reply->error;
  }
  return error;
}

std::error_code MarkedSockets::order(Stock& stock, const Need& need, std::size_t wanted) {
  if (link_.role() >= Role::fenced) return Errc::fenced;
  std::size_t coming = stock.ready.size();
  for (const Order& each : stock.orders) coming += each.sockets.size();
  std::error_code error;
  while (coming < wanted && !error && link_.joined() != 0) {
    Order next;
    std::vector<int> numbers;
    const std::size_t count = std::min(kBatch, wanted - coming);
    numbers.reserve(count);
    next.sockets.reserve(count);
    while (numbers.size() < count) {
      UniqueFd socket;
      error = open_tcp_socket(need.family, true, socket);
      if (error) break;
      numbers.push_back(socket.get());
      next.sockets.push_back(std::move(socket));
    }
    if (numbers.empty()) break;
    coming += numbers.size();
    next.reply = link_.post({.kind = control::Kind::protect,
                             .value = static_cast<std::uint32_t>(need.purpose),
                             .descriptors = numbers},
                            need.wakes);
    stock.orders.push_back(std::move(next));
  }
  return error;
}

}  // namespace holdfast::client
