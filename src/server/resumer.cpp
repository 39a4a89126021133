#include "server/resumer.hpp"

#include <algorithm>
#include <functional>
#include <iterator>
#include <ranges>
#include <unordered_set>

#include "server/link.hpp"
#include "server/undelivered.hpp"

namespace holdfast::server {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kStep = 256;
// After a hand-over, these take about a millisecond each.
constexpr std::size_t kAskedInAStep = 768;
constexpr std::size_t kSilentInAStep = 16;
// A pause after the last waiting session's splice. It is time for one more exchange, which a peer
// needs if a shut window or Nagle's algorithm kept back part of its request.
constexpr Clock::duration kPause = 30ms;
// The pause goes on while another worker is behind, for at most so many times what this one took.
constexpr int kPatienceForSiblings = 4;
constexpr Clock::duration kLongestPriority = 500ms;
// A splice can fail from a moment's delay, and the next round comes only after every idle session.
constexpr int kTriesInPlace = 3;
constexpr Clock::duration kFirstRetry = 10ms;
constexpr Clock::duration kSlowestRetry = 250ms;
constexpr Clock::duration kSlowestLateRetry = 2s;

bool shows_stale_store(std::error_code error) {
  return error == Errc::stale_store || error == Errc::input_behind || error == Errc::input_ahead ||
         error == Errc::output_missing;
}

// Likeliest to have a peer waiting: work in hand, then recent activity.
auto urgency(const store::SavedSession* session) {
  return std::pair(!session->input.empty() || session->has(store::kWantsRoom),
                   session->active_sequence);
}

}  // namespace

Resumer::Resumer(Context& context, store::Recovered found, Clock::time_point started,
                 bool handed_over, const Role& role)
    : context_(context),
      started_(started),
      handed_over_(handed_over),
      siblings_(role.siblings),
      store_is_stale_(context.lineage.is_stale()),
      silent_in_a_step_(kSilentInAStep) {
  std::vector<store::SavedSession*> order;
  order.reserve(found.sessions.size());
  for (store::SavedSession& session : found.sessions) order.push_back(&session);
  std::ranges::sort(order, std::greater{}, urgency);
  context.links.reserve(order.size());
  for (store::SavedSession* session : order) {
    try {
      round_.push_back(Link::load(context, *session).id());
    } catch (const std::system_error& error) {
      ++setbacks_[error.code().message()];
      context.store.add(*session);
      context.store.forget(*session);
    }
  }
  // Another service or the daemon has the version records, so no session will be found current.
  if (context.lineage.was_accepted() && !store_is_stale_) doubt_records();
  Findings findings = judge(round_);
  if (store_is_stale_) distrust_store();
  reset_lost(found);
  // The last holder may have been frozen, or the daemon away, for as long as an outage.
  if (findings.unanswered.size() > std::max(kStep, round_.size() / 4)) handed_over_ = false;
  first_ = std::move(handed_over_ ? findings.unanswered : findings.waiting);
}

// The handler never hears of a session from a stale store, since whatever it did with the old state
// might already have been done. A session that has ended cannot show whether its state is current,
// so it is taken to be as good as the others, and as the store's mark.
Resumer::Findings Resumer::judge(std::span<const std::uint64_t> ids) {
  Findings findings;
  std::vector<Link*> links;
  std::vector<ResumeRequest> requests;
  requests.reserve(ids.size());
  for (const std::uint64_t id : ids) {
    Link* const link = context_.find(id);
    if (link == nullptr || !link->core().is(Link::Phase::loaded)) continue;
    links.push_back(link);
    requests.push_back(link->core().request());
  }
  if (links.empty()) return findings;
  std::vector<Judged> verdicts = context_.owner.judge(requests);
  store_is_stale_ |= std::ranges::any_of(verdicts, shows_stale_store, &Judged::error);
  for (std::size_t i = 0; i < links.size(); ++i) {
    if (verdicts[i].error == Errc::foreign_ticket && !keeps_foreign(*links[i])) {
      verdicts[i].error = Errc::gone;
    }
    const std::error_code error = verdicts[i].error;
    if (error == Errc::fenced) throw std::system_error(error);
    if (verdicts[i].unanswered) findings.unanswered.push_back(links[i]->id());
    if (verdicts[i].waiting) findings.waiting.push_back(links[i]->id());
    links[i]->judged(std::move(verdicts[i]));
    if (session_ended(error)) ++setbacks_[error.message()];
    const bool stale = store_is_stale_ || links[i]->saved().has(store::kFoundStale);
    if (error && context_.lineage.may_repeat()) links[i]->save_flag(kMayRepeat);
    if (session_ended(error) && stale) {
      links[i]->discard();
    } else if (!links[i]->core().is(Link::Phase::loaded)) {
      unannounced_.push_back(links[i]->id());
    }
  }
  if (store_is_stale_) distrust_store();
  return findings;
}

