#include "daemon/sessions/history.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <optional>

namespace holdfast::daemon {
namespace {

// The closing dot shows that the line is whole.
std::string format_line(const Reset& reset) {
  return fmt::format("{} {} {} {} {:016x} {} .\n", reset.wall_time,
                     reset.service.empty() ? "-" : reset.service, reset.peer.to_string(),
                     reset.local.to_string(), reset.id, reset.reason);
}

std::optional<Reset> parse_line(const std::string& line) {
  const std::vector<std::string> words = absl::StrSplit(line, ' ');
  Reset reset;
  if (words.size() != 7 || words[6] != "." || !absl::SimpleAtoi(words[0], &reset.wall_time) ||
      !absl::SimpleHexAtoi(words[4], &reset.id)) {
    return std::nullopt;
  }
  try {
    reset.peer = Address::parse(words[2]);
    reset.local = Address::parse(words[3]);
  } catch (const std::invalid_argument&) {
    return std::nullopt;
  }
  reset.service = words[1];
  reset.reason = words[5];
  return reset;
}

}  // namespace

std::string describe(const ResetCounts& counts) {
  std::vector<std::string> parts;
  for (const auto& [reason, count] : counts) parts.push_back(fmt::format("{} {}", count, reason));
  return fmt::to_string(fmt::join(parts, ", "));
}

u64 total(const ResetCounts& counts) {
  u64 sum = 0;
  for (const auto& [reason, count] : counts) sum += count;
  return sum;
}

ResetCounts operator-(ResetCounts later, const ResetCounts& earlier) {
  for (const auto& [reason, count] : earlier) later[reason] -= count;
  std::erase_if(later, [](const auto& each) { return each.second == 0; });
  return later;
}

History::History(const std::filesystem::path& state_dir, std::size_t file_bytes)
    : lines_(state_dir / "resets", file_bytes) {}

bool History::knows(u64 id) {
  if (!std::exchange(loaded_, true)) {  // Put off until now, so that a usual start reads nothing.
    read([&](const Reset& reset) { recent_[1].insert(reset.id); });
  }
  if (auto old = recent_[0].extract(id)) recent_[1].insert(std::move(old));
  return recent_[1].contains(id);
}

void History::forget_unasked(Millis time) {
  const std::lock_guard lock(mutex_);
  if (time - generation_began_at_ < kGenerationMs) return;
  recent_[0] = std::exchange(recent_[1], {});
  generation_began_at_ = time;
}

bool History::has(u64 id) {
  const std::lock_guard lock(mutex_);
  return knows(id);
}

void History::record(const std::vector<Reset>& resets) {
  const std::lock_guard lock(mutex_);
  std::string lines;
  for (const Reset& reset : resets) {
    if (reset.id != 0 && knows(reset.id)) continue;  // Ordinary connections have no id.
    recent_[1].insert(reset.id);
    ++counts_[reset.service][reset.reason];
    lines += format_line(reset);
  }
  lines_.add(std::move(lines));
}

void History::read(const std::function<void(const Reset&)>& visit) {
  lines_.read([&](const std::string& line) {
    if (const auto reset = parse_line(line)) visit(*reset);
  });
}

ResetCounts History::counts(const std::string& service) const {
  const std::lock_guard lock(mutex_);
  const auto found = counts_.find(service);
  return found == counts_.end() ? ResetCounts() : found->second;
}

}  // namespace holdfast::daemon
