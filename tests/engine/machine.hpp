// The clock, the chance and the disk of a schedule. The store's calls reach them through the
// linker.
#pragma once

#include <fmt/format.h>

#include <chrono>
#include <cstdint>
#include <random>
#include <stdexcept>
#include <utility>

#include "ports/time.hpp"

namespace holdfast::simulated {

using namespace std::chrono_literals;
using ports::Duration;
using ports::kNever;
using ports::Time;

class Violation : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

template <typename... Args>
void require(bool holds, fmt::format_string<Args...> otherwise, Args&&... args) {
  if (!holds) throw Violation(fmt::format(otherwise, std::forward<Args>(args)...));
}

class Dice {
 public:
  explicit Dice(std::uint64_t seed) : bits_(seed) {}

  std::uint64_t below(std::uint64_t limit) { return bits_() % limit; }
  bool one_in(std::uint64_t count) { return below(count) == 0; }
  Duration up_to(Duration longest) { return Duration(below(longest.count() + 1)); }

 private:
  std::mt19937_64 bits_;
};

namespace machine {

void reset(std::uint64_t seed);
Time now();
// The store's threads run only until this returns, so they take their turns in a fixed order.
void let_threads_finish();
void advance_to(Time time);

// After so many more changes to each copy of the store, one is torn and the rest fail. A kill
// leaves the start of a write, and a power failure any of its sectors.
void doom_disk(int first_copy, int mirror, bool power_fails);
// The same, but the changes to all copies are counted together.
void kill_after(int changes);
// That has come about, so nothing that the process still does may count.
bool was_killed();
// Every write fails with ENOSPC.
void fill_disks();
void revive_disk();
void fail_reads_until(Time time);

}  // namespace machine

inline bool traces = false;

template <typename... Args>
void trace(fmt::format_string<Args...> format, Args&&... args) {
  if (!traces) return;
  const std::chrono::duration<double> time = machine::now().time_since_epoch() % 24h;
  fmt::print("{:.4f} {}\n", time.count(), fmt::format(format, std::forward<Args>(args)...));
}

}  // namespace holdfast::simulated
