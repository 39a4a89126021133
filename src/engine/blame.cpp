#include "engine/blame.hpp"

#include <algorithm>
#include <atomic>
#include <utility>

#include "engine/invariant.hpp"

namespace holdfast::engine {
namespace {

using State = BlameNote::State;

bool is_out(const BlameNote& note) { return note.state >= State::among_others; }

// False if the death does not count against it.
bool charge(BlameNote& note, Death death) {
  if (death == Death::blameless || note.state < State::left) return false;
  note.threw = death == Death::orderly || !is_out(note);
  const bool is_telling = death == Death::fault || note.strikes >= Blame::kGuilty;
  unsigned earned = is_telling ? Blame::kFaultStrikes : Blame::kKillStrikes;
  unsigned most = note.state == State::alone ? Blame::kHopeless : Blame::kSuspect;
  if (note.threw) {
    earned = note.last_try ? Blame::kHopeless : Blame::kKillStrikes;
    most = note.last_try ? Blame::kHopeless : Blame::kGuilty - 1;
  }
  note.strikes = std::max<unsigned>(note.strikes, std::min(most, note.strikes + earned));
  return true;
}

}  // namespace

Blame::Blame(std::span<BlameNote> notes, Death last, bool may_be_mended)
    : notes_(notes),
      used_(std::ranges::find(notes, State::unused, &BlameNote::state) - notes.begin()),
      may_be_mended_(may_be_mended) {
  const std::size_t out = std::ranges::count_if(notes.first(used_), is_out);
  if (last == Death::fault && out > kMostSuspects) last = Death::killed;
  for (std::uint32_t index = used_; index-- > 0;) {
    BlameNote& note = notes[index];
    const bool has_faulted = last == Death::fault && is_out(note);
    // An operator's kill finds a busy process with many events out, each for the first time.
    last_death_had_suspect_ |=
        charge(note, last) && (note.strikes > kKillStrikes || (last == Death::killed && out == 1));
    note.last_try = false;
    const bool is_kept = note.state != State::free && known_.size() < notes.size() / 2 &&
                         known_.emplace(note.event, Known{index, has_faulted}).second;
    note.state = State::waiting;
    if (!is_kept) release(index);
  }
}

unsigned Blame::strikes(const EventId& event) const {
  const auto found = known_.find(event);
  return found == known_.end() ? 0 : notes_[found->second.note].strikes;
}

bool Blame::awaits_evidence(const EventId& event) const {
  return strikes(event) == kGuilty - 1 && notes_[known_.at(event).note].threw;
}

Treatment Blame::treatment(const EventId& event, bool from_upstream) const {
  const unsigned count = strikes(event);
  if (count < kSuspect) return Treatment::run;
  const Known& known = known_.at(event);
  // One that has come back has shown that it need not end the process.
  const Treatment next_try = known.returns == 0 ? Treatment::run_alone : Treatment::run;
  // A program can seem new at every start, as when it writes to a file among its arguments.
  if (may_be_mended_ && count < kHopeless && !awaits_evidence(event)) return next_try;
  const bool is_input = event.kind == Kind::message || event.kind == Kind::input;
  const unsigned hopeless = from_upstream && is_input ? kGuilty : kHopeless;
  const bool can_give_up =
      event.subject.type == Subject::Type::session && event.kind != Kind::closed;
  if (can_give_up && count >= hopeless) return Treatment::give_up;
  const bool is_deadly = count >= kGuilty && last_death_had_suspect_;
  if (!known.has_waited && (is_deadly || awaits_evidence(event))) return Treatment::set_aside;
  if (known.has_just_faulted && !known.has_waited) return Treatment::put_off;
  return next_try;
}

Duration Blame::set_aside(const EventId& event) {
  known_.at(event).has_waited = true;
  return kFirstPause * (1U << ((std::max(strikes(event), kGuilty) - kGuilty) / kFaultStrikes));
}

std::optional<std::uint64_t> Blame::suspect_record() const {
  if (known_.empty()) return std::nullopt;
  const EventId& last = known_.rbegin()->first;
  if (last.kind != Kind::records || strikes(last) < kSuspect) return std::nullopt;
  return last.sequence;
}

bool Blame::can_give(const EventId& event) const {
  return !free_.empty() || used_ < notes_.size() || known_.contains(event);
}

void Blame::give(Event& event, bool alone) {
  if (const auto found = known_.find(event.id); found != known_.end()) {
    event.note = found->second.note;
    invariant(!is_out(notes_[event.note]), "no event is out twice at a time");
  } else {
    invariant(can_give(event.id), "each event that is out has a note");
    if (free_.empty()) free_.push_back(used_++);
    event.note = free_.back();
    free_.pop_back();
    notes_[event.note] = {.event = event.id, .earliest = event.earliest, .state = State::free};
  }
  BlameNote& note = notes_[event.note];
  event.deliveries = ++note.deliveries;
  event.earliest = std::min(event.earliest, note.earliest);
  // A kill leaves no note half written, and a fault finds this one.
  std::atomic_signal_fence(std::memory_order_seq_cst);
  note.state = alone ? State::alone : State::among_others;
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

unsigned Blame::take_back(const Claim& claim, bool left) {
  notes_[claim.note].state = left ? State::left : State::waiting;
  return ++known_.try_emplace(claim.id, Known{claim.note}).first->second.returns;
}

void Blame::thread_went_on(const EventId& event) {
  const auto found = known_.find(event);
  if (found == known_.end()) return;
  BlameNote& note = notes_[found->second.note];
  if (note.state != State::left) return;
  note.state = State::waiting;
  note.threw = note.last_try = false;
}

void Blame::forget(const Claim& claim) {
  known_.erase(claim.id);
  release(claim.note);
}

void Blame::forget_when_durable(const Claim& claim) {
  known_.erase(claim.id);
  notes_[claim.note].state = State::waiting;
  notes_[claim.note].strikes = 0;
  committed_.push_back(claim.note);
}

void Blame::batch_is_durable() {
  for (const std::uint32_t note : syncing_) release(note);
  syncing_.clear();
}

// The notes keep their strikes, in case a crash brings the subject back.
void Blame::forget(Subject subject) {
  auto each = known_.lower_bound({subject, Kind{}});
  for (; each != known_.end() && each->first.subject == subject; each = known_.erase(each)) {
    committed_.push_back(each->second.note);
  }
}

void Blame::forget_inherited() {
  std::erase_if(known_, [this](const auto& entry) {
    const Known& known = entry.second;
    if (known.returns > 0 || known.has_waited || is_out(notes_[known.note])) return false;
    release(known.note);
    return true;
  });
}

void Blame::release(std::uint32_t note) {
  notes_[note].state = State::free;
  free_.push_back(note);
}

}  // namespace holdfast::engine
