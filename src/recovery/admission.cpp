#include "recovery/admission.hpp"

#include <algorithm>

namespace holdfast::recovery {
namespace {

// If the clock has been set back, an opening begins this far above the last mark. That is more than
// the batches and steps of an opening.
constexpr std::uint64_t kLeap = std::uint64_t{1} << 32;

// Its logs may be current all the same, if they are hard links to the real store's. It then lacks
// the files that were made since, and has only zeros in any that a takeover has replaced.
bool is_partial(const Copy& copy) {
  const bool has_real_logs = copy.last.births[0] != 0 && !copy.has_been_copied();
  const bool lacks_data = copy.lacks_files || (copy.damaged && has_real_logs);
  return lacks_data && copy.folder != 0 && copy.last.folders != Births{} &&
         std::ranges::count(copy.last.folders, copy.folder) == 0;
}

}  // namespace

// A file system that keeps no birth times shows nothing either way.
bool Copy::has_been_copied() const {
  const auto has_served = [&](std::uint64_t sum) {
    return sum != 0 && std::ranges::count(last.births, sum) > 0;
  };
  return last.births[0] != 0 && births[0] != 0 && std::ranges::none_of(births, has_served);
}

std::string_view describe(Verdict verdict) {
  switch (verdict) {
    case Verdict::admitted:
      break;
    case Verdict::protected_sessions:
      return "it has protected sessions, which a plain server cannot resume";
    case Verdict::other_service:
      return "it belongs to another service";
    case Verdict::old_copy:
      return "it is an old copy, or has lost files: this host has seen it get further";
    case Verdict::behind_back_end:
      return "it is an old copy: the back end has seen it get further";
    case Verdict::unvouched_copy:
      return "it may be an old copy: its files are not those that served last, and the host has no "
             "mark for it from this boot";
    case Verdict::partial_copy:
      return "it is a copy that lacks whole files, as a backup of hard links does";
    case Verdict::given_up:
      return "its loss has been accepted, and another directory has served in its place. That one "
             "may have rows and records which this one lacks";
    case Verdict::unwitnessed:
      return "it has been protected until now, and no daemon answers for its service. So nothing "
             "shows that it is current";
  }
  return "it is current";
}

bool Admission::needs_sessions(const Copy& copy) const {
  return plain_ || copy.last.records_file != witness_.records_file;
}

Verdict Admission::verdict(const Copy& copy) const {
  if (plain_ && copy.own_sessions + copy.foreign_sessions > 0) return Verdict::protected_sessions;
  if (!is_ours(copy)) return Verdict::other_service;
  if (is_behind_marks(copy)) return Verdict::old_copy;
  if (is_behind_back_end(copy)) return Verdict::behind_back_end;
  if (is_unvouched(copy)) return Verdict::unvouched_copy;
  if (is_partial(copy)) return Verdict::partial_copy;
  if (witness_.given_up) return Verdict::given_up;
  return copy.was_protected() && !has_daemon() ? Verdict::unwitnessed : Verdict::admitted;
}

bool Admission::refutes(const Copy& copy) const {
  return is_behind_marks(copy) || is_behind_back_end(copy);
}

bool Admission::vouches_for(const Copy& copy) const {
  return copy.was_protected() && has_exact_marks(copy) && !refutes(copy);
}

// The high-water mark vouches for nothing. What a batch gives out bears the position of an earlier
// one, so a copy can reach the mark and still lack that batch.
bool Admission::is_stale(const Copy& copy) const {
  return refutes(copy) || is_unvouched(copy) || witness_.given_up;
}

bool Admission::may_repeat(const Copy& copy) const {
  return is_stale(copy) || (copy.was_protected() && !has_exact_marks(copy));
}

// Damage may have taken the reservation.
bool Admission::keeps_numbers(const Copy& copy) const {
  return copy.sequence == 0 ? !is_stale(copy) : vouches_for(copy) && !copy.damaged;
}

Opening Admission::next_opening(const Copy& copy, std::uint64_t now_us,
                                const Births& births) const {
  const std::uint64_t highest = std::max({copy.position(), copy.reach(), witness_.mark,
                                          witness_.high_water.value_or(0), witness_.left_after});
  const std::uint64_t start = now_us > highest ? now_us : highest + kLeap;
  Opening next = copy.last;
  next.base = start - copy.sequence;
  next.births = births;
  std::shift_right(next.beginnings.begin(), next.beginnings.end(), 1);
  next.beginnings.front() = {next.base, copy.sequence};
  if (has_daemon()) {
    next.records_file = witness_.records_file;
    next.start = start;
    next.place = witness_.places.empty() ? 0 : witness_.places.front();
    next.frozen = plain_ ? start : 0;
  } else {
    next.frozen = std::max<std::uint64_t>(copy.reach(), 1);
  }
  return next;
}

// Marks that have come through a reboot may be behind, since the daemon saves them now and then.
bool Admission::has_exact_marks(const Copy& copy) const {
  return witness_.mark != 0 && copy.last.records_file == witness_.records_file;
}

// A service is still the same if it has kept either its name, and so its marks, or its port.
bool Admission::is_ours(const Copy& copy) const {
  const Opening& last = copy.last;
  if (!has_daemon() || last.records_file == witness_.records_file) return true;
  if (last.start != 0 && witness_.mark >= last.start) return true;
  if (last.place != 0) return std::ranges::count(witness_.places, last.place) > 0;
  // An earlier release has noted no place, and may have kept sessions from a mistaken start.
  return copy.own_sessions >= copy.foreign_sessions;
}

// Release 0.3.0 knows only the bare sequence number, which also judges a store whose row is
// damaged. That number falls when an old copy is accepted, so it says nothing of an opening after
// the mark.
bool Admission::is_behind_marks(const Copy& copy) const {
  if (copy.was_protected() && copy.position() <= witness_.left_after) return true;
  const bool opened_since = witness_.mark != 0 && copy.last.start > witness_.mark;
  if (copy.sequence < witness_.sequence && !opened_since) return true;
  const bool by_sequence =
      copy.last.start == 0 && witness_.sequence != 0 && (copy.damaged || !witness_.forked);
  return copy.reach() < (by_sequence ? witness_.sequence : witness_.mark);
}

bool Admission::is_behind_back_end(const Copy& copy) const {
  return copy.position() < witness_.high_water;
}

// Release 0.3.0 leaves the row as it was, so its birth times say nothing once that has served.
bool Admission::is_unvouched(const Copy& copy) const {
  if (witness_.mark == 0 && witness_.sequence != 0) return false;
  return copy.was_protected() && !has_exact_marks(copy) && copy.has_been_copied();
}

}  // namespace holdfast::recovery
