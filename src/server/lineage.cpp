#include "server/lineage.hpp"

#include <algorithm>
#include <chrono>

namespace holdfast::server {
namespace {

// If the clock has been set back, a base is this far above the last mark. That is more than the
// batches and steps of an opening.
constexpr std::uint64_t kLeap = std::uint64_t{1} << 32;
constexpr std::uint64_t kKeptBit = std::uint64_t{1} << 63;  // In Mark::displaced_sequence.

struct LineageRow {
  std::uint64_t base = 0;
  std::uint64_t records_file = 0;  // The id of the file of version records, which a reboot changes.
  std::uint64_t start = 0;         // The base plus the sequence number at the opening.
  std::uint64_t frozen = 0;        // What the store had reached when plain openings began.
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
Value value_of(const RowTable& table, KeySpace space) {
  const StoredRow* const row = table.find(stored_key(space));
  const bool whole = row != nullptr && row->value().size() >= sizeof(Value);
  return whole ? store::load<Value>(row->value()) : Value{};
}

std::uint64_t wall_clock_us() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::microseconds(1);
}

}  // namespace

Lineage::Lineage(Owner& owner, store::Store& store, RowTable& table, bool damaged, const Log& log)
    : marks_(owner), store_(store) {
  const auto last = value_of<LineageRow>(table, KeySpace::lineage);
  const std::uint64_t sequence = store.last_change();
  const std::uint64_t reached = last.frozen != 0 ? last.frozen : last.base + sequence;
  const std::uint64_t mark = marks_.get(Mark::change);
  // Release 0.3.0 knows only this bare sequence number. It is also all that is left to judge by if
  // damage has taken the base.
  const std::uint64_t bare_mark = marks_.get(Mark::application);
  const bool base_lost = damaged && last.start == 0 && bare_mark != 0;
  stale_ = sequence < bare_mark || (reached < mark && !base_lost);

  const std::uint64_t noted = marks_.get(Mark::displaced_sequence);
  displaced_ = {marks_.get(Mark::displaced_change), noted & ~kKeptBit, (noted & kKeptBit) != 0};
  const bool opened_since = displaced_.change == 0 || last.start > displaced_.change;
  was_displaced_ =
      stale_ && !opened_since && reached >= displaced_.change && sequence >= displaced_.sequence;
  if (was_displaced_) {
    others_kept_sessions_ = displaced_.kept;
    close_way_back();
  } else if (stale_ && opened_since) {
    displaced_ = {std::max<std::uint64_t>(mark, 1), bare_mark};
    displaced_is_new_ = true;
  }
  forked_ = BacklogMark::of(marks_.get(Mark::backlog)).forked;
  if (stale_) report_lost_records(log);

  const std::uint64_t highest = std::max(reached, mark);
  const std::uint64_t now = wall_clock_us();
  const std::uint64_t start = now > highest ? now : highest + kLeap;
  base_ = start - sequence;
  LineageRow next{.base = base_, .records_file = marks_.file_id(), .start = start};
  // A plain opening sees no marks, so it must leave the store no nearer to them than it was.
  if (next.records_file == 0) {
    next.start = last.start;
    next.frozen = std::max<std::uint64_t>(reached, 1);
  }
  table.insert(stored_key(KeySpace::lineage), store::bytes_of(next));

  // Another copy may have given out the step numbers that this one has reserved.
  const bool vouched_for = !stale_ && mark != 0 && last.records_file == next.records_file;
  if (sequence > 0 && !vouched_for) {
    const std::uint64_t number = std::max(start, value_of<std::uint64_t>(table, KeySpace::number));
    table.insert(stored_key(KeySpace::number), store::bytes_of(number));
  }
  table.keep_changes();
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
  displaced_is_new_ |= displaced_.change != 0 && !std::exchange(displaced_.kept, true);
}

// Until its first batch is durable, a stale copy may itself have to ask for the session again.
void Lineage::note_end(std::uint64_t session) {
  if (!displaced_.kept) return;
  stale_ && !opened_ ? claim(session) : marks_.claim_end(session);
}

void Lineage::close_way_back() { displaced_is_new_ |= std::exchange(displaced_, {}).change != 0; }

void Lineage::batch_is_durable() {
  for (const std::uint64_t id : std::exchange(claims_, {})) marks_.claim_end(id);
  opened_ = true;
  note_backlog();
  // The restore was meant, then. The next mistake needs the place of this note.
  if (displaced_.kept && Clock::now() > opened_at_ + marks_.hold_time()) close_way_back();
  if (std::exchange(displaced_is_new_, false)) {
    marks_.set(Mark::displaced_sequence, displaced_.sequence | (displaced_.kept ? kKeptBit : 0));
    marks_.set(Mark::displaced_change, displaced_.change);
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
