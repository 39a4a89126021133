#include "engine/blame.hpp"

#include <algorithm>
#include <utility>

#include "engine/invariant.hpp"

namespace holdfast::engine {
namespace {

using Out = BlameNote::Out;

unsigned strikes_after(const BlameNote& note, Death death) {
  if (note.out == Out::no || death == Death::orderly) return note.strikes;
  const unsigned most = note.out == Out::alone
                            ? Blame::kHopeless
                            : std::max<unsigned>(note.strikes, Blame::kFaultStrikes);
  return std::min(
      most, note.strikes + (death == Death::fault ? Blame::kFaultStrikes : Blame::kKillStrikes));
}

}  // namespace

Blame::Blame(std::span<BlameNote> notes, Death last, Time now) : notes_(notes), started_(now) {
  for (BlameNote& note : notes) {
    note.strikes = strikes_after(note, last);
    note.out = Out::no;
    if (note.event.kind == Kind::none || !known_.emplace(note.event, &note).second) {
      free_.push_back(&(note = {}));
    }
  }
}

unsigned Blame::strikes(const EventId& event) const {
  const auto found = known_.find(event);
  return found == known_.end() ? 0 : found->second->strikes;
}

Treatment Blame::treatment(const Event& event) const {
  const unsigned count = strikes(event.id);
  if (count < kSuspect) return Treatment::run;
  const bool is_hopeless = event.id.subject.type == Subject::Type::session &&
                           count >= (event.from_upstream ? kGuilty : kHopeless);
  return is_hopeless ? Treatment::give_up : Treatment::run_alone;
}

Time Blame::not_before(const EventId& event) const {
  const unsigned count = strikes(event);
  if (count < kGuilty) return {};
  return started_ + kFirstPause * (1U << ((count - kGuilty) / kFaultStrikes));
}

unsigned Blame::give(const EventId& event, bool alone) {
  BlameNote& note = note_for(event);
  note.out = alone ? Out::alone : Out::among_others;
  return ++note.deliveries;
}

void Blame::forget(const EventId& event) {
  if (const auto entry = known_.extract(event)) free_.push_back(&(*entry.mapped() = {}));
}

BlameNote& Blame::note_for(const EventId& event) {
  if (const auto found = known_.find(event); found != known_.end()) return *found->second;
  // A note outlives an event that is dropped or taken away, so the least suspect gives way.
  if (free_.empty()) {
    const BlameNote least = std::ranges::min(notes_, {}, [](const BlameNote& note) {
      return std::pair(note.out != Out::no, note.strikes);
    });
    invariant(least.out == Out::no, "each event that is out has a note");
    forget(least.event);
  }
  BlameNote& note = *free_.back();
  free_.pop_back();
  note.event = event;
  known_.emplace(event, &note);
  return note;
}

}  // namespace holdfast::engine
