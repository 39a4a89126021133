#include "recovery/start.hpp"

#include <algorithm>

namespace holdfast::recovery {

Start judge_start(std::span<const Candidate> stores, bool takes_over) {
  const bool has_rival = std::ranges::any_of(stores, &Candidate::served_elsewhere);
  const auto is_wanted = [&](const Candidate& each) {
    return takes_over || !each.served_elsewhere;
  };
  const bool any_refused = std::ranges::any_of(stores, [&](const Candidate& each) {
    return is_wanted(each) && each.verdict != Verdict::admitted;
  });
  const bool any_to_serve = std::ranges::any_of(
      stores, [&](const Candidate& each) { return is_wanted(each) && each.present; });
  if (has_rival && (!any_to_serve || (takes_over && any_refused))) return Start::served_elsewhere;
  return any_refused ? Start::loses_data : Start::admitted;
}

}  // namespace holdfast::recovery
