#include "server/lineage.hpp"

#include <algorithm>
#include <chrono>
#include <span>
#include <utility>

#include "server/link.hpp"

namespace holdfast::server {
namespace {

// If the clock has been set back, a base is this far above the last mark. That is more than the
// batches and steps of an opening.
constexpr std::uint64_t kLeap = std::uint64_t{1} << 32;
constexpr std::uint64_t kKeptBit = std::uint64_t{1} << 63;  // In a note's sequence.
constexpr std::array kNotes{std::pair(Mark::displaced_change, Mark::displaced_sequence),
                            std::pair(Mark::second_change, Mark::second_sequence)};
constexpr std::string_view kUnvouched =
    "this is a copy, and counts as an old one, since the host has no mark to judge it by";

// The marks between two openings of a store. Only another copy can have set one of those.
struct Gap {
  std::uint64_t reached = 0;
  std::uint64_t start = 0;
};

struct LineageRow {
  [[nodiscard]] std::uint64_t reach(std::uint64_t sequence) const {
    return frozen != 0 ? frozen : base + sequence;
  }

  std::uint64_t base = 0;
  std::uint64_t records_file = 0;  // The id of the file of version records, which a reboot changes.
  std::uint64_t start = 0;         // The base plus the sequence number at the opening.
  std::uint64_t frozen = 0;        // What the store had reached when plain openings began.
  std::uint64_t hold_seconds = 0;
  std::uint64_t births = 0;   // Of the files that the last protected opening wrote to.
  std::uint64_t service = 0;  // A checksum of the options that chose that opening's service.
  std::uint64_t former = 0;   // What the store had reached when those options last changed.
  std::array<Gap, 8> gaps{};  // At the latest changes of those options, the last one first.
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

// The fields that an earlier version did not have are zero.
template <typename Value>
Value value_of(std::string_view bytes) {
  return store::load<Value>(std::string(bytes).append(sizeof(Value), '\0'));
}

template <typename Value>
Value value_of(const RowTable& table, KeySpace space) {
  const StoredRow* const row = table.find(stored_key(space));
  return value_of<Value>(row != nullptr ? row->value() : "");
}

// A store with no base that release 0.3.0 has served since its plain openings has only the bare
// sequence number again.
LineageRow in_force(LineageRow row, const store::Recovered& found) {
  const bool was_plain = found.last && (found.last->header.flags & store::kServedPlain) != 0;
  if (row.start == 0 && !was_plain) row.base = row.frozen = 0;
  return row;
}

LineageRow row_in(const store::Recovered& found) {
  const auto stored =
      std::ranges::find(found.sessions, stored_key(KeySpace::lineage), stored_key_of);
  return in_force(value_of<LineageRow>(stored != found.sessions.end() ? stored->state.view() : ""),
                  found);
}

std::uint64_t sequence_of(const store::Recovered& found) {
  return found.last ? found.last->header.sequence : 0;
}

// With no mark, only the very files that served last are known to be no backup.
bool is_unvouched_copy(const LineageRow& row, const store::Recovered& loaded,
                       const Milestones& marks) {
  return marks.available && marks.change == 0 && marks.sequence == 0 && row.births != 0 &&
         row.births != loaded.births;
}

// Release 0.3.0 knows only the bare sequence number. A store that has no base is judged by that, if
// damage has taken the base, or if nothing but that release can have made the number fall.
bool is_behind(const LineageRow& row, const store::Recovered& loaded, const Milestones& marks) {
  const std::uint64_t sequence = sequence_of(loaded);
  const bool by_sequence =
      row.start == 0 && marks.sequence != 0 && (loaded.is_damaged() || !marks.forked);
  // Openings for another service have left this one's mark where it was, as plain ones do.
  const bool was_away = row.former != 0 && row.service != marks.service && marks.change < row.start;
  const std::uint64_t reached = was_away ? row.former : row.reach(sequence);
  const auto has_mark = [&](const Gap& gap) {
    return row.service != marks.service && gap.reached < marks.change && marks.change < gap.start;
  };
  return is_unvouched_copy(row, loaded, marks) || sequence < marks.sequence ||
         std::ranges::any_of(row.gaps, has_mark) ||
         reached < (by_sequence ? marks.sequence : marks.change);
}

std::uint64_t made_at_ms(const store::SavedSession& session) try {
  return StoreMarks::made_at(Ticket::parse(session.origin.ticket));
} catch (const std::system_error&) {
  return 0;  // No copy serves a session whose ticket is damaged.
}

std::uint64_t wall_clock_us() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::microseconds(1);
}

}  // namespace

Milestones::Milestones(const StoreMarks& marks, const ServerOptions& options)
    : change(marks.get(Mark::change)),
      sequence(marks.get(Mark::application)),
      waiting_records(BacklogMark::of(marks.get(Mark::backlog)).waiting),
      forked(BacklogMark::of(marks.get(Mark::backlog)).forked),
      available(marks.file_id() != 0),
      service(store::checksum(fmt::format("{} {} {}", options.service, options.port,
                                          options.listen ? options.listen->to_string() : ""))) {
  for (std::size_t i = 0; i < kNotes.size(); ++i) {
    const std::uint64_t word = marks.get(kNotes[i].second);
    displaced[i] = {marks.get(kNotes[i].first), word & ~kKeptBit, (word & kKeptBit) != 0};
  }
}

bool Milestones::refute(const store::Recovered& found) const {
  return is_behind(row_in(found), found, *this);
}

std::string_view Milestones::remark_on(const store::Recovered& found) const {
  const LineageRow row = row_in(found);
  const std::uint64_t last = sequence_of(found);
  if (is_unvouched_copy(row, found, *this)) return kUnvouched;
  if (!refute(found)) {
    return displaced[0].change != 0 ? "this was an old copy when it was started in place of another"
                                    : "";
  }
  const auto is_this = [&](const Displaced& note) {
    return note.is_reached(row.start, {row.reach(last), last});
  };
  return std::ranges::any_of(displaced, is_this)
             ? "this store served until an older one was started in its place, and may be gone "
               "back to, at the cost of all that the other has stored since, its sessions included"
             : "this is an old copy: another copy of the store has served since";
}

Lineage::Lineage(const ServerOptions& options, Owner& owner, store::Store& store, RowTable& table,
                 const store::Recovered& loaded, const Log& log)
    : marks_(owner), store_(store) {
  const auto last = in_force(value_of<LineageRow>(table, KeySpace::lineage), loaded);
  const std::uint64_t sequence = store.last_change();
  const std::uint64_t reached = last.reach(sequence);
  const Milestones found(marks_, options);
  const std::uint64_t mark = found.change;
  forked_ = found.forked;
  displaced_ = found.displaced;
  stale_ = is_behind(last, loaded, found);
  newest_ = marks_.get(Mark::newest_session);
  review_notes(last.start, {reached, sequence}, {std::max<std::uint64_t>(mark, 1), found.sequence});
  forked_ |= stale_ && last.frozen != 0;  // Plain openings have used the lost records' numbers.
  if (is_unvouched_copy(last, loaded, found)) {
    log("{}", kUnvouched);
  } else if (stale_) {
    report_lost_records(log);
  }
  if (stale_ && !was_displaced_) note_sessions(loaded, found.displaced[0].change != 0);

  const std::uint64_t highest = std::max(reached, mark);
  const std::uint64_t now = wall_clock_us();
  const std::uint64_t start = now > highest ? now : highest + kLeap;
  base_ = start - sequence;
  LineageRow next{
      .base = base_, .records_file = marks_.file_id(), .start = start, .births = loaded.births};
  next.service = found.service;
  next.former = last.former;
  next.gaps = last.gaps;
  if (next.records_file != 0 && last.service != found.service && last.service != 0) {
    next.former = reached;
    std::shift_right(next.gaps.begin(), next.gaps.end(), 1);
    next.gaps[0] = {reached, start};
  }
  next.hold_seconds = marks_.hold_time().count();
  hold_time_ = last.hold_seconds != 0 ? std::chrono::seconds(last.hold_seconds) : kUsualHoldTime;
  // It is the last opening that may have been the mistake, and rows must not wait an hour for that.
  if (next.records_file != 0)
    hold_time_ = std::min(hold_time_, std::max(kUsualHoldTime, marks_.hold_time()));
  // A plain opening sees no marks, so it must leave the store no nearer to them than it was.
  if (next.records_file == 0) {
    next.start = last.start;
    next.births = last.births;
    next.service = last.service;
    next.hold_seconds = last.hold_seconds;
    next.frozen = std::max<std::uint64_t>(reached, 1);
  }
  store.set_plain(next.records_file == 0);
  table.insert(stored_key(KeySpace::lineage), store::bytes_of(next));

  // Another copy may have given out the step numbers that this one has reserved, and damage may
  // have taken the reservation.
  const bool vouched_for =
      !stale_ && !loaded.is_damaged() && mark != 0 && last.records_file == next.records_file;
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

// It only rises, and does so ahead of the note. If it has been evicted, earlier copies may have had
// any session.
void Lineage::note_sessions(const store::Recovered& loaded, bool others_stand) {
  std::uint64_t newest = newest_ == 0 && others_stand ? wall_clock_us() / 1000 : 1;
  for (const store::SavedSession& session : loaded.sessions) {
    newest = std::max(newest, made_at_ms(session));
  }
  newest_ = std::max(newest, newest_);
  marks_.set(Mark::newest_session, newest_);
}

// A record that has been freed cannot show whether its session was among those that were kept. But
// no old copy had one that is newer than all of theirs, unless it was offered to them as new.
bool Lineage::inherits(const store::SavedSession& ended) const {
  if (!was_displaced_) return false;
  const bool only_here =
      newest_ != 0 && ended.has(store::kConfirmed) && made_at_ms(ended) > newest_;
  return !others_kept_sessions_ || only_here || ended.has(store::kEndClaimed) ||
         marks_.is_unclaimed(resume_request(ended));
}

// One that has begun under this copy is no other's.
void Lineage::note_kept(const store::SavedSession& session) {
  if (displaced_[0].change == 0) return;
  if (newest_ != 0 && made_at_ms(session) > newest_) return;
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
