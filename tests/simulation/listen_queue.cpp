// The listen queue's rule through seeded outages: terminals that give up and dial again, handshakes
// that take time, stored sessions that end, a health check, and a daemon that may stop counting.
#include "protocol/listen_queue.hpp"

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <functional>
#include <iostream>
#include <map>
#include <random>
#include <set>
#include <stdexcept>
#include <string>

namespace holdfast::protocol {
namespace {

constexpr int kOutages = 200;
constexpr int kOutageMs = 20'000;
constexpr int kBalancer = -1;  // Its address.

void require(bool holds, const char* otherwise) {
  if (!holds) throw std::runtime_error(otherwise);
}

class Outage {
 public:
  explicit Outage(int seed) : dice_(seed) {}

  void run() {
    sweep();
    const int addresses = draw_size(1, 3000);
    for (int left = draw_size(10, 3000); left > 0; --left) {
      after(draw(0, patience_ms_), [this, address = left % addresses] { dial(address); });
    }
    after(draw(0, 1000), [this] { dial(kBalancer); });
    for (i64 left = draw(0, 1) * std::min<i64>(stored_ / 2, 3000); left > 0; --left) {
      after(draw(0, kOutageMs), [this] { --stored_; });  // Its entry gives way to a new one.
    }
    while (now_ < kOutageMs) {
      auto next = events_.extract(events_.begin());
      now_ = next.key();
      next.mapped()();
    }
  }

 private:
  int draw(int least, int most) { return std::uniform_int_distribution(least, most)(dice_); }
  int draw_size(double least, double most) {
    std::uniform_real_distribution exponent(std::log(least), std::log(most));
    return static_cast<int>(std::exp(exponent(dice_)));
  }
  void after(int delay_ms, std::function<void()> event) {
    events_.emplace(now_ + delay_ms, std::move(event));
  }
  [[nodiscard]] i64 free_entries() const { return capacity_ - stored_ - queued_; }

  void sweep() {
    limits_ = limits_for(stored_, queued_, free_entries());
    stored_at_sweep_ = stored_;
    has_kept_since_sweep_ = false;
    if (now_ < daemon_leaves_at_) after(draw(500, 3000), [this] { sweep(); });
  }

  void dial(int address) {
    const bool has_asked = askers_.contains(address);
    const bool is_kept = keeps_syn(limits_.queue_full_at, limits_.table_full_at, stored_ + queued_,
                                   [&] { return has_asked; });
    is_kept ? judge_kept(has_asked) : judge_answered(has_asked);
    if (!is_kept) after(draw(0, longest_trip_ms_), [this, address] { establish(address); });
    after(address == kBalancer ? 1000 : patience_ms_, [this, address] { dial(address); });
  }

  void establish(int address) {
    if (free_entries() > 0) ++queued_;
    if (address != kBalancer) askers_.insert(address);
  }

  void judge_kept(bool has_asked) {
    has_kept_since_sweep_ = true;
    const bool is_table_short = 8 * queued_ >= 7 * first_room_;
    require(is_table_short || queued_ >= 4096, "early: a SYN was kept while the queue had room");
    require(is_table_short || has_asked, "health: an address with no input was left unanswered");
  }

  void judge_answered(bool has_asked) const {
    require(free_entries() > first_room_ / 8, "table: a SYN was answered with too little room");
    if (!has_asked) return;
    require(queued_ < 4096 + stored_at_sweep_ - stored_, "queue: it grew beyond its length");
    require(!has_kept_since_sweep_, "reopened: the end of a stored session made room in it");
  }

  std::mt19937 dice_;
  const int patience_ms_ = draw(1000, 5000);
  const int longest_trip_ms_ = draw_size(1, 700);
  const int daemon_leaves_at_ = draw(0, 2 * kOutageMs);
  i64 stored_ = draw_size(2, 60'000);
  const i64 first_room_ = draw_size(16, 300'000);
  const i64 capacity_ = stored_ + first_room_;

  int now_ = 0;
  std::multimap<int, std::function<void()>> events_;
  QueueLimits limits_{};
  i64 queued_ = 0;
  i64 stored_at_sweep_ = 0;
  bool has_kept_since_sweep_ = false;
  std::set<int> askers_;  // The addresses that have input waiting.
};

}  // namespace
}  // namespace holdfast::protocol

int main() {
  for (int seed = 1; seed <= holdfast::protocol::kOutages; ++seed) {
    try {
      holdfast::protocol::Outage(seed).run();
    } catch (const std::exception& failure) {
      std::cout << "seed " << seed << ": " << failure.what() << '\n';
      return 1;
    }
  }
}
