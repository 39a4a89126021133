// From the store's records to the back end, and the limit on those that wait.
#include <algorithm>
#include <thread>

#include "server/due_rows.hpp"
#include "server/loop.hpp"

namespace holdfast::server {
namespace {

using namespace std::chrono_literals;

constexpr auto kRecordsRetry = 5ms;
constexpr auto kLastRecords = 100ms;
// A backlog of this size is allowed on any disk.
constexpr std::uint64_t kSmallBacklog = std::uint64_t{1} << 20;
// Room for two full logs, for the batches that are under way when the limit is reached, for their
// records' move to files, and for the input that then waits.
constexpr std::uint64_t kWorkingRoom = std::uint64_t{1} << 30;

// In the notes of crashes, this stands for the call of on_records that is next.
std::uint64_t next_call(const store::RecordQueue& queue) { return ~queue.released(); }

}  // namespace

void Loop::read_records() {
  store::RecordQueue& queue = store_->records();
  records_at_ = kNever;
  const std::span<const Record> records = queue.peek();
  if (!records.empty() && reader_must_pause()) {
    records_at_ = context_.now + kAfterFailure;
  } else if (!records.empty() && context_.handler.on_records) {
    std::size_t released = 0;
    const auto failure = context_.undo.attempt(nullptr, [&] {
      std::size_t claimed = 0;
      context_.guard.watch(next_call(queue), Event::due,
                           [&] { claimed = context_.handler.on_records(records); });
      if (claimed > records.size()) throw std::logic_error("on_records released more than it got");
      released = claimed;
    });
    if (failure) context_.log("records will be offered again: the handler threw: {}", *failure);
    queue.release(released, !failure && context_.undo.had_effects());
    lineage_.note_backlog();
    if (released < records.size()) {
      records_at_ = context_.now + (failure ? kAfterFailure : kRecordsRetry);
    } else if (!queue.peek().empty()) {
      records_at_ = kAtOnce;
    }
  }
  review_backlog(queue.backlog_bytes());
}

bool Loop::reader_must_pause() {
  if (context_.now >= context_.started + kPauseForDeadlyRow) return false;
  const std::uint64_t call = next_call(store_->records());
  if (context_.guard.verdict(call, 0) != CrashGuard::kInnocent) {
    told_reader_paused_ = true;
    context_.guard.allow_one_more_try(call);  // The next start may be a mended release.
    context_.log("on_records keeps taking the process down, and waits a minute");
  }
  return told_reader_paused_;
}

// The peers have been answered for them, and the store may never be opened again. A successor that
// is waiting must not wait for a slow back end, though.
void Loop::offer_last_records() {
  store::RecordQueue& queue = store_->records();
  const std::uint64_t released = queue.released();
  const Clock::time_point until = Clock::now() + kLastRecords;
  records_at_ = kAtOnce;
  while (records_at_ < until && Clock::now() < until && !tenure_.lease->asked_to_leave()) {
    std::this_thread::sleep_until(records_at_);
    context_.now = Clock::now();
    read_records();
  }
  if (queue.released() != released || store_->has_changes()) sync_last_changes();
  if (const std::uint64_t left = queue.end() - queue.released(); left > 0) {
    context_.log("{} records stay in the store, since the back end has not taken them", left);
  }
}

// Records must not fill the disk, since a reader that changes anything needs a batch to free them.
std::uint64_t Loop::backlog_limit(std::uint64_t bytes) const {
  const std::uint64_t chosen = context_.options.max_record_backlog;
  const auto unused = bytes < kSmallBacklog / 2 ? std::nullopt : store_->room();
  if (!unused) return chosen;
  const std::uint64_t room = bytes + *unused;
  return std::min(chosen, std::max({kSmallBacklog, room / 3, room - std::min(room, kWorkingRoom)}));
}

void Loop::review_backlog(std::uint64_t bytes) {
  const std::uint64_t limit = backlog_limit(bytes);
  Backlog backlog = context_.backlog;
  if (bytes > limit) {
    backlog = Backlog::full;
    if (context_.backlog != backlog) context_.log("input waits for the record reader");
  } else if (bytes > limit - (limit / 8) && backlog == Backlog::low) {
    backlog = Backlog::high;
    context_.log("the largest senders wait for the record reader");
  } else if (bytes <= limit - (limit / 4) && backlog != Backlog::low) {
    backlog = Backlog::low;
    context_.log("input goes on");
  }
  if (backlog == std::exchange(context_.backlog, backlog)) return;
  for (const auto& [id, link] : context_.links) link->backlog_changed();
}

}  // namespace holdfast::server
