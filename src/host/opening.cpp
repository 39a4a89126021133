#include "host/opening.hpp"

#include <algorithm>
#include <utility>

#include "host/row_format.hpp"
#include "recovery/seal.hpp"

namespace holdfast::host {
namespace {

constexpr std::uint64_t kMostWaiting = (std::uint64_t{1} << 30) - 1;

// A survey has sorted the runs.
bool has_gap(const store::FoundRecords& records) {
  std::uint64_t covered = records.released;
  for (const store::RecordRun& run : records.runs) {
    if (run.first <= covered) covered = std::max(covered, run.end);
  }
  return covered < records.end;
}

}  // namespace

BacklogMark BacklogMark::of(std::uint64_t word) {
  return {static_cast<std::uint32_t>(word), word >> 32 & kMostWaiting, (word >> 62 & 1) != 0};
}

std::uint64_t BacklogMark::word() const {
  return std::uint64_t{forked ? 3U : 2U} << 62 | std::min(waiting, kMostWaiting) << 32 | end;
}

std::uint32_t name_of_opening(std::uint64_t opening, std::uint64_t base) {
  return store::checksum(store::bytes_of(std::array{opening, base}));
}

recovery::Copy copy_of(const store::Recovered& found) {
  std::string bytes;
  for (const store::SavedSession& each : found.sessions) {
    if (!each.has(store::kRow)) continue;
    const auto row = SingleRow::of(each);
    if (row && row->space == KeySpace::lineage) bytes = row->value;
  }
  auto last = store::load<recovery::Opening>(bytes.append(sizeof(recovery::Opening), '\0'));
  // A store with no base that release 0.3.0 has served since its plain openings has only the bare
  // sequence number again.
  const bool was_plain = found.last && (found.last->header.flags & store::kServedPlain) != 0;
  if (last.start == 0 && !was_plain) last.base = last.frozen = 0;
  return {.last = last,
          .sequence = found.last ? found.last->header.sequence : 0,
          .damaged = found.is_damaged(),
          .births = {found.births, found.twin_births},
          .folder = found.folder,
          .lacks_files = found.lost_batches == 0 && has_gap(found.records)};
}

store::Assessor assessor_for(recovery::Admission admission) {
  return [admission = std::move(admission)](const store::Recovered& found) {
    const recovery::Copy copy = copy_of(found);
    return store::Standing{copy.last.base,
                           admission.refutes(copy),
                           admission.vouches_for(copy),
                           {copy.last.beginnings.begin(), copy.last.beginnings.end()}};
  };
}

store::Gate Opening::gate() {
  return {assessor_for(registry_.admission()), [this](const store::Recovered& found) {
            found_ = registry_.admit(found);
            last_opening_ = found.last ? found.last->header.opening : 0;
          }};
}

recovery::Opening Opening::begin(store::Store& store) {
  store_ = &store;
  forked_ = found_.admission.witness().forked;
  recovery::Opening next =
      found_.admission.next_opening(found_.copy, registry_.time_of_day_us(), store.births());
  next.folders = store.folders();
  folder_ = next.folders[0];
  base_ = next.base;
  store.set_plain(next.frozen != 0);
  take_seal();
  // The last holder may have died before it marked its last batch, which a splice now releases.
  const recovery::Witness& witness = found_.admission.witness();
  const bool has_bare_sequence = witness.mark == 0 && witness.sequence != 0;
  if (!was_accepted() && found_.copy.was_protected() && found_.copy.position() > witness.mark &&
      !has_bare_sequence) {
    set_marks(found_.copy.last.base, found_.copy.sequence);
  }
  return row_ = next;
}

void Opening::take_seal() {
  const recovery::Copy& copy = found_.copy;
  const std::uint64_t records_file = found_.admission.witness().records_file;
  const std::uint64_t found = registry_.mark(Mark::opening);
  registry_.set_mark(Mark::opening, seal_ = recovery::Seal::token(store_->opening()));
  registry_.check_fence(true);  // Or it may have taken a successor's seal.
  const auto name = name_of_opening(last_opening_ ^ records_file ^ copy.folder, copy.last.base);
  is_sealed_ = !was_accepted() && found_.admission.vouches_for(copy) &&
               recovery::Seal::vouches_for(copy, name, found, registry_.mark(Mark::change));
}

void Opening::close_seal() {
  const std::uint64_t records_file = found_.admission.witness().records_file;
  const auto name = name_of_opening(store_->opening() ^ records_file ^ folder_, base_);
  const std::uint64_t next =
      is_sealed_ || all_judged_ ? recovery::Seal::closed(name) : recovery::Seal::open(name);
  if (registry_.swap_mark(Mark::opening, seal_, next)) seal_ = next;
}

// Otherwise that copy would pass for a backup after a reboot.
std::optional<recovery::Opening> Opening::renew() {
  if (std::exchange(remakes_, store_->remakes()) == store_->remakes()) return std::nullopt;
  row_.births = store_->births();
  row_.folders = store_->folders();
  return row_;
}

// They get new names, since the back end may know the lost ones' numbers from this copy. The cursor
// is left alone, because a fork's numbers name other records.
std::optional<std::uint64_t> Opening::report_lost_records() {
  if (!found_.admission.refutes(found_.copy)) return std::nullopt;
  store::RecordQueue& records = store_->records();
  const auto backlog = BacklogMark::of(registry_.mark(Mark::backlog));
  const std::uint32_t missing = backlog.end - static_cast<std::uint32_t>(records.end());
  // Plain openings have used the lost records' numbers too.
  const std::uint64_t lost = forked_ || found_.copy.last.frozen != 0
                                 ? backlog.waiting
                                 : std::min<std::uint64_t>(backlog.waiting, missing);
  for (std::uint64_t i = 0; i < lost; ++i) records.append(store::kInDoubt, {});
  forked_ = true;
  return lost;
}

std::uint64_t Opening::least_number() const {
  return found_.admission.keeps_numbers(found_.copy) ? 0 : base_ + found_.copy.sequence;
}

void Opening::batch_is_durable() {
  if (!std::exchange(is_durable_, true)) close_seal();
  // A plain opening moves the marks once, which makes every earlier copy an old one.
  const std::uint64_t sequence =
      std::exchange(found_.leaves_service, false) ? found_.copy.sequence : store_->last_change();
  set_marks(base_, sequence);
  // A successor that has put its verdicts off has not taken the records from this owner.
  registry_.check_fence(registry_.mark(Mark::opening) != seal_);
  registry_.batch_is_durable(base_ + store_->last_change());
}

void Opening::set_marks(std::uint64_t base, std::uint64_t sequence) {
  set_backlog_mark();
  registry_.set_mark(Mark::application, sequence);
  registry_.set_mark(Mark::change, base + sequence);
}

// Until the first batch is durable, the mark is all that remembers what a stale copy lacks.
void Opening::note_backlog() {
  if (is_durable_) set_backlog_mark();
}

void Opening::set_backlog_mark() {
  const store::Range waiting = store_->records().waiting();
  registry_.set_mark(
      Mark::backlog,
      BacklogMark{static_cast<std::uint32_t>(waiting.end), waiting.size(), forked_}.word());
}

}  // namespace holdfast::host
