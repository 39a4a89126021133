// What a host's filter, sockets and workers do around its real pacer.
#include <algorithm>
#include <utility>

#include "fleet.hpp"

namespace holdfast::fleet {
namespace {

using protocol::Op;
using protocol::Rank;

constexpr int kSweepPeriod = 500;
constexpr int kBackloggedAfter = 400;
constexpr int kPulseAfter = 8000;
constexpr int kLeastRto = 204;

}  // namespace

bool Fleet::has_credit(const Host& host) const {
  return credit_of(host.meter, now_) != protocol::Credit::spent;
}

void Fleet::run_host(Host& host) {
  host.pacer.watch_traffic([&] { return host.packets_sent; }, now_);
  if (now_ == kCrashAt) crash(host);
  if (now_ <= kCrashAt) return;
  if (now_ <= host.back_at && (now_ - kCrashAt + host.first) % kSweepPeriod == 0) survey(host);
  if (now_ == host.back_at) come_back(host);
  host.pacer.run(host.meter, now_);
}

void Fleet::crash(const Host& host) {
  for (Id id = host.first; id < host.end; ++id) {
    Session& s = sessions_[id];
    s.phase = Phase::held;
    s.unsent += std::exchange(s.in_flight, 0);
    if (s.unsent != 0) begin_wait(id);
  }
}

void Fleet::survey(Host& host) {
  daemon::Pacer::Survey found;
  auto& service = found.services[0];
  service.held = host.end - host.first;
  for (Id id = host.first; id < host.end; ++id) {
    const Session& s = sessions_[id];
    if (s.waiting) ++service.waiting;
    if (s.waiting && now_ - s.waiting_since >= kBackloggedAfter) ++service.backlogged;
    const bool was_heard = s.rate > 0.1 || s.waiting || s.of->type == Type::keepalive;
    if (was_heard && service.sample.size() < daemon::Panel::kSize) {
      service.sample.push_back({.id = id});
    }
  }
  host.pacer.take(found, now_);
}

// The workers need about 0.12 s to start, and 0.7 s if every session is waiting.
void Fleet::come_back(Host& host) {
  const std::span own(&sessions_[host.first], host.end - host.first);
  host.waiting = static_cast<std::size_t>(std::ranges::count(own, true, &Session::waiting));
  const double slowness = host.first == 0 ? plan_.first_hosts_slowness : 1;
  const double start = (100 + 50 * unit()) * slowness;
  const double span =
      700 * slowness * static_cast<double>(host.waiting) / static_cast<double>(own.size());
  for (Id id = host.first; id < host.end; ++id) {
    Session& s = sessions_[id];
    s.is_timed = s.waiting;
    s.owed = s.waiting ? s.unsent : 0;
    after(start + (s.waiting ? span * unit() : span + 200 * unit()), {id, Kind::splice});
  }
}

// By the filter's own rule, from what chance has let the session exchange before the crash.
protocol::u16 Fleet::weigh(const Session& s) {
  const int requests = 1 + static_cast<int>(s.rate * plan_.history_s * (0.5 + unit()) + unit());
  protocol::Session entry{};
  entry.in.received = static_cast<protocol::Offset>(requests * s.of->bytes);
  entry.in.waiting_since = s.waiting_since;
  entry.wait.opened_at = kCrashAt - static_cast<int>(1000 * plan_.history_s);
  entry.held_at = kCrashAt;
  return protocol::weight_of(entry, now_);
}

void Fleet::splice(Id id) {
  Session& s = sessions_[id];
  Host& host = hosts_[s.host];
  if (!s.waiting) {
    s.phase = Phase::live;
    return;
  }
  const protocol::u16 weight = weigh(s);
  const bool is_paced = host.meter.until > now_;
  const bool has_reply = s.of->type != Type::split && s.of->type != Type::upload;
  s.phase = has_reply ? Phase::has_output : Phase::wants_request;
  if (is_paced) {
    host.pacer.add({.id = id}, has_reply ? Rank::reopening : Rank::request, weight, now_,
                   s.backed_off);
  }
  if (has_reply && has_credit(host)) {
    send_first_reply(id, false);
  } else if (has_reply) {
    host.pacer.add({.id = id}, Rank::reply, 0, now_);
  }
  if (!is_paced) serve(Op::reopen, id);
}

void Fleet::send_first_reply(Id id, bool paid) {
  Session& s = sessions_[id];
  Host& host = hosts_[s.host];
  if (s.tries++ == 0) ++host.meter.replied;
  if (!paid) charge(host.meter, 1, now_);
  if (s.phase == Phase::has_output) s.phase = Phase::replied;
  out({id, Kind::first_reply});
  after(kLeastRto << std::min(s.tries - 1, 6), {id, Kind::socket_timeout});
}

// The ACK follows the window in a segment of its own, unless the peer has been retrying.
void Fleet::open_window(Id id) {
  Host& host = hosts_[sessions_[id].host];
  const bool is_one_segment = sessions_[id].zero_retries >= 2;
  if (host.meter.until > now_) charge(host.meter, is_one_segment ? 1 : 2, now_);
  out({id, Kind::opening});
  if (!is_one_segment) out({id, Kind::filler});
  after(100 + 100 * unit() + static_cast<double>(host.pacer.timer_lag()), {id, Kind::tick});
}

// The filter's answer to the pacer's call: false if it had nothing to do.
bool Fleet::serve(Op op, Id id) {
  Session& s = sessions_[id];
  if (op == Op::probe) {
    if (s.tries != 0 && !s.acked) return false;
    if (s.phase != Phase::held && s.shut == (s.phase == Phase::live) && s.waiting) return false;
    s.probed = true;
    out({.session = id, .kind = Kind::probe, .sent_at = now_});
  } else if (op == Op::release && s.phase == Phase::wants_request) {
    s.phase = Phase::limited;
    open_window(id);
  } else if (op == Op::release) {
    if (s.phase != Phase::has_output) return false;
    s.phase = Phase::replied;
    if (!s.acked) send_first_reply(id, true);
  } else {
    const Phase was = std::exchange(s.phase, Phase::live);
    if (was == Phase::has_output && !s.acked) send_first_reply(id, true);
    if (was == Phase::live || was == Phase::limited) return false;
    open_window(id);
  }
  return true;
}

void Fleet::at_gateway(const Event& event) {
  const Id id = event.session;
  Session& s = sessions_[id];
  Host& host = hosts_[s.host];
  const bool is_held = s.phase == Phase::held;
  switch (event.kind) {
    case Kind::splice:
      return splice(id);
    case Kind::guard:  // It stands in for a keep-alive and its answer while the host is well.
      out({id, Kind::filler});
      if (now_ > kCrashAt && host.is_struck && now_ < host.back_at + 20'000) {
        return after(800 + 800 * unit(), event);
      }
      in({id, Kind::filler});
      return after(2000, event);
    case Kind::pulse:
      if (event.count == 0 && !is_held) return;
      for (int i = 0; i < (event.count == 0 ? 3 : 1); ++i) out({id, Kind::filler});
      if (event.count < 2) after(250 + 250 * unit(), {id, Kind::pulse, event.count + 1});
      return;
    case Kind::socket_timeout:
      if (s.acked || s.tries > 8) return;
      if (s.phase == Phase::live) return send_first_reply(id, true);
      s.phase = Phase::has_output;
      return host.pacer.add({.id = id}, Rank::repeat, 0, now_);
    case Kind::tick:  // It repeats a reopening that may have been lost.
      if (!has_credit(host)) return after(20, event);
      if (s.shut || unit() < 0.3) {
        charge(host.meter, 1, now_);
        out({id, Kind::opening});
      }
      if (s.shut) after(200 + 200 * unit(), event);
      return;
    case Kind::request_again:
      if (s.retries > 0) ++s.zero_retries;
      if (std::exchange(s.probed, false)) host.pacer.answered(id, protocol::kCrossed);
      if (is_held && now_ - s.waiting_since >= kPulseAfter && !std::exchange(s.pulsed, true)) {
        after(100 + 100 * unit(), {id, Kind::pulse});
      }
      return out(
          {id, s.phase == Phase::live || s.phase == Phase::limited ? Kind::opening : Kind::filler});
    case Kind::request:
      if (is_held) return;
      if (std::exchange(s.sent_half, false)) {  // Nagle's rule keeps the rest until this ACK.
        out({id, Kind::filler});
        return after(3 * one_way_, {id, Kind::exchange_lost, event.count});
      }
      if (s.phase == Phase::limited && s.tries == 0) {
        s.tries = 1;
        s.acked = true;
        ++host.meter.replied;
        ++host.meter.acknowledged;
      }
      return out({id, Kind::reply, event.count, event.losses});
    case Kind::first_ack:
      if (!std::exchange(s.acked, true) && s.phase != Phase::live) ++host.meter.acknowledged;
      return;
    case Kind::probe_answer:
      if (std::exchange(s.probed, false)) host.pacer.answered(id, now_ - event.sent_at);
      return;
    default:
      return;
  }
}

}  // namespace holdfast::fleet
