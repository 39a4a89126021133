// The model's sessions, clock, link and figures.
#include "fleet.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <utility>

namespace holdfast::fleet {
namespace {

// Those of scenarios/wan.toml, with the classes that differ only in their TCP options as one.
constexpr auto kClasses = std::to_array<TrafficClass>({
    {28250, .0033, 0, 1, 1, 0, 300, Type::small},
    {2000, .0033, 0, 1, 1, 0, 300, Type::keepalive},
    {12000, .396, .5, 4, 3, 0, 555, Type::small},
    {10000, .33, .3, 4, 3, 0, 555, Type::small},
    {5400, .177, 0, 1, 1, 0, 555, Type::small, 5},
    {2000, .165, 0, 1, 1, 0, 555, Type::split},
    {200, 42.9, .5, 64, 1, 0, 1430, Type::small},
    {90, .8, 0, 1, 1, 85, 122000, Type::upload},
    {50, .2, 0, 1, 1, 350, 506000, Type::download},
});
constexpr double kFullSize = 60'000;
constexpr double kPacketsPerMs = 55;
constexpr double kLossChance = 0.001;

// In seconds. Of `total` times, those that are missing never ended.
double quantile(std::vector<int> times, double share, std::size_t total = 0) {
  const auto count = static_cast<double>(std::max(total, times.size()));
  const auto rank = static_cast<std::ptrdiff_t>(std::ceil(share * count));
  if (rank == 0) return 0;
  if (rank > std::ssize(times)) return INFINITY;
  const auto place = times.begin() + rank - 1;
  std::ranges::nth_element(times, place);
  return *place / 1000.0;
}

}  // namespace

Figures simulate(const Plan& plan) { return Fleet(plan).run(); }

Fleet::Fleet(const Plan& plan) : plan_(plan), one_way_(plan.round_trip_ms / 2), dice_(plan.seed) {
  const double share = plan.hosts * plan.sessions_each / kFullSize * plan.width;
  inbound_ = outbound_ = {kPacketsPerMs * share, kPacketsPerMs * share * plan.queue_ms};
  for (int index = 0; index < plan.hosts; ++index) add_host(index);
  for (Id id = 0; id < sessions_.size(); ++id) {
    plan_request(id);
    if (sessions_[id].of->type == Type::keepalive) after(unit() * 2000, {id, Kind::guard});
  }
}

void Fleet::add_host(int index) {
  Host& host = hosts_.emplace_back([this](protocol::Op op, std::span<protocol::Call> calls) {
    for (protocol::Call& call : calls) {
      call.status = serve(op, static_cast<Id>(call.id)) ? protocol::Status::ok
                                                        : protocol::Status::out_of_range;
    }
  });
  host.is_struck = index < plan_.struck;
  const double lag_s = plan_.spread_s * index / std::max(plan_.struck - 1, 1);
  host.back_at = kCrashAt + static_cast<int>(1000 * (plan_.outage_s + lag_s));
  host.first = static_cast<Id>(sessions_.size());
  for (const TrafficClass& traffic : kClasses) {
    const auto count = static_cast<int>(traffic.count * plan_.sessions_each / kFullSize + unit());
    const auto weight = [&](int rank) { return std::pow(rank + 1, -traffic.skew); };
    double total = 0;
    for (int rank = 0; rank < count; ++rank) total += weight(rank);
    for (int rank = 0; rank < count; ++rank) {
      const double rate = traffic.rate * count * weight(rank) / total;
      sessions_.push_back({.of = &traffic, .rate = static_cast<float>(rate), .host = index});
    }
  }
  host.end = static_cast<Id>(sessions_.size());
  std::shuffle(sessions_.begin() + host.first, sessions_.end(), dice_);
}

Figures Fleet::run() {
  const int end = hosts_.at(plan_.struck - 1).back_at + static_cast<int>(1000 * plan_.after_s);
  for (; now_ < end; ++now_) {
    for (const Event& event : std::exchange(wheel_[now_ % kWheelSlots], {})) handle(event);
    for (Host& host : hosts_) {
      if (host.is_struck) run_host(host);
    }
    carry_packets();
  }
  return figures();
}

void Fleet::after(double delay, const Event& event) {
  const int steps = std::clamp(static_cast<int>(delay), 1, kWheelSlots - 1);
  wheel_[(now_ + steps) % kWheelSlots].push_back(event);
}

// A step's packets reach the queue in random order, so that no host is always last.
void Fleet::carry_packets() {
  std::ranges::shuffle(leaving_, dice_);
  for (std::size_t i = 0; i < leaving_.size(); ++i) {
    const auto& [event, outbound] = leaving_[i];
    // The filter counts a whole burst of a download as one, which comes to next to nothing.
    if (outbound && event.kind != Kind::bulk_data)
      ++hosts_[sessions_[event.session].host].packets_sent;
    const double offset = static_cast<double>(i) / static_cast<double>(leaving_.size());
    const std::optional<double> wait = (outbound ? outbound_ : inbound_).admit(now_ + offset);
    if (!wait) ++dropped_;
    if (event.kind == Kind::request && std::exchange(sessions_[event.session].backed_off, false)) {
      ++backed_off_sent_;
      if (!wait) ++backed_off_dropped_;
    }
    if (!wait || unit() < kLossChance) {
      note_loss(event);
    } else if (event.kind != Kind::filler) {
      after(std::round(offset + *wait + one_way_), event);
    }
  }
  leaving_.clear();
}

void Fleet::handle(const Event& event) {
  switch (event.kind) {
    using enum Kind;
    case request_due:
    case retry_due:
    case ack_due:
    case exchange_lost:
    case first_reply:
    case opening:
    case reply:
    case probe:
      return at_terminal(event);
    case bulk_data:
    case bulk_ack:
    case bulk_lost:
      return move_bulk(event);
    default:
      return at_gateway(event);
  }
}

void Fleet::note_progress(Id id, int replies) {
  Session& s = sessions_[id];
  Host& host = hosts_[s.host];
  if (!s.is_timed) return;
  if (!std::exchange(s.resumed, true)) {
    s.resumed_at = now_;
    host.resumes.push_back(now_ - host.back_at);
  } else if (!std::exchange(s.has_second_reply, true) && s.owed > 0) {
    second_replies_.push_back(now_ - s.resumed_at);
  }
  if (s.owed <= 0) return;
  s.owed -= replies;
  if (s.owed <= 0) backlogs_.push_back(now_ - host.back_at);
}

Figures Fleet::figures() const {
  std::vector<int> resumes;
  std::size_t waiting = 0;
  double last_s = 0;
  for (const Host& host : hosts_) {
    resumes.insert(resumes.end(), host.resumes.begin(), host.resumes.end());
    waiting += host.waiting;
    last_s = std::max(last_s, quantile(host.resumes, 0.99, host.waiting));
  }
  return {
      .floor_s = (static_cast<double>(waiting) / outbound_.packets_per_ms + 2 * one_way_) / 1000,
      .resume_p999_s = quantile(resumes, 0.999, waiting),
      .second_reply_p99_s = quantile(second_replies_, 0.99),
      .backlog_p99_s = quantile(backlogs_, 0.99, waiting),
      .longest_shut_s =
          std::ranges::any_of(sessions_, &Session::shut) ? INFINITY : longest_shut_ / 1000.0,
      .dropped_each = static_cast<double>(dropped_) / static_cast<double>(waiting),
      .backed_off_dropped = static_cast<double>(backed_off_dropped_) /
                            std::max(static_cast<double>(backed_off_sent_), 1.0),
      .hosts_last_s = last_s,
      .others_latency_p99_s = quantile(others_latencies_, 0.99)};
}

}  // namespace holdfast::fleet
