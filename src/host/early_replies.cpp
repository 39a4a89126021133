#include "host/early_replies.hpp"

#include <algorithm>
#include <iterator>
#include <utility>

#include "host/line.hpp"

namespace holdfast::host {
namespace {

using namespace std::chrono_literals;
using Stage = Line::EarlyStage;

// A step's replies leave together, a few milliseconds after it began.
constexpr std::size_t kStep = 256;
// A crowd's backlog takes longer steps, which leave less of the time to background splices. They
// start short, since the rest of some first requests is still to come and would wait for them.
constexpr std::size_t kFirstBacklogStep = 32;
constexpr std::size_t kLongestBacklogStep = 1024;
// A bell raises no event.
constexpr Clock::duration kBetweenLooks = 1ms;
// A reply that is unacknowledged after this long may be lost, and only a socket can repeat it. A
// new socket repeats its own after 200 ms, whatever the path.
constexpr Clock::duration kTimeForAck = 300ms;

std::vector<client::StreamCore*> cores_of(std::span<Line* const> lines) {
  std::vector<client::StreamCore*> cores(lines.size());
  std::ranges::transform(lines, cores.begin(), [](Line* line) { return &line->core(); });
  return cores;
}

}  // namespace

void EarlyReplies::begin() {
  is_on_ = calls_.begin();
  backlog_step_ = kFirstBacklogStep;
}

void EarlyReplies::end() {
  is_on_ = false;
  to_take_ = unanswered_ = to_peek_ = put_off_ = {};
  reviews_ = {};
}

Time EarlyReplies::due() const {
  if (!is_on_) return kNever;
  const bool has_work = !to_take_.empty() || !unanswered_.empty() || !to_peek_.empty();
  return has_work ? kAtOnce : exchange_.now + kBetweenLooks;
}

// Null unless it is held, and may go on without a socket.
Line* EarlyReplies::served(std::uint64_t id) const {
  Line* const line = exchange_.find(id);
  const bool is_held = line != nullptr && line->phase() == Line::Phase::held;
  return is_held && line->early_stage != Stage::over ? line : nullptr;
}

void EarlyReplies::attend(std::uint64_t id) {
  Line* const line = served(id);
  if (line == nullptr) return;
  if (!line->may_be_early()) return need_socket(id);
  if (std::exchange(line->early_stage, Stage::listed) == Stage::listed) return;
  if (!line->is_early()) return to_take_.push_back(id);
  if (line->is_put_off()) return put_off_.push_back(id);
  (line->core().early()->is_answered ? to_peek_ : unanswered_).push_back(id);
}

void EarlyReplies::need_socket(std::uint64_t id, bool again) {
  exchange_.sleepers.wake({&id, 1});
  Line* const line = exchange_.find(id);
  if (line == nullptr || line->phase() >= Line::Phase::open) return;
  line->end_early();
  if (std::exchange(line->early_stage, Stage::over) != Stage::over || again) needy_.push_back(id);
}

std::vector<std::uint64_t> EarlyReplies::take_needy(std::size_t most) {
  const auto end = needy_.begin() + static_cast<std::ptrdiff_t>(std::min(most, needy_.size()));
  std::vector<std::uint64_t> ids(needy_.begin(), end);
  needy_.erase(needy_.begin(), end);
  return ids;
}

std::vector<Line*> EarlyReplies::next_of(std::deque<std::uint64_t>& queue, std::size_t most) {
  std::vector<Line*> lines;
  lines.reserve(std::min(queue.size(), most));
  for (; !queue.empty() && lines.size() < most; queue.pop_front()) {
    Line* const line = served(queue.front());
    if (line == nullptr) continue;
    line->early_stage = Stage::quiet;
    lines.push_back(line);
  }
  return lines;
}

void EarlyReplies::step() {
  const std::vector<std::uint64_t> speakers = calls_.speakers();
  exchange_.sleepers.wake(speakers);
  for (const std::uint64_t id : speakers) attend(id);
  if (!exchange_.agenda.first_replies_only) {
    std::ranges::copy(put_off_, std::back_inserter(to_peek_));
    put_off_.clear();
  }
  take(next_of(to_take_, kStep));
  peek(next_of(unanswered_, kLongestBacklogStep));
  peek(next_of(to_peek_, backlog_step_));
  if (!to_peek_.empty()) backlog_step_ = std::min(2 * backlog_step_, kLongestBacklogStep);
  review();
}

void EarlyReplies::take(std::span<Line* const> lines) {
  if (lines.empty()) return;
  for (Line* const line : lines) line->watch_for_splice();
  exchange_.debts.send(exchange_.owner);
  calls_.take(cores_of(lines));
  std::vector<Line*> unprompted;  // No commit is coming that would send what they have.
  for (Line* const line : lines) {
    if (!line->is_early()) continue;
    line->began_early();
    if (!line->readable() || line->writable() > 0) unprompted.push_back(line);
  }
  note_peeks(lines);
  reply(unprompted);
}

void EarlyReplies::peek(std::span<Line* const> lines) {
  calls_.peek(cores_of(lines));
  note_peeks(lines);
}

void EarlyReplies::note_peeks(std::span<Line* const> lines) {
  for (Line* const line : lines) {
    line->peeked();
    if (!line->is_early()) need_socket(line->id());
  }
}

void EarlyReplies::release(std::span<Line* const> lines) {
  if (!is_on_) return;
  std::vector<Line*> early;
  for (Line* const line : lines) {
    if (line->is_early() && line->may_be_early()) {
      early.push_back(line);
    } else if (line->is_early() || line->has_new_output()) {
      attend(line->id());
    }
  }
  reply(early);
}

void EarlyReplies::reply(std::span<Line* const> lines) {
  calls_.reply(cores_of(lines));
  for (Line* const line : lines) line->is_early() ? plan_review(*line) : need_socket(line->id());
}

void EarlyReplies::plan_review(Line& line) {
  const client::StreamCore& core = line.core();
  if (core.written_end() > core.early()->acknowledged) {
    reviews_.push_back({exchange_.now + kTimeForAck, line.id(), core.written_end()});
  }
}

void EarlyReplies::review() {
  const auto is_awaited = [](Line* line, std::uint64_t end) {
    return line != nullptr && line->is_early() && line->core().early()->acknowledged < end;
  };
  std::vector<Review> due;
  std::vector<Line*> lines;
  for (; !reviews_.empty() && reviews_.front().at <= exchange_.now && due.size() < kStep;
       reviews_.pop_front()) {
    Line* const line = served(reviews_.front().id);
    if (!is_awaited(line, reviews_.front().output_end)) continue;
    due.push_back(reviews_.front());
    lines.push_back(line);
  }
  std::ranges::sort(lines);
  lines.erase(std::ranges::unique(lines).begin(), lines.end());
  peek(lines);
  for (const Review& each : due) {
    if (is_awaited(served(each.id), each.output_end)) need_socket(each.id);
  }
}

}  // namespace holdfast::host
