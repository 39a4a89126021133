#include "sender.hpp"

#include <algorithm>

#include "network.hpp"

namespace holdfast::simulated {
namespace {

using protocol::Millis;
using protocol::Offset;

constexpr std::uint32_t kMss = 1448;
constexpr Offset kWindow = 60'000;
constexpr auto kShortestTimeOut = 200ms;

Millis millis(Time time) { return time.time_since_epoch() / 1ms; }

Time time_or_never(Millis time) { return time == 0 ? kNever : Time(time * 1ms); }

}  // namespace

Sender::Sender(Connection& peer, std::uint8_t address, const Path& path)
    : peer_(peer), address_(address), path_(path) {
  entry_.phase = protocol::Phase::live;
  entry_.facts.agreed.outbound = peer.upstream;
  entry_.facts.agreed.timestamps = path.has_timestamps;
  entry_.facts.agreed.peer_mss = kMss;
  entry_.in.fin = entry_.out.fin = protocol::kNever;
  entry_.in.edge = entry_.in.offered = entry_.out.edge = kWindow;
  protocol::set_clock(entry_.clock, {}, millis(opened_at_));
}

void Sender::write(std::string_view bytes) {
  const Time now = machine::now();
  for (std::size_t at = 0; at < bytes.size(); at += kMss) {
    const std::string_view piece = bytes.substr(at, kMss);
    written_ += piece;
    // The segment that takes its last byte may take later ones too, and needs room for them.
    const std::uint64_t end = written_.size() + kMss;
    const Time has_room =
        end > path_.window ? plain_arrival(end - path_.window) + path_.delay : now;
    plain_link_is_free_at_ =
        std::max({plain_link_is_free_at_, now, has_room}) + path_.per_byte * std::ssize(piece);
    plain_arrivals_[written_.size()] = plain_link_is_free_at_ + path_.per_byte * kMss + path_.delay;
  }
  send_input(now);
}

bool Sender::is_drained() const { return peer_.sent.size() == written_.size(); }

Time Sender::plain_arrival(std::uint64_t end) const {
  return plain_arrivals_.lower_bound(end)->second;
}

void Sender::send_input(Time now) {
  while (snd_nxt_ < written_.size() && now < times_out_at_) {
    const std::uint32_t length = std::min<std::uint64_t>(written_.size() - snd_nxt_, kMss);
    if (snd_nxt_ + length - snd_una_ > path_.window) return;
    send(now, length);
    times_out_at_ = std::min(times_out_at_, link_is_free_at_ + 2 * path_.delay + kShortestTimeOut);
  }
}

void Sender::send(Time now, std::uint32_t length) {
  protocol::Segment segment{.seq = input_seq(entry_, static_cast<Offset>(snd_nxt_)),
                            .length = length,
                            .flags = protocol::kAck,
                            .tsecr = ts_recent_,
                            .has_timestamps = path_.has_timestamps};
  snd_nxt_ += length;
  if (length != 0 && snd_nxt_ == written_.size()) segment.flags |= protocol::kPsh;
  link_is_free_at_ = std::max(link_is_free_at_, now) + path_.per_byte * length;
  to_host_.push_back({link_is_free_at_ + path_.delay, segment});
}

void Sender::receive_at_peer(const Flying& flying) {
  const auto& [now, segment] = flying;
  if (segment.seq - output_seq(entry_, 0) < 0) {
    if (now < answers_at_) return;
    answers_at_ = now + path_.between_answers;
    return send(now, 0);
  }
  ts_recent_ = segment.tsval;
  const std::uint64_t ack = segment.ack - input_seq(entry_, 0);
  if (std::exchange(snd_una_, ack) == ack) return;
  times_out_at_ = ack == snd_nxt_ ? kNever : now + 2 * path_.delay + kShortestTimeOut;
  send_input(now);
}

void Sender::receive_at_host(const Flying& flying) {
  const auto& [arrives, segment] = flying;
  const Offset start = segment.seq - input_seq(entry_, 0);
  if (segment.length != 0) begin_wait(entry_, millis(arrives));
  hear_of_backlog(entry_, segment, start, 0, false, {.now = millis(arrives)});
  may_have_blocked_ |= entry_.backlog.awaits_writer;
  if (segment.length == 0) return;
  entry_.in.received = entry_.in.socket_rcv_nxt = start + segment.length;
  entry_.in.edge = entry_.in.received + kWindow;
  peer_.sent += written_.substr(start, segment.length);
  peer_.arrivals[peer_.sent.size()] = arrives;
}

void Sender::step() {
  while (due() <= machine::now()) {
    const bool is_for_host = !to_host_.empty() && to_host_.front().arrives == due();
    std::deque<Flying>& path = is_for_host ? to_host_ : to_peer_;
    is_for_host ? receive_at_host(path.front()) : receive_at_peer(path.front());
    path.pop_front();
  }
}

Time Sender::due() const {
  if (peer_.error) return kNever;
  return std::min(to_host_.empty() ? kNever : to_host_.front().arrives,
                  to_peer_.empty() ? kNever : to_peer_.front().arrives);
}

WaitingInput::Name Sender::name() const {
  WaitingInput::Name name{.id = peer_.id};
  name.peer.ip.back() = address_;
  return name;
}

void Sender::send_to_peer(const protocol::Made& made) {
  for (std::uint32_t i = 0; i < made.size(); ++i) {
    to_peer_.push_back({machine::now() + path_.delay, made[i]});
  }
}

void Sender::commit(std::uint64_t offset) {
  step();
  const auto end = static_cast<Offset>(offset);
  if (end <= entry_.in.committed) return;
  protocol::Made made{};
  protocol::call::commit(entry_, end, false, millis(machine::now()));
  announce(entry_, made, millis(machine::now()));
  send_to_peer(made);
}

WaitingInput::Status Sender::look(bool asks) {
  step();
  if (peer_.sent_fin) entry_.in.fin = entry_.in.received;
  const protocol::World world{.now = millis(machine::now()), .owner_alive = true};
  protocol::Waiting waiting{};
  describe_wait(entry_, waiting, world);
  protocol::Made made{};
  if (asks) protocol::call::ask(entry_, world, made);
  send_to_peer(made);
  const Time hidden = time_or_never(hidden_since(entry_, world.now));
  return {.session = name(),
          .opened_at = opened_at_,
          .number = peer_.id,
          .waits_since = std::min(time_or_never(waiting.wait.began_at), machine::now()),
          .arrived = static_cast<std::uint64_t>(waiting.arrived),
          .committed = static_cast<std::uint64_t>(waiting.committed),
          .backlog_since = std::min(hidden, time_or_never(entry_.backlog.began_at)),
          .hidden_since = hidden,
          .unheard_since = time_or_never(unheard_since(entry_, world.now))};
}

}  // namespace holdfast::simulated
