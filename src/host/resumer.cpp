#include "host/resumer.hpp"

#include <algorithm>
#include <functional>
#include <iterator>
#include <ranges>
#include <unordered_set>

#include "base/phases.hpp"
#include "holdfast/store_marks.hpp"
#include "host/capacity.hpp"
#include "host/line.hpp"

namespace holdfast::host {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kStep = 256;
// After a hand-over, these take about a millisecond each.
constexpr std::size_t kAskedInAStep = 768;
constexpr std::size_t kSilentInAStep = 16;
// Beside early replies, which each such step holds up for about 2 ms.
constexpr std::size_t kBackgroundStep = 32;
// A pause after the last waiting session's splice. It is time for one more exchange, which a peer
// needs if a shut window or Nagle's algorithm kept back part of its request.
constexpr Clock::duration kPause = 30ms;
// The pause goes on while another worker is behind, for at most so many times what this one took.
constexpr int kPatienceForSiblings = 4;
constexpr Clock::duration kLongestHandOver = 2s;
constexpr Clock::duration kLongestPriority = 1s;
// A splice can fail from a moment's delay, and the next round comes only after every idle session.
constexpr int kTriesInPlace = 3;
constexpr Clock::duration kFirstRetry = 10ms;
constexpr Clock::duration kSlowestRetry = 250ms;
constexpr Clock::duration kSlowestLateRetry = 2s;

// Its application may be waiting for room, which only the peer's ACKs can show to be there.
bool is_streaming(const store::SavedSession& saved) {
  return saved.output.size() >= Line::kLeastAllowance;
}

// Likeliest to have a peer waiting: work in hand, then recent activity.
auto urgency(const store::SavedSession& saved) {
  return std::tuple(!saved.input.empty() || is_streaming(saved), saved.active_sequence, saved.id);
}

}  // namespace

Resumer::Resumer(Exchange& exchange, Judge& judge, Start start)
    : exchange_(exchange),
      judge_(judge),
      start_(std::move(start)),
      silent_in_a_step_(kSilentInAStep),
      needy_in_a_step_(kBackgroundStep) {}

void Resumer::begin() {
  // One step gives so few their sockets in less time than the store takes to open.
  if (exchange_.lines.size() + exchange_.sleepers.size() > kStep) early_.begin();
  const std::vector<const store::SavedSession*> asleep = exchange_.sleepers.sort_out(exchange_);
  std::vector<std::tuple<bool, std::uint64_t, std::uint64_t>> order;
  order.reserve(exchange_.lines.size() + asleep.size());
  for (const auto& [id, line] : exchange_.lines) order.push_back(urgency(line->saved()));
  for (const store::SavedSession* const saved : asleep) order.push_back(urgency(*saved));
  std::ranges::sort(order, std::greater{});
  round_.reserve(order.size());
  for (const auto& [has_work, activity, id] : order) round_.push_back(id);
  Judge::Findings findings = judge(round_);
  // The last holder may have been frozen, or the daemon away, for as long as an outage.
  if (findings.unanswered.size() > std::max(kStep, round_.size() / 4)) start_.handed_over = false;
  if (!early_.is_on()) {
    first_ = std::move(start_.handed_over ? findings.unanswered : findings.waiting);
    return;
  }
  for (const std::uint64_t id : findings.unanswered) early_.attend(id);
  for (const std::uint64_t id : findings.waiting) early_.attend(id);
  for (const auto& [id, line] : exchange_.lines) {
    if (is_streaming(line->saved())) early_.need_socket(id);
  }
  waiting_end_ = findings.waiting.size();
  exchange_.agenda.first_replies_only = !start_.handed_over;
  // The least active have no reply in flight, which a new socket would send again.
  std::ranges::reverse(round_);
}

Judge::Findings Resumer::judge(std::span<const std::uint64_t> ids, bool have_slept) {
  Judge::Findings findings = judge_.judge(ids, have_slept);
  for (const auto& [cause, count] : findings.ended) setbacks_[cause] += count;
  return findings;
}

Time Resumer::due() const {
  const Time needy_due = early_.is_behind() ? needy_at_ : kNever;
  return std::min({step_due(), priority_until_, early_.due(), needy_due});
}

