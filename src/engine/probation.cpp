#include "engine/probation.hpp"

#include <fmt/format.h>

#include <algorithm>

namespace holdfast::engine {
namespace {

using namespace std::chrono_literals;

// Long enough for the other waiting sessions to have had the same callback.
constexpr auto kWait = 2s;
constexpr std::size_t kFew = 3;
// With no other session to show whose fault it is, a few wait as long as a session is held by
// default. More look like a bad release, and wait until an operator has had time.
constexpr Duration kPatienceForFew = 1min;
constexpr Duration kPatienceForMany = 1h;

}  // namespace

bool Probation::excuses(Kind kind, bool upstream, std::uint64_t session, bool witness, Time now) {
  Tally& count = tally(kind, upstream);
  if (kind == Kind::opened) return false;
  if (count.passes >= loaded_.at(upstream ? 1 : 0)) return false;
  if (count.set_aside.empty()) count.since = now;
  count.set_aside.push_back(session);
  ++set_aside_;
  count.witnesses += witness ? 1 : 0;
  due_ = std::min(due_, now + kWait);
  return true;
}

std::vector<std::uint64_t> Probation::conclude(Time now) {
  std::vector<std::uint64_t> guilty;
  due_ = kNever;
  // An upstream has no like to be compared with, and every terminal may be waiting for it. So it
  // waits only while the callback serves no terminal either.
  const auto fails_all = [](const Tally& terminals) {
    return terminals.passes == 0 && !terminals.set_aside.empty();
  };
  for (std::size_t index = 0; index < tallies_.size(); ++index) {
    Tally& count = tallies_.at(index);
    const bool upstream = index % 2 == 1;
    if (count.witnesses > std::max(kFew, count.passes)) {
      throw UnfitRelease(fmt::format(
          "a callback threw for {} stored sessions and succeeded for {}, so this release seems "
          "unfit; the sessions are held for a rollback",
          count.witnesses, count.passes));
    }
    const std::size_t throws = count.set_aside.size();
    const bool may_be_unfit = upstream ? fails_all(tallies_.at(index - 1)) : throws > count.passes;
    if (throws > 0 && may_be_unfit &&
        now < count.since + (throws > kFew ? kPatienceForMany : kPatienceForFew)) {
      due_ = now + kWait;
      continue;
    }
    guilty.insert(guilty.end(), count.set_aside.begin(), count.set_aside.end());
    count = {.passes = count.passes};
  }
  set_aside_ -= guilty.size();
  return guilty;
}

}  // namespace holdfast::engine
