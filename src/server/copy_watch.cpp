#include "server/copy_watch.hpp"

#include <stdexcept>
#include <thread>

#include "control/copy_marks.hpp"

namespace holdfast::server {
namespace {

using namespace std::chrono_literals;

// The daemon may be away, or keep its state on the very disk that has failed.
constexpr auto kPatience = 20s;
constexpr auto kPoll = 2ms;

}  // namespace

CopyWatch::CopyWatch(Owner& owner, store::Store& store, const Log& log)
    : marks_(owner),
      store_(store),
      log_(log),
      is_marked_(marks_.get(Mark::copies) != 0),
      failures_(store.failures()) {
  log_notices();
  if (!store.lacks_copy()) return;
  failed_at_ = store.last_change();
  if (marks_.get(Mark::copies) == control::kCopyFailureSaved) saved_ = UINT64_MAX;
  // The predecessor ended while it waited, and a resume would release its last batch.
  if (marks_.get(Mark::copies) == control::kCopyFailed) have_marks_saved();
}

void CopyWatch::batch_is_durable() {
  log_notices();
  if (std::exchange(failures_, store_.failures()) != store_.failures())
    failed_at_ = saved_ = std::nullopt;
  if (!store_.lacks_copy()) {
    if (std::exchange(is_marked_, false)) marks_.set(Mark::copies, 0);
    return;
  }
  is_marked_ = true;
  // The batch in which a copy failed may have reached its disk all the same.
  if (!failed_at_) failed_at_ = store_.last_change();
  if (saved_ > failed_at_ || saved_ == store_.last_change()) return;
  saved_ = store_.last_change();
  have_marks_saved();
}

void CopyWatch::log_notices() {
  for (const std::string& notice : store_.take_notices()) log_("{}", notice);
}

void CopyWatch::have_marks_saved() const {
  marks_.set(Mark::copies, control::kCopyFailed);
  const auto patience = store::Clock::now() + kPatience;
  while (marks_.get(Mark::copies) == control::kCopyFailed) {
    if (store::Clock::now() > patience) {
      throw std::runtime_error(
          "a copy of the store has failed, and the daemon has not saved that in its state_dir. "
          "Nothing more is acknowledged until it has: start the daemon, or give it a sound disk");
    }
    std::this_thread::sleep_for(kPoll);
  }
}

}  // namespace holdfast::server