Time Resumer::step_due() const {
  return (round_.empty() || !is_first_round()) && !exchange_.agenda.detached.empty() ? kAtOnce
                                                                                     : round_at_;
}

void Resumer::step() {
  await_late_replies();
  if (exchange_.now >= priority_until_) end_priority();
  if (early_.is_on()) return step_early();
  if (!is_first_round() && !round_.empty()) resume_detached();
  if (exchange_.now < step_due()) return;
  if (exchange_.now < pause_until_ && start_.siblings.any_behind()) {
    round_at_ = exchange_.now + kPause;
    ask_again_at_ = next_;
    return;
  }
  std::ranges::copy(std::exchange(exchange_.agenda.detached, {}), std::back_inserter(retries_));
  std::size_t count = kStep;
  if (is_first_round() && start_.handed_over) {
    count = std::min(put_speakers_first(), kStep);
  } else if (is_first_round() && next_ >= ask_again_at_) {
    put_waiting_first();
  }
  // The last waiting sessions' replies would wait for any idle ones in their step.
  if (waiting_end_ != kNone) count = std::min(count, waiting_end_ - next_);
  const auto ids = std::span(round_).subspan(next_, std::min(count, round_.size() - next_));
  std::vector<std::uint64_t> again;
  try {
    again = splice(ids);
  } catch (const std::system_error& error) {
    if (error.code() != Errc::no_daemon) throw;
    round_at_ = exchange_.now + kFirstRetry;
    return;
  }
  // A step with an unreachable peer blocks for long whatever its size, so there must be few such.
  silent_in_a_step_ = std::clamp(again.empty() ? silent_in_a_step_ / 2 : 4 * silent_in_a_step_,
                                 kSilentInAStep, kStep);
  std::ranges::copy(again, ids.last(again.size()).begin());
  next_ += ids.size() - again.size();
  if (next_ >= waiting_end_) finish_waiting();
  if (waiting_end_ == kNone && stage_ == Stage::waiting) begin_idle(next_);
  if (next_ == round_.size()) end_round();
}

void Resumer::begin_idle(std::size_t waiting) {
  stage_ = Stage::idle;
  phases::reach(phases::Phase::waiting, waiting);
  start_.siblings.set_behind(false);
}

void Resumer::step_early() {
  const Time now = exchange_.now;
  if (exchange_.agenda.first_replies_only) {
    priority_until_ = std::min(priority_until_, now + kLongestPriority);
  }
  early_.step();
  for (const auto id : std::exchange(exchange_.agenda.detached, {})) early_.need_socket(id, true);
  const bool waits_for_siblings = now < pause_until_ && start_.siblings.any_behind();
  if (stage_ == Stage::idle && (waits_for_siblings || gives_way(now))) {
    round_at_ = now + (waits_for_siblings ? kPause : kFirstRetry);
  } else if (stage_ == Stage::idle) {
    pause_until_ = kAtOnce;
    if (now >= late_.awaited_until()) end_priority();
    if (now >= round_at_) {
      const auto rest = std::span(round_).subspan(next_);
      exchange_.sleepers.wake(rest.first(std::min(needy_in_a_step_, rest.size())));
    }
    // They fill up the step, so that splices which are tried again make no steps of their own.
    while (now >= round_at_ && early_.needy() < needy_in_a_step_ && next_ < round_.size()) {
      early_.need_socket(round_[next_++]);
    }
  }
  if (now >= needy_at_) splice_needy();
  if (early_.is_behind()) return;
  if (stage_ == Stage::waiting) {
    begin_idle(std::exchange(waiting_end_, kNone));
    // After a hand-over no shut window has kept part of a request back, so there is no pause.
    if (!start_.handed_over) finish_waiting();
  }
  if (next_ < round_.size()) return;
  early_.end();
  end_round();
}

// Stores change hands one after another, and each needs the processors until its peers are served.
bool Resumer::gives_way(Time now) const {
  return start_.handed_over && now < start_.at + kLongestHandOver && start_.siblings.any_behind();
}

