#include "engine/blame.hpp"

#include <algorithm>
#include <atomic>
#include <utility>

#include "engine/invariant.hpp"

namespace holdfast::engine {
namespace {

using State = BlameNote::State;

constexpr unsigned kMostDoublings = 24;

bool is_out(const BlameNote& note) { return note.state >= State::among_others; }

BlameHistory history_of(const BlameNote& note, std::span<const BlameHistory> histories, Time now) {
  for (const BlameHistory& each : histories) {
    if (note.strikes < Blame::kSuspect || each.strikes == 0) break;
    if (each.event == note.event && each.earliest == note.earliest &&
        each.strikes == note.strikes) {
      return each;
    }
  }
  return {.event = note.event,
          .earliest = note.earliest,
          .guilty_at = now,
          .died_at = now,
          .strikes = note.strikes};
}

unsigned strikes_after(const BlameNote& note, Death death) {
  if (note.strikes >= Blame::kGuilty) {
    return std::min(note.strikes + 1U, Blame::kGuilty + kMostDoublings);
  }
  const bool is_fault = death == Death::fault && !note.threw;
  const unsigned sum = note.strikes + (is_fault ? Blame::kFaultStrikes : Blame::kKillStrikes);
  // Exceptions set it aside one death sooner, so that the last is the try that has evidence.
  if (note.threw) return sum >= Blame::kGuilty - 1 ? Blame::kGuilty : sum;
  // The kills that narrow the search count too, so that it seldom adds to their number.
  const unsigned among_others = is_fault ? Blame::kSuspect : Blame::kGuilty - 1;
  const unsigned most = note.state == State::alone ? Blame::kGuilty : among_others;
  return std::max<unsigned>(note.strikes, std::min(most, sum));
}

// False if the death does not count against it.
bool charge(BlameNote& note, BlameHistory& past, Death death, Time now) {
  if (death == Death::blameless || note.state < State::left) return false;
  note.threw = death == Death::orderly || !is_out(note);
  past.was_cause = note.threw ? note.last_try : note.state == State::alone;
  past.died_at = now;
  ++past.deaths;
  if (note.last_try) ++past.wrong_tries;
  past.has_relapsed = note.strikes >= Blame::kSuspect;
  if (note.strikes < Blame::kGuilty) past.guilty_at = now;
  past.strikes = note.strikes = strikes_after(note, death);
  return true;
}

constexpr auto kAnyCompany = BlameTrace::kAnyCompany;

// What a death says about the events that were out.
class Scene {
 public:
  Scene(std::span<const BlameNote> notes, std::span<const BlameTrace> traces, Death death,
        std::int32_t faulted_thread)
      : notes_(notes), traces_(traces), is_fault_(death == Death::fault) {
    std::size_t in_hand = 0;
    for (std::size_t index = 0; index < notes.size(); ++index) {
      if (!is_out(notes[index])) continue;
      ++out_;
      in_group_ += was_in_group(index) ? 1 : 0;
      is_repeat_ |= notes[index].strikes >= Blame::kSuspect || traces[index].excuses > 0;
      points_at_one_ |= notes[index].state == State::alone;
      if (faulted_thread != 0 && traces[index].thread == faulted_thread && ++in_hand == 1) {
        in_hand_ = index;
      }
    }
    // A thread with several steps may have gone back to any of them.
    if (in_hand > 1) in_hand_.reset();
    points_at_one_ |= in_hand_.has_value();
  }

  // These go by the note as the death left it.
  [[nodiscard]] bool excuses(std::size_t index) const {
    return is_fault_ && points_at_one_ && is_out(notes_[index]) && !points_at(index) &&
           traces_[index].excuses < Blame::kMostExcuses;
  }
  [[nodiscard]] bool was_in_group(std::size_t index) const {
    const unsigned company = traces_[index].company;
    return notes_[index].strikes >= Blame::kSuspect && company > 0 && company < kAnyCompany;
  }
  // If it is a suspect from now on.
  [[nodiscard]] std::uint16_t company_for(std::size_t index) const {
    const std::size_t company = traces_[index].company;
    // Most faults do not recur, so the first changes nothing about how any event is run.
    const bool is_first = is_fault_ && notes_[index].strikes < Blame::kSuspect &&
                          company == kAnyCompany && !(is_repeat_ && points_at(index));
    if (is_first) return kAnyCompany;
    if (points_at(index)) return 0;
    return was_in_group(index) ? std::min(company, in_group_) / 2 : std::min(company, out_ / 2);
  }
  [[nodiscard]] bool points_at(std::size_t index) const {
    return notes_[index].state == State::alone || (is_fault_ && index == in_hand_);
  }
  [[nodiscard]] std::size_t out() const { return out_; }

