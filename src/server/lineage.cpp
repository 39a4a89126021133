#include "server/lineage.hpp"

#include <algorithm>
#include <chrono>
#include <utility>

#include "server/link.hpp"

namespace holdfast::server {
namespace {

std::uint64_t wall_clock_us() {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::microseconds(1);
}

void skip_step_numbers(RowTable& table, std::uint64_t least) {
  const StoredRow* const row = table.find(stored_key(KeySpace::number));
  const std::uint64_t number =
      std::max(least, row != nullptr ? store::load<std::uint64_t>(row->value()) : 0);
  table.insert(stored_key(KeySpace::number), store::bytes_of(number));
}

}  // namespace

Lineage::Lineage(const ServerOptions& options, const Log& log, Owner& owner, std::uint64_t store_id,
                 bool accepts_loss, SharedHighWater& high_water)
    : options_(options),
      log_(log),
      owner_(owner),
      store_id_(store_id),
      accepts_loss_(accepts_loss),
      high_water_(high_water),
      examiner_(std::in_place, options, owner, store_id) {}

store::Gate Lineage::gate() {
  return {.refutes = [this](const store::Recovered& found) { return examiner_->refutes(found); },
          .admit = [this](const store::Recovered& found) { admit(found); }};
}

void Lineage::admit(const store::Recovered& found) {
  copy_ = examiner_->describe(found);
  former_ = former_owner(options_, copy_, store_id_, false);
  if (former_) copy_ = examiner_.emplace(options_, *former_, store_id_).describe(found);
  verdict_ = admission().verdict(copy_);
  if (was_accepted()) {
    if (!accepts_loss_) refuse(options_.directory, verdict_);
    log_("accepting the loss for good: {}", recovery::describe(verdict_));
  }
  owner_.keep_held(true);  // Ahead of the first write, which may stall or fail.
}

void Lineage::open(store::Store& store, RowTable& table, const store::Recovered& loaded) {
  store_ = &store;
  high_water_.store = store_id_;
  high_water_.position = copy_.position();
  forked_ = admission().witness().forked;
  if (admission().refutes(copy_)) report_lost_records();
  if (former_) {
    for (const store::SavedSession& session : loaded.sessions) abandon(*former_, session);
  }
  if (may_repeat()) table.mark_repeats();

  const recovery::Opening next = admission().next_opening(copy_, wall_clock_us(), store.births());
  base_ = next.base;
  store.set_plain(next.frozen != 0);
  table.insert(stored_key(KeySpace::lineage), store::bytes_of(next));
  if (!admission().keeps_numbers(copy_)) skip_step_numbers(table, base_ + copy_.sequence);
  table.keep_changes();
}

// They get new names, since the back end may know the lost ones' numbers from this copy. The cursor
// is left alone, because a fork's numbers name other records.
void Lineage::report_lost_records() {
  store::RecordQueue& records = store_->records();
  const auto backlog = BacklogMark::of(marks().get(Mark::backlog));
  const std::uint32_t missing = backlog.end - static_cast<std::uint32_t>(records.end());
  // Plain openings have used the lost records' numbers too.
  const std::uint64_t lost = forked_ || copy_.last.frozen != 0
                                 ? backlog.waiting
                                 : std::min<std::uint64_t>(backlog.waiting, missing);
  for (std::uint64_t i = 0; i < lost; ++i) records.append(store::kInDoubt, {});
  forked_ = true;
  log_("the store is an old copy, and lacks up to {} records that the back end had not taken",
       lost);
}

void Lineage::batch_is_durable() {
  if (!std::exchange(opened_, true)) {
    marks().set(Mark::opening, opening_mark(store_->opening() ^ marks().file_id(), base_));
  }
  // A plain opening moves the marks once, which makes every earlier copy an old one.
  set_marks(former_ ? copy_.sequence : store_->last_change());
  former_.reset();
  high_water_.position = base_ + store_->last_change();
}

void Lineage::set_marks(std::uint64_t sequence) {
  note_backlog();
  marks().set(Mark::application, sequence);
  marks().set(Mark::change, base_ + sequence);
}

// Until the first batch is durable, the mark is all that remembers what a stale copy lacks.
void Lineage::note_backlog() {
  if (!opened_) return;
  const store::Range waiting = store_->records().waiting();
  marks().set(Mark::backlog,
              BacklogMark{static_cast<std::uint32_t>(waiting.end), waiting.size(), forked_}.word());
}

void Lineage::note_retirement() {
  marks().set(Mark::opening, retirement_mark(marks().get(Mark::change)));
}

}  // namespace holdfast::server
