#include "client/deafness.hpp"

#include <algorithm>

#include "client/tcp_socket.hpp"

namespace holdfast::client {

void Deafness::watch(int socket) {
  using std::chrono::milliseconds;
  constexpr milliseconds kShortestGap{1000};
  if (socket < 0) {
    *this = {};
    return;
  }
  const order::Time now = order::Time::clock::now();
  const bool is_due = !look_at_ || now >= *look_at_;
  if (!is_due && !is_deaf_) return;
  const TcpCounts counts = tcp_counts(socket).value_or(TcpCounts{});
  const milliseconds left = kLongEnough - milliseconds(counts.output_age_ms);
  is_deaf_ = left.count() <= 0 && counts.unsent > 0 && counts.peer_window == 0 && counts.is_heard;
  if (is_due) look_at_ = now + (is_deaf_ ? kLongEnough : std::max(left, kShortestGap));
}

}  // namespace holdfast::client
