#include "terminals/crowd.hpp"

#include <sys/epoll.h>

#include <algorithm>
#include <cmath>
#include <deque>
#include <queue>

#include "base/check.hpp"
#include "terminals/stopwatch.hpp"

namespace drill {
namespace {

using holdfast::check;

constexpr Nanos kTick = 2 * kMillisecond;
constexpr int kTurnLength = 256;  // Events, timers or connects before the others get their turn.
constexpr std::size_t kFirstHandshakes = 512;      // In flight at once, while the run builds up.
constexpr Nanos kRedialPause = 20 * kMillisecond;  // After an attempt to connect has failed.

// Session i gets a share of the class's requests in proportion to 1 / (i + 1)^skew.
std::deque<Session> make_sessions(const Setting& setting, Share share) {
  const TrafficClass& traffic = setting.traffic;
  const auto weight = [&](std::uint32_t rank) { return std::pow(rank + 1.0, -traffic.skew); };
  double total = 0;
  for (std::uint32_t rank = 0; rank < traffic.count; ++rank) total += weight(rank);
  std::deque<Session> sessions;
  for (std::uint32_t rank = share.part; rank < traffic.count; rank += share.parts) {
    const std::uint64_t stream = (setting.class_index + std::uint64_t{1}) << 32 | rank;
    sessions.emplace_back(setting, setting.scenario.host_of(setting.class_index, rank),
                          traffic.rate * traffic.count * weight(rank) / total,
                          Random(setting.scenario.seed, stream));
  }
  return sessions;
}

class Crowd {
 public:
  Crowd(const Setting& setting, Share share)
      : setting_(setting),
        board_(setting.board),
        farewell_(from_seconds(static_cast<double>(setting.scenario.sessions()) /
                               setting.scenario.last_requests_per_s)),
        sessions_(make_sessions(setting, share)),
        opening_gap_(from_seconds(setting.scenario.opening_s) /
                     std::max<Nanos>(std::ssize(sessions_), 1)),
        wakes_(sessions_.size(), kNever),
        epoll_(check(epoll_create1(EPOLL_CLOEXEC), "make an epoll set")) {
    for (std::uint32_t host = 0; host < setting.scenario.hosts; ++host) {
      stopwatches_.emplace_back(setting, host);
    }
    for (std::size_t index = 0; index < sessions_.size(); ++index) {
      timed_as_.push_back(stopwatches_[sessions_[index].host()].add(sessions_[index]));
      to_connect_.push_back(index);
    }
  }

  void run() {
    while (!board_.abandon) {
      follow_board();
      connect_some();
      handle_events();
      fire_timers();
      if (const Nanos time = now(); time >= next_tick_) {
        for (Stopwatch& stopwatch : stopwatches_) stopwatch.tick(time);
        next_tick_ = time + kTick;
      }
    }
    for (Stopwatch& stopwatch : stopwatches_) stopwatch.close(now());
    for (Session& session : sessions_) session.abandon();
  }

 private:
  using Timer = std::pair<Nanos, std::size_t>;

  void follow_board() {
    if (!started_ && board_.start != 0) {
      started_ = true;
      for (std::size_t index = 0; index < sessions_.size(); ++index) {
        sessions_[index].start(board_.start);
        wake_at(index, board_.start);
      }
    }
    if (!stopped_ && board_.stop != 0) {
      stopped_ = true;
      for (Stopwatch& stopwatch : stopwatches_) stopwatch.end_traffic(now());
      for (std::size_t index = 0; index < sessions_.size(); ++index) {
        const Nanos due =
            board_.stop + farewell_ / std::ssize(sessions_) * static_cast<Nanos>(index);
        sessions_[index].finish(due);
        update_stopwatch(index);
        wake_at(index, due);
      }
    }
  }

  [[nodiscard]] bool is_time_to_open() const {
    const double at_s = setting_.traffic.opens_at_s;
    return at_s == 0 || stopped_ || (started_ && now() >= board_.start + from_seconds(at_s));
  }

  [[nodiscard]] bool can_connect() const {
    return board_.may_connect && is_time_to_open() && !to_connect_.empty() &&
           now() >= next_connect_ && (started_ || connecting_ < kFirstHandshakes);
  }

  void connect_some() {
    const bool allowed = board_.may_connect;
    if (allowed && !was_allowed_) {  // Those with work waiting go first.
      std::ranges::sort(to_connect_, {}, [&](auto i) { return sessions_[i].oldest_due(); });
    }
    was_allowed_ = allowed;
    for (int i = 0; i < kTurnLength && can_connect(); ++i) {
      const std::size_t index = to_connect_.front();
      to_connect_.pop_front();
      sessions_[index].connect();
      ++connecting_;
      if (!started_) next_connect_ = (next_connect_ == 0 ? now() : next_connect_) + opening_gap_;
      epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET, .data{.u64 = index}};
      check(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, sessions_[index].fd(), &event),
            "watch a socket");
      wake_at(index, sessions_[index].leaves_at());
    }
  }

  void handle_events() {
    const Nanos until = timers_.empty() ? next_tick_ : std::min(next_tick_, timers_.top().first);
    const timespec timeout = to_timespec(can_connect() ? 0 : until - now());
    std::array<epoll_event, kTurnLength> events;
    const int ready = epoll_pwait2(epoll_.get(), events.data(), kTurnLength, &timeout, nullptr);
    for (int i = 0; i < ready; ++i) {
      sessions_[events.at(i).data.u64].notice(events.at(i).events);
      advance(events.at(i).data.u64);
    }
  }

  void fire_timers() {
    const Nanos time = now();
    const bool steady = board_.is_steady(time);
    for (int i = 0; i < kTurnLength && !timers_.empty() && timers_.top().first <= time; ++i) {
      const auto [due, index] = timers_.top();
      timers_.pop();
      if (wakes_[index] != due) continue;  // Superseded by an earlier one.
      wakes_[index] = kNever;
      if (steady) setting_.tally().lag.add(time - due);
      advance(index);
    }
  }

  void advance(std::size_t index) {
    Session& session = sessions_[index];
    const Session::State before = session.state();
    wake_at(index, session.advance(now()));
    update_stopwatch(index);
    if (session.state() == before) return;
    if (before == Session::State::connecting) {
      --connecting_;
      if (session.state() == Session::State::unconnected && session.last_ending() != Ending::left) {
        next_connect_ = now() + kRedialPause;
      }
    }
    if (session.state() == Session::State::unconnected) to_connect_.push_back(index);
  }

  void update_stopwatch(std::size_t index) {
    stopwatches_[sessions_[index].host()].update(timed_as_[index]);
  }

  void wake_at(std::size_t index, Nanos time) {
    if (time >= wakes_[index]) return;
    wakes_[index] = time;
    timers_.emplace(time, index);
  }

  const Setting& setting_;
  const Board& board_;
  Nanos farewell_;  // The last requests are spread over this long.
  std::deque<Session> sessions_;
  Nanos opening_gap_;  // Sessions that open together send their keep-alives together.
  std::deque<Stopwatch> stopwatches_;  // By host.
  std::vector<std::size_t> timed_as_;  // Each session's index in its stopwatch.
  std::vector<Nanos> wakes_;
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;
  std::deque<std::size_t> to_connect_;
  holdfast::UniqueFd epoll_;
  std::size_t connecting_ = 0;
  Nanos next_tick_ = 0;
  Nanos next_connect_ = 0;
  bool was_allowed_ = false;
  bool started_ = false;
  bool stopped_ = false;
};

}  // namespace

void run_crowd(const Setting& setting, Share share) { Crowd(setting, share).run(); }

}  // namespace drill