void Resumer::splice_needy() {
  std::vector<std::uint64_t> ids = early_.take_needy(needy_in_a_step_);
  if (ids.empty()) return;
  try {
    ids = splice(ids);
    // A step with an unreachable peer blocks for long whatever its size.
    needy_in_a_step_ = std::clamp(ids.empty() ? needy_in_a_step_ / 2 : 4 * needy_in_a_step_,
                                  kBackgroundStep, kStep);
  } catch (const std::system_error& error) {
    if (error.code() != Errc::no_daemon) throw;
    round_at_ = needy_at_ = exchange_.now + kFirstRetry;
  }
  for (const std::uint64_t id : ids) early_.need_socket(id, true);
}

// They do not wait for the next round of those that have failed before.
void Resumer::resume_detached() {
  const std::vector<std::uint64_t> detached = std::exchange(exchange_.agenda.detached, {});
  for (auto rest = std::span(detached); !rest.empty();) {
    const auto ids = rest.first(std::min(kStep, rest.size()));
    try {
      splice(ids);
    } catch (const std::system_error& error) {
      if (error.code() != Errc::no_daemon) throw;
      retries_.insert(retries_.end(), rest.begin(), rest.end());
      return;
    }
    rest = rest.subspan(ids.size());
  }
}

// The longer the splices took, the longer the queues that the last exchanges have to pass, and the
// further other workers may be behind.
void Resumer::finish_waiting() {
  const Time now = Clock::now();
  waiting_end_ = kNone;
  late_.all_are_read(now);
  round_at_ = std::max(now + kPause, late_.awaited_until());
  pause_until_ = now + kPatienceForSiblings * (now - start_.at);
  priority_until_ = std::min(priority_until_, now + std::max(kPause, now - start_.at));
}

void Resumer::await_late_replies() {
  const bool has_step = std::exchange(exchange_.agenda.has_late_step, false);
  if (!std::exchange(exchange_.agenda.has_late_reply, false) && !has_step) return;
  has_step ? late_.note_step(Clock::now()) : late_.note_reply(Clock::now());
  priority_until_ = std::max(priority_until_, late_.awaited_until());
  if (stage_ == Stage::idle) round_at_ = std::max(round_at_, late_.awaited_until());
}

void Resumer::end_priority() {
  priority_until_ = kNever;
  exchange_.agenda.first_replies_only = false;
  for (const std::uint64_t id : std::exchange(exchange_.agenda.put_off, {})) {
    if (Line* const line = exchange_.find(id)) line->stop_putting_off();
  }
}

std::vector<std::uint64_t> Resumer::waiting_among(std::span<const std::uint64_t> ids) {
  std::vector<ResumeRequest> requests;
  std::vector<std::uint64_t> asked;
  requests.reserve(ids.size());
  exchange_.sleepers.wake(ids);
  for (const std::uint64_t id : ids) {
    const Line* const line = exchange_.find(id);
    if (line == nullptr) continue;
    requests.push_back(line->request());
    asked.push_back(id);
  }
  std::vector<std::uint64_t> waiting;
  for (const std::size_t index : exchange_.owner.waiting_order(requests)) {
    waiting.push_back(asked[index]);
  }
  return waiting;
}

// Makes these the next of the round. The others keep their order.
void Resumer::move_up(std::span<const std::uint64_t> ids) {
  const auto rest = std::span(round_).subspan(next_);
  const std::unordered_set placed(ids.begin(), ids.end());
  std::ranges::remove_if(rest | std::views::reverse, [&](auto id) { return placed.contains(id); });
  std::ranges::copy(ids, rest.begin());
}

// After a hand-over most peers speak for the first time during the round. So each step asks about
// a part of the rest, in rotation, and takes those who have spoken and a few more. Gives how many.
std::size_t Resumer::put_speakers_first() {
  std::vector<std::uint64_t> speakers = std::exchange(first_, {});
  if (next_ > 0 || speakers.empty()) {
    if (asked_up_to_ < next_ || asked_up_to_ >= round_.size()) asked_up_to_ = next_;
    const std::size_t count = std::min(kAskedInAStep, round_.size() - asked_up_to_);
    speakers = waiting_among(std::span(round_).subspan(asked_up_to_, count));
    asked_up_to_ += count;
  }
  move_up(speakers);
  return speakers.size() + (next_ == 0 && !speakers.empty() ? 0 : silent_in_a_step_);
}

