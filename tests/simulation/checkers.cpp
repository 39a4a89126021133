#include "checkers.hpp"

namespace holdfast::simulation {
namespace {

Bytes acknowledged_by(const Packet& packet, const Tcp& peer) {
  if (!packet.ack || !peer.is_connected()) return 0;
  Bytes highest = peer.send_offset(*packet.ack);
  for (std::size_t i = 0; i < packet.sack_count; ++i) {
    highest = std::max(highest, peer.send_offset(packet.sacks.at(i)[1]));
  }
  return highest;
}

}  // namespace

void CommitChecker::check(const Packet& packet, const Tcp& peer) const {
  if (const Bytes highest = acknowledged_by(packet, peer); highest > committed_) {
    throw Violation("promise 1: acknowledged {}, but only {} is committed", highest, committed_);
  }
}

void CommitChecker::on_wire(const Packet& packet, const Tcp& peer) {
  check(packet, peer);
  acknowledged_ = std::max(acknowledged_, acknowledged_by(packet, peer));
}

void CommitChecker::on_resume(const Position& position, std::optional<Bytes> true_end) const {
  // An end of input that the store has forgotten is delivered again.
  if (position.input < std::min(acknowledged_, true_end.value_or(acknowledged_))) {
    throw Violation("promise 4: the session goes on from input {}, but {} was acknowledged",
                    position.input, acknowledged_);
  }
}

Bytes StreamChecker::read(Bytes position, const Run& run) const {
  if (run.origin != position) {
    throw Violation("promise 2: the {} is at {}, but read the byte from {}", reader_, position,
                    run.origin);
  }
  return position + run.length;
}

void StreamChecker::read_end(Bytes position, std::optional<Bytes> true_end) const {
  if (true_end != position) {
    throw Violation("promise 2: the {} read an end at {}, which is at {}", reader_, position,
                    true_end.value_or(-1));
  }
}

int Authors::add(int parent, Bytes loaded) {
  authors_.push_back({parent, loaded});
  return static_cast<int>(authors_.size()) - 1;
}

Bytes Authors::first_difference(int one, int other) const {
  Bytes first = INT64_MAX;
  while (one != other) {
    int& younger = one > other ? one : other;
    const Author& author = authors_.at(static_cast<std::size_t>(younger));
    first = std::min(first, author.first_own);
    younger = author.parent;
  }
  return first;
}

void Authors::release(int author, Bytes end) {
  if (const Bytes first = first_difference(author, furthest_); first < std::min(end, released_)) {
    throw Violation("promise 2: two versions of the {} were sent, from {} on", stream_, first);
  }
  if (end <= released_) return;
  released_ = end;
  furthest_ = author;
}

void PaceChecker::watch(Time now, const Tcp& peer, const Position& stored) {
  if (!had_work_) wait_until(now);
  if (now - since_ > limit_) throw Violation("pace: nothing moved for {} ms", now - since_);
  const Bytes progress = peer.acknowledged() + peer.received();
  if (std::exchange(progress_, progress) != progress) wait_until(now);
  had_work_ = !peer.is_gone() &&
              (peer.acknowledged() < peer.written() || peer.received() < stored.output_end);
}

void StormChecker::on_wire(Time now, const Tcp& peer) {
  constexpr Time kBurst = 500;
  const Bytes progress = peer.acknowledged() + peer.received();
  const bool moved = std::exchange(progress_, progress) != progress;
  paid_until_ = (moved ? now : std::max(paid_until_, now)) + kGap;
  if (paid_until_ > now + kBurst * kGap) throw Violation("storm: segments flow, and nothing moves");
}

void check_ack_of_fin(const Packet& packet, const Tcp& peer, const Position& stored) {
  if (packet.ack && peer.awaits_fin_ack() && peer.send_offset(*packet.ack) == peer.sent() &&
      peer.receive_offset(packet.seq) > stored.output_end + (stored.output_ended ? 1 : 0)) {
    throw Violation("promise 3: the peer resets when its FIN is acknowledged from past the output");
  }
}

void check_early_reply(const Packet& packet, const Tcp& peer, const Stack& stack) {
  if (packet.data.length == 0 || peer.is_gone()) return;
  const Bytes ahead = packet.data.origin + packet.data.length - peer.received();
  if (packet.data.length + (packet.stamps ? 12 : 0) > stack.mss) {
    throw Violation("early reply: {} bytes pass the MSS", packet.data.length);
  }
  if (ahead > peer.window()) throw Violation("early reply: it passes the peer's window");
  if (ahead > 4380) throw Violation("early reply: {} bytes are in flight", ahead);
}

void ClockChecker::on_wire(const Packet& packet, const Tcp& peer) {
  if (!packet.stamps || packet.rst || packet.syn || peer.is_gone()) return;
  if (packet.stamps->echo != 0 && ahead(packet.stamps->echo, peer.clock()) > 0) {
    throw Violation("timestamps: an echo from the peer's future");
  }
  // The peer takes nothing from a probe.
  if (packet.span() == 0 && peer.receive_offset(packet.seq) < peer.received()) return;
  if (last_ && ahead(packet.stamps->value, *last_) < 0) {
    throw Violation("timestamps: TSval fell from {} to {}", *last_, packet.stamps->value);
  }
  last_ = packet.stamps->value;
}

}  // namespace holdfast::simulation