 private:
  std::span<const BlameNote> notes_;
  std::span<const BlameTrace> traces_;
  bool is_fault_;
  bool is_repeat_ = false;  // One of them was out for an earlier fault.
  bool points_at_one_ = false;
  std::optional<std::size_t> in_hand_;  // The only one that the faulting thread had.
  std::size_t out_ = 0;
  std::size_t in_group_ = 0;
};

Treatment treatment_in(unsigned company) {
  if (company == 0) return Treatment::run_alone;
  return company == kAnyCompany ? Treatment::run_watched : Treatment::run_in_group;
}

Time usual_try(const BlameHistory& past) {
  return past.died_at + Blame::kFirstPause + (past.died_at - past.guilty_at);
}

Time early_try(const BlameHistory& past, unsigned wrong_signs) {
  const unsigned factor = (1U << std::min(wrong_signs, kMostDoublings)) - 1;
  return std::min(usual_try(past), past.died_at + Blame::kShortestPause * factor);
}

}  // namespace

Blame::Blame(BlameMemory memory, Death last, Time now, bool may_be_mended,
             std::int32_t faulted_thread)
    : notes_(memory.notes),
      traces_(memory.traces),
      used_(std::ranges::find(notes_, State::unused, &BlameNote::state) - notes_.begin()),
      started_(now),
      was_stopped_(last == Death::orderly),
      may_be_mended_(may_be_mended) {
  invariant(traces_.size() == notes_.size(), "each note has a trace");
  bool was_operator = last != Death::fault;
  bool has_culprit = false;
  const Scene scene(notes_.first(used_), traces_, last, faulted_thread);
  for (std::uint32_t index = used_; index-- > 0;) {
    BlameNote& note = notes_[index];
    BlameTrace& trace = traces_[index];
    Known known{.note = index, .past = history_of(note, memory.histories, now)};
    const std::uint16_t company = scene.company_for(index);
    // Beside a group, the others have already had their chance.
    const bool makes_way = last == Death::fault && is_out(note) && !scene.was_in_group(index);
    if (scene.excuses(index)) {
      ++trace.excuses;
    } else if (charge(note, known.past, last, now)) {
      if (note.strikes >= kSuspect) trace.company = note.threw ? 0 : company;
      if (scene.points_at(index)) trace.is_singled_out = true;
      known.has_just_faulted = makes_way && trace.company == 0;
      has_culprit |= note.strikes >= kGuilty && !note.threw && known.past.was_cause;
      // An operator's kill finds a busy process with many events out, each for the first time. An
      // operator's stop lets them finish.
      was_operator &= last == Death::killed && note.strikes <= kKillStrikes && scene.out() != 1;
    }
    note.last_try = trace.is_aside = false;
    const bool is_kept = note.state != State::free && known_.size() < notes_.size() / 2 &&
                         known_.emplace(note.event, known).second;
    note.state = State::waiting;
    if (!is_kept) release(index);
  }
  if (has_culprit) free_the_other_suspects();
  was_stopped_ &= was_operator;
  may_be_mended_ |= was_operator;
  for (auto& [event, known] : known_) {
    BlameHistory& past = known.past;
    const bool is_hopeful = may_be_mended_ && past.strikes >= kGuilty;
    if (is_hopeful && past.hopeful_starts < kMostDoublings) ++past.hopeful_starts;
  }
  save(memory.histories);
}

// Those that a death has singled out are not freed. The others keep their traces, so that the
// search for a second culprit does not begin again.
void Blame::free_the_other_suspects() {
  for (auto& [event, known] : known_) {
    BlameNote& note = notes_[known.note];
    if (note.strikes < kSuspect || note.strikes >= kGuilty) continue;
    const BlameTrace& trace = traces_[known.note];
    if (trace.company > 0 && !trace.is_singled_out) known.past.strikes = note.strikes = 0;
  }
}

void Blame::save(std::span<BlameHistory> histories) const {
  std::vector<BlameHistory> suspects;
  for (const auto& [event, known] : known_) {
    if (known.past.strikes >= kSuspect) suspects.push_back(known.past);
  }
  std::ranges::stable_sort(suspects, std::greater(), [](const BlameHistory& each) {
    return std::pair(each.strikes, each.deaths);
  });
  suspects.emplace_back();  // One without strikes ends the list.
  for (std::size_t index = 0; index < std::min(histories.size(), suspects.size()); ++index) {
    // A kill leaves none half written.
    const std::uint8_t count = std::exchange(suspects[index].strikes, 0);
    histories[index].strikes = 0;
    std::atomic_signal_fence(std::memory_order_seq_cst);
    histories[index] = suspects[index];
    std::atomic_signal_fence(std::memory_order_seq_cst);
    histories[index].strikes = count;
  }
}

Time Blame::next_try(const BlameHistory& past) const {
  return may_be_mended_ ? early_try(past, past.hopeful_starts - 1U) : usual_try(past);
}

unsigned Blame::strikes(const EventId& event) const {
  const auto found = known_.find(event);
  return found == known_.end() ? 0 : notes_[found->second.note].strikes;
}

// The cause is probably among those with the narrowest company, so their rest is halved again.
std::size_t Blame::places(const EventId& event) const {
  const std::size_t own = company(event);
  std::size_t alike = 0;
  for (const auto& [other, known] : known_) {
    if (notes_[known.note].strikes < kSuspect) continue;
    const std::size_t its = traces_[known.note].company;
    if (its > 0 && its < own) return own;
    alike += its == own ? 1 : 0;
  }
  return std::min(own, (alike + 1) / 2);
}

bool Blame::awaits_evidence(const EventId& event) const {
  return strikes(event) >= kGuilty && notes_[known_.at(event).note].threw;
}

Treatment Blame::treatment(const EventId& event, bool from_upstream, bool blocks_alone,
                           bool has_moved) const {
  const unsigned count = strikes(event);
  if (count < kSuspect) return Treatment::run;
  const Known& known = known_.at(event);
  const BlameHistory& past = known.past;
  const bool is_input = event.kind == Kind::message || event.kind == Kind::input;
  const bool blocks_link = from_upstream && is_input && count >= kGuilty + (may_be_mended_ ? 1 : 0);
  const bool is_hopeless = past.died_at - past.guilty_at >= kTimeForRollback &&
                           (has_moved || event.subject.type == Subject::Type::session) &&
                           event.kind != Kind::closed;
  if (past.was_cause && (blocks_link || is_hopeless)) return Treatment::give_up;
  if (blocks_link && blocks_alone && awaits_evidence(event)) return Treatment::give_up;
  // To isolate each try of one that keeps coming back stops the others, so that takes two deaths.
  const Duration time_alone =
      kTimeAlone * (1U << std::min<unsigned>(past.deaths, kMostDoublings)) / 4;
  const bool seems_innocent =
      known.returns > 0 && (!past.has_relapsed || known.tried_for > time_alone);
  const unsigned most = count >= kGuilty ? 0 : company(event);
  const Treatment trial = seems_innocent ? Treatment::run : treatment_in(most);
  if (known.has_waited || was_stopped_) return trial;
  if (count >= kGuilty && next_try(past) > started_) return Treatment::set_aside;
  return known.has_just_faulted && !may_be_mended_ ? Treatment::put_off : trial;
}

Time Blame::set_aside(const EventId& event) {
  Known& known = known_.at(event);
  known.has_waited = true;
  return next_try(known.past);
}

void Blame::note_aside(const EventId& event) {
  if (const auto found = known_.find(event); found != known_.end()) {
    traces_[found->second.note].is_aside = true;
  }
}

std::vector<EventId> Blame::discard(const std::vector<std::uint64_t>& names) {
  std::vector<EventId> events;
  if (names.empty()) return events;
  for (const auto& [event, known] : known_) {
    BlameNote& note = notes_[known.note];
    BlameTrace& trace = traces_[known.note];
    if (note.strikes < kSuspect && !trace.is_aside) continue;
    if (std::ranges::find(names, event.name()) == names.end()) continue;
    note.strikes = std::max<unsigned>(note.strikes, kSuspect);
    trace.is_singled_out = true;
    trace.discarded = discard_mark(event);
    events.push_back(event);
  }
  return events;
}

bool Blame::is_discarded(const EventId& event) const {
  const auto found = known_.find(event);
  return found != known_.end() && traces_[found->second.note].discarded == discard_mark(event);
}

Time Blame::allow_last_try(const EventId& event) {
  const Known& known = known_.at(event);
  notes_[known.note].last_try = true;
  return early_try(known.past, known.past.wrong_tries);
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
    traces_[event.note] = {.company = kAnyCompany};
    notes_[event.note] = {.event = event.id, .earliest = event.earliest, .state = State::free};
  }
  BlameNote& note = notes_[event.note];
  traces_[event.note].thread = 0;
  event.deliveries = ++note.deliveries;
  event.earliest = std::min(event.earliest, note.earliest);
  // A kill leaves no note half written, and a fault finds this one.
  std::atomic_signal_fence(std::memory_order_seq_cst);
  note.state = alone ? State::alone : State::among_others;
  std::atomic_signal_fence(std::memory_order_seq_cst);
}

unsigned Blame::take_back(const Claim& claim, bool left, Duration out_for) {
  notes_[claim.note].state = left ? State::left : State::waiting;
  Known& known = known_.try_emplace(claim.id, Known{claim.note}).first->second;
  known.tried_for += out_for;
  return ++known.returns;
}

// One failure may be an upgrade or an operator's kill. From the second, 1 s doubles up to 64 s.
Blame::Loss Blame::lose_helper(const Claim& claim, std::uint64_t successes) {
  take_back(claim, false);
  BlameTrace& trace = traces_[claim.note];
  const unsigned failures = trace.helpers_lost;
  if (failures < kMostHelpersLost) ++trace.helpers_lost;
  return {failures, std::chrono::seconds(failures < 2 ? 0 : 1U << std::min(failures - 2, 6U)),
          std::exchange(known_.at(claim.id).successes_seen, successes) != successes};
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
  traces_[claim.note].is_aside = false;
  committed_.push_back(claim.note);
}

void Blame::give_up(const EventId& event) {
  committed_.push_back(known_.extract(event).mapped().note);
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
