#include "server/steps/arrivals.hpp"

#include "server/moment.hpp"

namespace holdfast::server {
namespace {

constexpr std::chrono::milliseconds kPrecision{20};

}  // namespace

void Arrivals::restore(Clock::time_point otherwise) {
  if (link_.input().empty()) return;
  const auto& extras = link_.saved().extras;
  const auto found = extras.find(store::kArrivalSection);
  marks_.push_back({link_.core().now().consumed + link_.input().size(),
                    found != extras.end() ? store::load<Moment>(found->second).time() : otherwise});
}

void Arrivals::note(Clock::time_point time) {
  const std::uint64_t end = link_.core().now().consumed + link_.input().size();
  if (!marks_.empty() && time < marks_.back().time + kPrecision) {
    marks_.back().end = end;
    return;
  }
  marks_.push_back({end, time});
  if (marks_.size() == 1) save();
}

std::optional<Clock::time_point> Arrivals::take(std::size_t size) {
  const std::uint64_t end = link_.core().now().consumed + size;
  const std::size_t before = marks_.size();
  while (!marks_.empty() && marks_.front().end < end) marks_.pop_front();
  std::optional<Clock::time_point> time;
  if (!marks_.empty()) {
    time = marks_.front().time;
    if (marks_.front().end == end) marks_.pop_front();
  }
  if (marks_.size() != before) save();
  return time;
}

void Arrivals::save() {
  if (marks_.empty()) return link_.set_section(store::kArrivalSection, {});
  const Moment oldest = Moment::of(marks_.front().time);
  link_.set_section(store::kArrivalSection, store::bytes_of(oldest));
}

}  // namespace holdfast::server