void Resumer::put_waiting_first() {
  const auto rest = std::span(round_).subspan(next_);
  if (rest.size() <= kStep) return;
  const std::vector<std::uint64_t> known = std::exchange(first_, {});
  const std::vector<std::uint64_t> order = waiting_among(known.empty() ? rest : std::span(known));
  const std::size_t waiting = order.size();
  move_up(order);
  if (next_ == 0 && waiting > 0) {
    exchange_.agenda.first_replies_only = true;
    priority_until_ = exchange_.now + kLongestPriority;
    waiting_end_ = waiting;
  }
  // Asking again after every step would make a large round quadratic.
  ask_again_at_ = next_ + std::max(waiting, rest.size() / 2);
}

std::vector<std::uint64_t> Resumer::splice(std::span<const std::uint64_t> ids) {
  exchange_.sleepers.wake(ids);
  judge(ids);
  const std::size_t room = exchange_.capacity.room_for_sockets();
  std::vector<ResumeRequest> requests;
  requests.reserve(ids.size());
  for (const std::uint64_t id : ids) {
    Line* const line = exchange_.find(id);
    if (line == nullptr || line->has_ended()) continue;
    const bool fits = requests.size() < room;
    if (fits && line->phase() == Line::Phase::held) {
      requests.push_back(line->request());
      line->watch_for_splice();
    } else {
      retry(id, fits ? line->error().message() : "the descriptor limit is reached");
    }
  }
  std::vector<std::uint64_t> again;
  if (requests.empty()) return again;
  exchange_.debts.send(exchange_.owner);
  std::vector<Resumed> results;
  const auto resume = [&] { results = exchange_.owner.resume(requests); };
  exchange_.aside(std::cref(resume));
  for (std::size_t i = 0; i < requests.size(); ++i) {
    const std::uint64_t id = requests[i].ticket.id();
    Line* const line = exchange_.find(id);
    if (line == nullptr || line->has_ended()) {  // A step has ended it meanwhile.
      if (results[i].session) results[i].session->abort();
      continue;
    }
    line->resumed(requests[i], std::move(results[i]));
    const std::error_code error = line->error();
    if (!error) {
      ++resumed_;
    } else if (line->has_ended()) {
      ++setbacks_[error.message()];
    } else if (is_first_round() && ++failures_[id] < kTriesInPlace) {
      again.push_back(id);
    } else {
      retry(id, error.message());
    }
  }
  return again;
}

void Resumer::retry(std::uint64_t id, const std::string& cause) {
  if (is_first_round()) ++setbacks_["to retry: " + cause];
  retries_.push_back(id);
}

void Resumer::end_round() {
  if (is_first_round()) phases::reach(phases::Phase::all);
  if (!round_.empty() && (is_first_round() || retries_.empty())) {
    std::string summary;
    for (const auto& [cause, count] : setbacks_) summary += fmt::format("; {} {}", count, cause);
    exchange_.log("resumed {} sessions in {} ms{}", resumed_, (Clock::now() - start_.at) / 1ms,
                  summary);
    setbacks_.clear();
    resumed_ = 0;
  }
  stage_ = Stage::retrying;
  failures_ = {};
  pause_until_ = kAtOnce;
  round_ = std::exchange(retries_, {});
  next_ = 0;
  // Only a session whose peer the host cannot reach outlasts the hold time. Each attempt blocks,
  // and the next has to come well within another hold time.
  Clock::duration slowest = kSlowestRetry;
  if (!round_.empty()) {
    const Clock::duration hold = StoreMarks(exchange_.owner).hold_time();
    if (exchange_.now > start_.at + hold)
      slowest = std::clamp(hold / 6, slowest, kSlowestLateRetry);
  }
  retry_delay_ = std::clamp(2 * retry_delay_, kFirstRetry, slowest);
  if (round_.empty()) retry_delay_ = {};
  round_at_ = round_.empty() ? kNever : exchange_.now + retry_delay_;
}

}  // namespace holdfast::host
