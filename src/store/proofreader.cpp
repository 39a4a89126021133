#include "store/proofreader.hpp"

#include <algorithm>
#include <functional>
#include <system_error>

#include "base/file.hpp"
#include "store/disk_reader.hpp"

namespace holdfast::store {
namespace {

// A batch waits for one step at most.
constexpr std::uint64_t kStep = std::uint64_t{512} << 10;
constexpr std::chrono::milliseconds kPause{10};
// Each report has the loop look through all sessions.
constexpr unsigned kStepsPerReport = 100;

bool reads_back(int file, const Place& place) try {
  std::string bytes;
  try_to_read(file, {place.offset, place.offset + place.length}, bytes);
  return is_piece(place, bytes);
} catch (const std::system_error&) {
  return false;
}

}  // namespace

bool Proofreader::wants_places() const {
  const std::scoped_lock guard(mutex_);
  return wants_places_;
}

void Proofreader::give(std::vector<Place> places) {
  const std::scoped_lock guard(mutex_);
  wants_places_ = false;
  given_ = std::move(places);
}

std::vector<Place> Proofreader::take_failures() {
  const std::scoped_lock guard(mutex_);
  return std::exchange(reported_, {});
}

bool Proofreader::step() {
  if (Clock::now() < due_) return false;
  if (unread_.empty()) {
    std::unique_lock lock(mutex_);
    due_ = Clock::now() + kPause;
    if (!given_) return !std::exchange(wants_places_, true);
    unread_ = *std::exchange(given_, std::nullopt);
    lock.unlock();
    std::ranges::sort(unread_, std::greater(), &Place::offset);
    drop_cached_pages(pieces_);  // They would hide what the disk has lost.
  }
  check_some();
  due_ = Clock::now() + (unread_.empty() ? gap_ : kPause);
  const bool reports = ++steps_ % kStepsPerReport == 0 || unread_.empty();
  if (!reports || failed_.empty()) return false;
  const std::scoped_lock guard(mutex_);
  reported_.insert(reported_.end(), failed_.begin(), failed_.end());
  failed_.clear();
  return true;
}

void Proofreader::check_some() {
  for (std::uint64_t cost = 0; cost < kStep && !unread_.empty(); unread_.pop_back()) {
    if (!reads_back(pieces_, unread_.back())) failed_.push_back(unread_.back());
    cost += std::max<std::uint64_t>(unread_.back().length, kBlock);
  }
}

}  // namespace holdfast::store
