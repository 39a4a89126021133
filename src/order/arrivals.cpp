#include "order/arrivals.hpp"

#include <algorithm>

namespace holdfast::order {

bool Arrivals::can_date(std::uint64_t offset, Time now) {
  const bool is_known = offset < unread_.end;
  if (!is_known) unread_.since = unread_.rest_since;
  latest_ = unread_.since;
  return is_known || now - latest_ <= kPrecision;
}

void Arrivals::note_answer(Time since, std::uint64_t end, Time now) {
  latest_ = std::min(std::max(since, unread_.since), now);
  unread_ = {latest_, end, now};
}

void Arrivals::keep(std::uint64_t end, Time time) {
  latest_ = time;
  if (!kept_.empty() && time < kept_.back().time + kPrecision) {
    kept_.back().end = end;
  } else {
    kept_.push_back({end, time});
  }
}

void Arrivals::forget_through(std::uint64_t end) {
  kept_.erase(kept_.begin(), std::ranges::upper_bound(kept_, end, {}, &Mark::end));
}

Time Arrivals::time_of(std::uint64_t end) const {
  const auto mark = std::ranges::lower_bound(kept_, end, {}, &Mark::end);
  return mark == kept_.end() ? latest_ : mark->time;
}

}  // namespace holdfast::order
