#include "server/lineage.hpp"

#include <algorithm>
#include <chrono>
#include <span>
#include <utility>

namespace holdfast::server {
namespace {

// If the clock has been set back, a base is this far above the last mark. That is more than the
// batches and steps of an opening.
constexpr std::uint64_t kLeap = std::uint64_t{1} << 32;
constexpr std::uint64_t kKeptBit = std::uint64_t{1} << 63;  // In a note's sequence.
constexpr std::array kNotes{std::pair(Mark::displaced_change, Mark::displaced_sequence),
                            std::pair(Mark::second_change, Mark::second_sequence)};

struct LineageRow {
  [[nodiscard]] std::uint64_t reach(std::uint64_t sequence) const {
    return frozen != 0 ? frozen : base + sequence;
  }

  std::uint64_t base = 0;
  std::uint64_t records_file = 0;  // The id of the file of version records, which a reboot changes.
  std::uint64_t start = 0;         // The base plus the sequence number at the opening.
  std::uint64_t frozen = 0;        // What the store had reached when plain openings began.
  std::uint64_t hold_seconds = 0;
};

// The records that the last copy to serve had yet to hand over, as one word.
struct BacklogMark {
  static constexpr std::uint64_t kMostWaiting = (std::uint64_t{1} << 30) - 1;

  static BacklogMark of(std::uint64_t word) {
    return {static_cast<std::uint32_t>(word), word >> 32 & kMostWaiting, (word >> 62 & 1) != 0};
  }
  [[nodiscard]] std::uint64_t word() const {
    return std::uint64_t{forked ? 3U : 2U} << 62 | std::min(waiting, kMostWaiting) << 32 | end;
  }

  std::uint32_t end = 0;  // The low bits of the next record's number.
  std::uint64_t waiting = 0;
  bool forked = false;
};

template <typename Value>
Value value_of(std::string_view bytes) {
  return bytes.size() >= sizeof(Value) ? store::load<Value>(bytes) : Value{};
}

template <typename Value>
Value value_of(const RowTable& table, KeySpace space) {
  const StoredRow* const row = table.find(stored_key(space));
  return value_of<Value>(row != nullptr ? row->value() : "");
}

// Release 0.3.0 knows only the bare sequence number. A store that has no base is judged by that, if
// damage has taken the base, or if nothing but that release can have made the number fall.
bool is_behind(const LineageRow& row, std::uint64_t sequence, bool damaged,
               const Milestones& marks) {
  const bool by_sequence =
      row.start == 0 && marks.sequence != 0 && marks.change != 0 && (damaged || !marks.forked);
  return sequence < marks.sequence ||
         row.reach(sequence) < (by_sequence ? marks.sequence : marks.change);
}

std::uint64_t wall_clock_us() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::microseconds(1);
}

}  // namespace

Milestones::Milestones(const StoreMarks& marks)
    : change(marks.get(Mark::change)),
      sequence(marks.get(Mark::application)),
      forked(BacklogMark::of(marks.get(Mark::backlog)).forked) {
  for (std::size_t i = 0; i < kNotes.size(); ++i) {
    const std::uint64_t word = marks.get(kNotes[i].second);
    displaced[i] = {marks.get(kNotes[i].first), word & ~kKeptBit, (word & kKeptBit) != 0};
  }
}

std::string_view Milestones::remark_on(const store::Recovered& found) const {
  const auto stored =
      std::ranges::find(found.sessions, stored_key(KeySpace::lineage), stored_key_of);
  const auto row = value_of<LineageRow>(stored != found.sessions.end() ? stored->state.view() : "");
  const std::uint64_t last = found.last ? found.last->header.sequence : 0;
  if (!is_behind(row, last, found.is_damaged(), *this)) {
    return displaced[0].change != 0 ? "this was an old copy when it was started in place of another"
                                    : "";
  }
  const auto is_this = [&](const Displaced& note) {
    return note.is_reached(row.start, {row.reach(last), last});
  };
  return std::ranges::any_of(displaced, is_this)
             ? "this store served until an older one was started in its place, and may be gone "
               "back to"
             : "this is an old copy: another copy of the store has served since";
}