// No start can resume such a session. But the reset of one of this service's needs its address, and
// that may come some seconds after a reboot.
bool Resumer::keeps_foreign(const Link& link) {
  const StoreMarks marks(context_.owner);
  if (!marks.issued(link.core().ticket())) return false;
  // A handler must hear of its end before the next connection.
  if (link.outbound()) {
    to_reset_.push_back(link.core().request());
    reset_at_ = context_.now + kSlowestRetry;
    return false;
  }
  return context_.now < started_ + marks.hold_time();
}

// A verdict resets the peer, once the host has the address to do that from.
void Resumer::reset_former_upstreams() {
  const bool too_late = context_.now > started_ + StoreMarks(context_.owner).hold_time();
  std::erase_if(to_reset_, [&](const ResumeRequest& request) {
    try {
      return too_late || session_ended(context_.owner.judge(std::span(&request, 1))[0].error);
    } catch (const std::system_error& error) {
      if (error.code() != Errc::no_daemon) throw;
      return false;
    }
  });
  reset_at_ = to_reset_.empty() ? kNever : context_.now + kSlowestRetry;
}

// The next start will find the store current, so it needs a note on each session that is left.
void Resumer::distrust_store() {
  doubt_records();
  if (std::exchange(distrusted_, true)) return;
  context_.table.mark_stale();
  for (const auto& [id, link] : context_.links) link->note_stale_store();
}

void Resumer::doubt_records() {
  const std::size_t count =
      context_.store.records().doubt_unconfirmed([this](std::uint64_t session) {
        const Link* const link = context_.find(session);
        if (link != nullptr && link->core().is(Link::Phase::loaded)) return true;
        return store_is_stale_ && (link == nullptr || link->ending());
      });
  if (count == 0) return;
  context_.log("{} records may never have been acknowledged, and count as damaged", count);
}

void Resumer::announce() {
  for (const std::uint64_t id : std::exchange(unannounced_, {})) context_.find(id)->announce();
}

// A session that the store lacks would otherwise wait out its hold time. Worse, one whose first
// image is damaged would be offered as new, although its batch's records have survived.
void Resumer::reset_lost(const store::Recovered& found) {
  const bool damaged = found.is_damaged();
  if (!damaged && !store_is_stale_) return;
  const auto is_row = [](const store::SavedSession& each) { return each.origin.peer_port == 0; };
  const std::size_t rows = std::ranges::count_if(found.doubted, is_row);
  for (const store::SavedSession& session : found.doubted) abandon(context_.owner, session);
  const std::size_t missing = StoreMarks(context_.owner).reset_missing([this](std::uint64_t id) {
    return context_.find(id) != nullptr;
  });
  if (damaged) {
    context_.log("the store is damaged ({} lost batches, {} bad entries): resetting {} sessions",
                 found.lost_batches, found.damaged_entries, found.doubted.size() - rows + missing);
  } else if (missing > 0) {
    context_.log("resetting {} sessions that this copy of the store lacks", missing);
  }
  const std::size_t lost_rows =
      rows + found.vanished.size() - std::min(missing, found.vanished.size());
  report_lost_rows(found, lost_rows);
}

// A log line alone would be gone with the next start. Nothing lists the rows of a lost batch.
void Resumer::report_lost_rows(const store::Recovered& found, std::size_t lost_rows) {
  if (lost_rows > 0) context_.log("up to {} rows of the table are lost", lost_rows);
  if (lost_rows > 0 || found.lost_batches > 0) {
    keep_undelivered(context_, damage_key(context_.store.opening()), "");
  }
}

Clock::time_point Resumer::due() const {
  return std::min({step_due(), priority_until_, reset_at_});
}

Clock::time_point Resumer::step_due() const {
  return (round_.empty() || all_presented_) && !context_.agenda.detached.empty() ? kAtOnce
                                                                                 : round_at_;
}

void Resumer::step() {
  if (context_.now >= priority_until_) end_priority();
  if (context_.now >= reset_at_) reset_former_upstreams();
  if (all_presented_ && !round_.empty()) resume_detached();
  if (context_.now < step_due()) return;
  if (context_.now < pause_until_ && siblings_.any_behind()) {
    round_at_ = context_.now + kPause;
    ask_again_at_ = next_;
    return;
  }
  std::ranges::copy(std::exchange(context_.agenda.detached, {}), std::back_inserter(retries_));
  std::size_t count = kStep;
  if (!all_presented_ && handed_over_) {
    count = std::min(put_speakers_first(), kStep);
  } else if (!all_presented_ && next_ >= ask_again_at_) {
    put_waiting_first();
  }
  const auto ids = std::span(round_).subspan(next_, std::min(count, round_.size() - next_));
  std::vector<std::uint64_t> again;
  try {
    again = resume(ids);
  } catch (const std::system_error& error) {
    if (error.code() != Errc::no_daemon) throw;
    round_at_ = context_.now + kFirstRetry;
    return;
  }
  // A step with an unreachable peer blocks for long whatever its size, so there must be few such.
  silent_in_a_step_ = std::clamp(again.empty() ? silent_in_a_step_ / 2 : 4 * silent_in_a_step_,
                                 kSilentInAStep, kStep);
  std::ranges::copy(again, ids.last(again.size()).begin());
  next_ += ids.size() - again.size();
  if (next_ >= waiting_end_) finish_waiting();
  if (waiting_end_ == kNone && !std::exchange(waiting_presented_, true))
    siblings_.set_behind(false);
  if (next_ == round_.size()) end_round();
}

