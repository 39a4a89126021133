// What the simulations of the two back ends share: a clock, chance, and the way to fail.
#pragma once

#include <functional>
#include <map>
#include <random>
#include <stdexcept>
#include <string>
#include <utility>

#include "backend/wires.hpp"

namespace holdfast::front {

class Schedule {
 public:
  explicit Schedule(std::uint64_t seed) : random_(seed) {}

  [[nodiscard]] Time now() const { return now_; }
  unsigned below(unsigned end) { return random_() % end; }
  bool one_in(unsigned count) { return below(count) == 0; }
  Duration up_to(Duration most) { return Duration(1 + random_() % most.count()); }
  void at(Time time, std::function<void()> event) { events_.emplace(time, std::move(event)); }
  void after(Duration delay, std::function<void()> event) { at(now_ + delay, std::move(event)); }

  // As in the front's loop, `turn` runs only after an event or at the time that it has returned.
  void run_for(Duration length, const std::function<Time()>& turn) {
    const Time end = now_ + length;
    for (unsigned spins = 0; now_ < end;) {
      const Time due = std::max(turn(), now_);
      const bool has_event = !events_.empty() && events_.begin()->first <= std::min(due, end);
      const Time next = has_event ? events_.begin()->first : std::min(due, end);
      spins = next == now_ && !has_event ? spins + 1 : 0;
      require(spins < 100, "spinning");
      now_ = next;
      if (has_event) events_.extract(events_.begin()).mapped()();
    }
  }

  static void require(bool holds, const char* otherwise) {
    if (!holds) throw std::runtime_error(otherwise);
  }

 private:
  std::mt19937_64 random_;
  Time now_ = Time() + std::chrono::hours(1);
  std::multimap<Time, std::function<void()>> events_;
};

// Each throws what went wrong.
void simulate_http(std::uint64_t seed);
void simulate_tcp(std::uint64_t seed);

}  // namespace holdfast::front