Lineage::Lineage(Owner& owner, store::Store& store, RowTable& table, bool damaged, const Log& log)
    : marks_(owner), store_(store) {
  const auto last = value_of<LineageRow>(table, KeySpace::lineage);
  const std::uint64_t sequence = store.last_change();
  const std::uint64_t reached = last.reach(sequence);
  const Milestones found(marks_);
  const std::uint64_t mark = found.change;
  forked_ = found.forked;
  displaced_ = found.displaced;
  stale_ = is_behind(last, sequence, damaged, found);
  review_notes(last.start, {reached, sequence}, {std::max<std::uint64_t>(mark, 1), found.sequence});
  forked_ |= stale_ && last.frozen != 0;  // Plain openings have used the lost records' numbers.
  if (stale_) report_lost_records(log);

  const std::uint64_t highest = std::max(reached, mark);
  const std::uint64_t now = wall_clock_us();
  const std::uint64_t start = now > highest ? now : highest + kLeap;
  base_ = start - sequence;
  LineageRow next{.base = base_, .records_file = marks_.file_id(), .start = start};
  next.hold_seconds = marks_.hold_time().count();
  hold_time_ = last.hold_seconds != 0 ? std::chrono::seconds(last.hold_seconds) : kUsualHoldTime;
  // It is the last opening that may have been the mistake, and rows must not wait an hour for that.
  if (next.records_file != 0)
    hold_time_ = std::min(hold_time_, std::max(kUsualHoldTime, marks_.hold_time()));
  // A plain opening sees no marks, so it must leave the store no nearer to them than it was.
  if (next.records_file == 0) {
    next.start = last.start;
    next.hold_seconds = last.hold_seconds;
    next.frozen = std::max<std::uint64_t>(reached, 1);
  }
  table.insert(stored_key(KeySpace::lineage), store::bytes_of(next));

  // Another copy may have given out the step numbers that this one has reserved, and damage may
  // have taken the reservation.
  const bool vouched_for =
      !stale_ && !damaged && mark != 0 && last.records_file == next.records_file;
  if (sequence > 0 && !vouched_for) {
    const std::uint64_t number = std::max(start, value_of<std::uint64_t>(table, KeySpace::number));
    table.insert(stored_key(KeySpace::number), store::bytes_of(number));
  }
  table.keep_changes();
}

// A stale copy is one that was displaced, or else it displaces the copy whose marks it has found.
void Lineage::review_notes(std::uint64_t start, const Displaced& reached, const Displaced& found) {
  if (!stale_) return;
  const auto is_outdated = [&](const Displaced& each) { return each.is_outdated(start); };
  auto* note = std::ranges::find_if(
      displaced_, [&](const Displaced& each) { return each.is_reached(start, reached); });
  was_displaced_ = note != displaced_.end();
  if (!was_displaced_) note = std::ranges::find_if(displaced_, is_outdated);
  if (note == displaced_.end()) return;
  others_kept_sessions_ = note->kept;
  close_ways_back(note - displaced_.begin());
  if (!was_displaced_) *note = found;
}

// They get new names, since the back end may know the lost ones' numbers from this copy. The cursor
// is left alone, because a fork's numbers name other records.
void Lineage::report_lost_records(const Log& log) {
  store::RecordQueue& records = store_.records();
  const auto backlog = BacklogMark::of(marks_.get(Mark::backlog));
  const std::uint32_t missing = backlog.end - static_cast<std::uint32_t>(records.end());
  const std::uint64_t lost =
      forked_ ? backlog.waiting : std::min<std::uint64_t>(backlog.waiting, missing);
  for (std::uint64_t i = 0; i < lost; ++i) records.append(store::kInDoubt, {});
  forked_ = true;
  log("the store is an old copy, and lacks up to {} records that the back end had not taken", lost);
}

// A record that has been freed cannot show whether its session was among those that were kept.
bool Lineage::inherits(const ResumeRequest& ended) const {
  return was_displaced_ && (!others_kept_sessions_ || marks_.is_unclaimed(ended));
}

void Lineage::note_kept() {
  for (Displaced& note : displaced_) {
    displaced_is_new_ |= note.change != 0 && !std::exchange(note.kept, true);
  }
}

// Until its first batch is durable, a stale copy may itself have to ask for the session again.
void Lineage::note_end(std::uint64_t session) {
  if (!displaced_[0].kept) return;
  stale_ && !opened_ ? claim(session) : marks_.claim_end(session);
}

void Lineage::close_ways_back(std::size_t from) {
  std::ranges::fill(std::span(displaced_).subspan(from), Displaced{});
  displaced_is_new_ = true;
}

void Lineage::batch_is_durable() {
  for (const std::uint64_t id : std::exchange(claims_, {})) marks_.claim_end(id);
  opened_ = true;
  note_backlog();
  // The restore was meant, then. The next mistake needs the place of this note.
  if (displaced_[0].kept && Clock::now() > opened_at_ + marks_.hold_time()) close_ways_back(0);
  if (std::exchange(displaced_is_new_, false)) {
    for (std::size_t i = 0; i < kNotes.size(); ++i) {
      const Displaced& note = displaced_[i];
      if (note.change == 0 && marks_.get(kNotes[i].first) == 0) continue;  // It would take places.
      marks_.set(kNotes[i].second, note.sequence | (note.kept ? kKeptBit : 0));
      marks_.set(kNotes[i].first, note.change);
    }
  }
  marks_.set(Mark::application, store_.last_change());
  marks_.set(Mark::change, base_ + store_.last_change());
}

// Until the first batch is durable, the mark is all that remembers what a stale copy lacks.
void Lineage::note_backlog() {
  if (!opened_) return;
  const store::Range waiting = store_.records().waiting();
  marks_.set(Mark::backlog,
             BacklogMark{static_cast<std::uint32_t>(waiting.end), waiting.size(), forked_}.word());
}

}  // namespace holdfast::server
