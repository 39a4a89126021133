#include "engine/memory_budget.hpp"

#include <functional>
#include <tuple>
#include <vector>

namespace holdfast::engine {

// NOLINTNEXTLINE(misc-no-recursion): only once.
void MemoryBudget::count(Sessions& sessions, std::uint64_t batched) {
  const std::uint64_t share = options_.max_memory;
  // Sessions that are over go first, and then the largest.
  std::vector<std::tuple<bool, std::uint64_t, std::uint64_t>> sizes;
  std::uint64_t stored = held_ = sessions.asleep().state_bytes();
  for (const auto& [id, slot] : sessions.awake()) {
    const std::optional<std::uint64_t> size = slot->memory();
    if (!size) continue;
    if (*size > 0) sizes.emplace_back(slot->close_has_failed(), *size, id);
    held_ += *size;
    if (slot->close_has_failed()) continue;
    stored += *size - slot->line().output_in_budget() + slot->stored().streams.output.size();
  }
  const bool was_loaded_within_share = count_at_ == 0 && stored <= share;
  allowed_ = was_loaded_within_share ? share : std::clamp(2 * stored, share, allowed_);
  if (held_ > allowed_ && sessions.asleep().size() > 0) {
    std::ignore = sessions.all();  // The largest may be among those that sleep.
    return count(sessions, batched);
  }
  if (held_ > allowed_) std::ranges::sort(sizes, std::greater{});
  for (const auto& [is_over, size, id] : sizes) {
    if (held_ <= allowed_) break;
    Slot& slot = *sessions.find(id);
    held_ -= size;
    if (is_over) {
      slot.drop_leftovers();
      sessions.changed(slot);
      continue;
    }
    if (!slot.is(Slot::Phase::ended)) {
      options_.log("resetting {}, which holds {} bytes: all sessions together may hold {}",
                   slot.peer().to_string(), size, allowed_);
    }
    slot.end_for_memory();
    sessions.touched(slot);
  }
  count_at_ = batched + std::max(allowed_ - held_, share / 16);
}

}  // namespace holdfast::engine