// They do not wait for the next round of those that have failed before.
void Resumer::resume_detached() {
  const std::vector<std::uint64_t> detached = std::exchange(context_.agenda.detached, {});
  for (auto rest = std::span(detached); !rest.empty();) {
    const auto ids = rest.first(std::min(kStep, rest.size()));
    try {
      resume(ids);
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
  const Clock::time_point now = Clock::now();
  waiting_end_ = kNone;
  round_at_ = now + kPause;
  pause_until_ = now + kPatienceForSiblings * (now - started_);
  priority_until_ = std::min(priority_until_, now + std::max(kPause, now - started_));
}

void Resumer::end_priority() {
  priority_until_ = kNever;
  context_.agenda.first_replies_only = false;
  for (const std::uint64_t id : std::exchange(context_.agenda.put_off, {})) {
    if (Link* const link = context_.find(id)) link->wake();
  }
}

std::vector<std::uint64_t> Resumer::waiting_among(std::span<const std::uint64_t> ids) {
  std::vector<ResumeRequest> requests;
  std::vector<std::uint64_t> asked;
  requests.reserve(ids.size());
  for (const std::uint64_t id : ids) {
    const Link* const link = context_.find(id);
    if (link == nullptr) continue;
    requests.push_back(link->core().request());
    asked.push_back(id);
  }
  std::vector<std::uint64_t> waiting;
  for (const std::size_t index : context_.owner.waiting_order(requests)) {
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
    context_.agenda.first_replies_only = true;
    priority_until_ = context_.now + kLongestPriority;
    waiting_end_ = waiting;
  }
  // Asking again after every step would make a large round quadratic.
  ask_again_at_ = next_ + std::max(waiting, rest.size() / 2);
}

std::vector<std::uint64_t> Resumer::resume(std::span<const std::uint64_t> ids) {
  judge(ids);
  announce();
  std::vector<Link*> links;
  std::vector<ResumeRequest> requests;
  for (const std::uint64_t id : ids) {
    Link* const link = context_.find(id);
    if (link == nullptr || link->ending()) continue;
    const bool fits = context_.sockets + requests.size() < context_.most_sockets;
    if (fits && link->core().is(Link::Phase::held)) {
      requests.push_back(link->core().request());
      links.push_back(link);
    } else {
      retry(id, fits ? link->core().error().message() : "the descriptor limit is reached");
    }
  }
  std::vector<std::uint64_t> again;
  if (requests.empty()) return again;
  std::vector<Resumed> results = context_.owner.resume(requests);
  for (std::size_t i = 0; i < links.size(); ++i) {
    links[i]->resumed(requests[i], std::move(results[i]));
    const std::error_code error = links[i]->core().error();
    if (!error) {
      ++resumed_;
    } else if (links[i]->ending()) {
      ++setbacks_[error.message()];
    } else if (!all_presented_ && ++failures_[links[i]->id()] < kTriesInPlace) {
      again.push_back(links[i]->id());
    } else {
      retry(links[i]->id(), error.message());
    }
  }
  return again;
}

void Resumer::retry(std::uint64_t id, const std::string& cause) {
  if (!all_presented_) ++setbacks_["to retry: " + cause];
  retries_.push_back(id);
}

void Resumer::end_round() {
  if (!round_.empty() && (!all_presented_ || retries_.empty())) {
    std::string summary;
    for (const auto& [cause, count] : setbacks_) summary += fmt::format("; {} {}", count, cause);
    context_.log("resumed {} sessions in {} ms{}", resumed_, (Clock::now() - started_) / 1ms,
                 summary);
    setbacks_.clear();
    resumed_ = 0;
  }
  all_presented_ = true;
  failures_ = {};
  pause_until_ = kAtOnce;
  round_ = std::exchange(retries_, {});
  next_ = 0;
  // Only a session whose peer the host cannot reach outlasts the hold time. Each attempt blocks,
  // and the next has to come well within another hold time.
  Clock::duration slowest = kSlowestRetry;
  if (!round_.empty()) {
    const Clock::duration hold = StoreMarks(context_.owner).hold_time();
    if (context_.now > started_ + hold) slowest = std::clamp(hold / 6, slowest, kSlowestLateRetry);
  }
  retry_delay_ = std::clamp(2 * retry_delay_, kFirstRetry, slowest);
  if (round_.empty()) retry_delay_ = {};
  round_at_ = round_.empty() ? kNever : context_.now + retry_delay_;
}

}  // namespace holdfast::server
