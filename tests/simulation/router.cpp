#include "router.hpp"

#include <utility>

namespace holdfast::simulation {
namespace {

// nf_conntrack_tcp_timeout_unacknowledged.
constexpr Time kUnacknowledgedMemory = 300 * kSecond;

void advance(std::uint32_t& number, std::uint32_t to) {
  if (ahead(to, number) > 0) number = to;
}

}  // namespace

void Router::forget_if_idle(Time now) {
  const bool awaits_ack = ahead(end_, acknowledged_) > 0;
  const Time memory = awaits_ack ? std::min(memory_, kUnacknowledgedMemory) : memory_;
  if (now - used_at_ >= memory) is_tracking_ = false;
}

void Router::from_peer(const Packet& packet, Time now) {
  forget_if_idle(now);
  used_at_ = now;
  if (packet.syn) peer_scale_ = packet.scale;
  if (!packet.ack || packet.rst) return;
  if (!std::exchange(is_tracking_, true)) acknowledged_ = edge_ = end_ = *packet.ack;
  const int scale = host_scales_ && !packet.syn ? peer_scale_.value_or(0) : 0;
  const Bytes window = std::max<Bytes>(Bytes{packet.window} << scale, 1);
  widest_window_ = std::max(widest_window_, window);
  advance(acknowledged_, *packet.ack);
  advance(edge_, *packet.ack + static_cast<std::uint32_t>(window));
}

bool Router::passes(const Packet& packet, Time now) {
  if (widest_window_ == 0) {  // The handshake is under way.
    if (packet.syn) host_scales_ = packet.scale.has_value();
    return true;
  }
  forget_if_idle(now);
  if (!is_tracking_) return false;
  if (packet.syn) return packet.ack.has_value();
  if (packet.rst && ahead(packet.seq, acknowledged_) < 0) return false;
  if (ahead(packet.seq, edge_) >= widest_window_) return false;
  used_at_ = now;
  advance(end_, packet.seq + static_cast<std::uint32_t>(packet.span()));
  return true;
}

}  // namespace holdfast::simulation
