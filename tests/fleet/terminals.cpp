// The terminals' requests, and what their TCP does about losses and zero windows.
#include <algorithm>
#include <cmath>

#include "fleet.hpp"

namespace holdfast::fleet {
namespace {

constexpr int kRto = 240;
constexpr int kDelayedAck = 40;
constexpr int kLimitedSegments = 10;  // Of an upload, before its window is fully open.

void grow_window(Session& s, float most) {
  s.window = std::min(s.window + (s.window < s.threshold ? 1 : 1 / s.window), most);
}

bool is_simple(const Session& s) { return s.of->pipeline == 1 && s.of->type == Type::small; }

}  // namespace

void Fleet::plan_request(Id id) {
  const double gap = -1000 * std::log1p(-unit()) / sessions_[id].rate;
  if (gap < 60'000) after(gap, {id, Kind::request_due});
}

void Fleet::begin_wait(Id id) {
  Session& s = sessions_[id];
  s.waiting = s.shut = true;
  s.waiting_since = now_;
  s.backed_off = static_cast<int>(id % 9) < s.of->ninths_without_timestamps;
  in({id, Kind::request_again});
  after(230 + 30 * unit(), {id, Kind::retry_due});
}

void Fleet::send_what_fits(Id id) {
  Session& s = sessions_[id];
  const auto may_send = [&] {
    return !s.shut && s.unsent > 0 && static_cast<float>(s.in_flight) < s.window;
  };
  for (; s.of->bulk_segments != 0 && may_send(); --s.unsent, ++s.in_flight) {
    s.of->type == Type::upload ? in({id, Kind::bulk_data}) : out({id, Kind::bulk_data});
  }
  while (may_send() && s.in_flight < s.of->pipeline) {
    const int count = std::min({s.unsent, s.of->pipeline - s.in_flight, s.of->per_segment});
    s.unsent -= count;
    s.in_flight += count;
    s.sent_half = s.of->type == Type::split && s.resumed;
    in({id, Kind::request, count});
  }
}

// As CUBIC does, once for the losses of one flight.
void Fleet::cut_window(Session& s) const {
  if (now_ - s.cut_at < 4 * one_way_) return;
  s.cut_at = now_;
  s.window = s.threshold = std::max(s.window * 0.7F, 2.0F);
}

// A short flight draws no fast retransmit, and waits for the timer.
void Fleet::note_loss(const Event& event) {
  Session& s = sessions_[event.session];
  const bool is_short = s.in_flight <= 3;
  if (event.kind == Kind::request || event.kind == Kind::reply) {
    cut_window(s);
    after(is_short ? kRto << std::min(event.losses, 5) : 70, {.session = event.session,
                                                              .kind = Kind::exchange_lost,
                                                              .count = event.count,
                                                              .losses = event.losses + 1,
                                                              .repeats = event.kind});
  } else if (event.kind == Kind::bulk_data) {
    after(is_short ? kRto : 60, {event.session, Kind::bulk_lost});
  } else if (event.kind == Kind::bulk_ack) {
    after(2 * one_way_, event);  // The next one covers it.
  }
}

void Fleet::take_reply(const Event& event) {
  const Id id = event.session;
  Session& s = sessions_[id];
  s.in_flight = std::max(s.in_flight - event.count, 0);
  grow_window(s, 64);
  note_progress(id, event.count);
  const int since_return = s.waiting_since - hosts_[0].back_at;
  if (!hosts_[s.host].is_struck && is_simple(s) && since_return >= 0 && since_return < 2000) {
    others_latencies_.push_back(now_ - s.waiting_since);
  }
  const bool has_bare_ack = s.unsent == 0 && (s.of->pipeline < 64 || unit() < 0.5);
  if (has_bare_ack) in({id, Kind::filler});
  send_what_fits(id);
}

void Fleet::move_bulk(const Event& event) {
  const Id id = event.session;
  Session& s = sessions_[id];
  const bool is_upload = s.of->type == Type::upload;
  if (s.phase == Phase::held) return;
  if (event.kind == Kind::bulk_data) {
    const bool shares_an_ack = unit() < (is_upload ? 0.7 : 0.2);
    if (shares_an_ack) return after(one_way_ + 3, {id, Kind::bulk_ack});
    return is_upload ? out({id, Kind::bulk_ack}) : in({id, Kind::bulk_ack});
  }
  if (s.in_flight == 0) return;
  --s.in_flight;
  if (event.kind == Kind::bulk_lost) {
    cut_window(s);
    ++s.unsent;
  } else {
    const bool is_limited = s.phase == Phase::limited;
    grow_window(s, is_limited ? 2 : 100);
    note_progress(id, 1);
    if (is_limited) ++s.tries;
    if (is_limited && s.tries >= kLimitedSegments) return;
  }
  send_what_fits(id);
}

void Fleet::at_terminal(const Event& event) {
  const Id id = event.session;
  Session& s = sessions_[id];
  const bool is_held = s.phase == Phase::held;
  switch (event.kind) {
    case Kind::request_due:
      plan_request(id);
      s.unsent += std::max(s.of->bulk_segments, 1);
      if (is_held && !s.waiting) begin_wait(id);
      if (!hosts_[s.host].is_struck && is_simple(s) && s.in_flight == 0) s.waiting_since = now_;
      return send_what_fits(id);
    case Kind::retry_due:
      if (!s.shut) return;
      in({id, Kind::request_again});
      return after((230 + 30 * unit()) * (2 << s.retries++), event);
    case Kind::first_reply:
      if (!s.resumed) {
        const int count =
            s.of->type == Type::download ? 1 : std::min({s.unsent, s.of->pipeline, 2});
        s.unsent -= count;
        note_progress(id, count);
        s.resumed = true;
      }
      return unit() < 0.6 ? in({id, Kind::first_ack}) : after(kDelayedAck, {id, Kind::ack_due});
    case Kind::ack_due:
      return in({id, Kind::first_ack});
    case Kind::opening:
      if (s.shut) longest_shut_ = std::max(longest_shut_, now_ - hosts_[s.host].back_at);
      s.shut = s.waiting = false;
      s.window = std::min(s.window, 4.0F);
      return send_what_fits(id);
    case Kind::exchange_lost: {
      if (is_held) return;
      const Event again{id, event.repeats, event.count, event.losses};
      return event.repeats == Kind::reply ? out(again) : in(again);
    }
    case Kind::reply:
      if (!is_held) take_reply(event);
      return;
    case Kind::probe:
      return in({.session = id, .kind = Kind::probe_answer, .sent_at = event.sent_at});
    default:
      return;
  }
}

}  // namespace holdfast::fleet
