#include "store/remaker.hpp"

#include <fcntl.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include "base/check.hpp"
#include "base/thread_signals.hpp"

namespace holdfast::store {
namespace {

// Ext4 notices a dead device only when it commits its journal. Until then it takes leases that no
// successor could use, and the copies do not change roles.
void make_disk_commit(int directory) {
  block_signals();
  const UniqueFd file(openat(directory, ".", O_TMPFILE | O_WRONLY | O_CLOEXEC, 0));
  if (file) fsync(file.get());
}

}  // namespace

Remaker::Remaker(const Lease& principal, Side& target, const Side& source, Opener open_writer,
                 int event)
    : principal_(principal),
      target_(target),
      source_(source),
      open_writer_(std::move(open_writer)),
      event_(event) {
  if (target.lease == &principal) prober_ = std::jthread(make_disk_commit, principal.directory());
}

void Remaker::wait(std::uint64_t ticks) {
  stage_ = Stage::waiting;
  is_claimed_ = false;
  pause_ = ticks;
  due_at_ = source_.writer->ticks() + ticks;
}

bool Remaker::wants_inventory() {
  if (stage_ == Stage::copying && outcome_ != Outcome::none) {
    thread_.join();
    if (outcome_.exchange(Outcome::none) == Outcome::away) {
      wait(pause_);
    } else {
      stage_ = std::exchange(is_claimed_, true) ? Stage::ready : Stage::waiting;
    }
    if (failure_) std::rethrow_exception(std::exchange(failure_, nullptr));
  }
  return stage_ == Stage::waiting && source_.writer->ticks() >= due_at_;
}

void Remaker::copy(Inventory inventory) {
  thread_ = std::jthread([this, inventory = std::move(inventory)]() mutable {
    block_signals();
    try {
      outcome_ = run(std::move(inventory));
    } catch (const std::exception&) {
      failure_ = std::current_exception();
      outcome_ = Outcome::away;
    }
    eventfd_write(event_, 1);
  });
  stage_ = Stage::copying;
}

// False while it is stuck in the disk to which the path still leads.
bool Remaker::end_old_writer() {
  constexpr std::chrono::milliseconds kTimeToEnd{100};
  std::erase_if(target_.stuck, [](const Side::Stuck& each) { return each.writer->stop({}); });
  if (target_.writer && !target_.writer->stop(kTimeToEnd)) {
    if (!target_.own_lease || target_.own_lease->current()) return false;
    target_.stuck.push_back({std::move(target_.own_lease), std::move(target_.writer)});
    target_.lease = nullptr;
  }
  target_.writer.reset();
  return true;
}

Remaker::Outcome Remaker::run(Inventory inventory) {
  if (!end_old_writer()) return Outcome::away;
  const FoundRecords records = inventory.records;
  Remake remake(target_, source_, std::move(inventory), stop_.get_token());
  if (!is_claimed_ && !remake.claim(principal_)) return Outcome::away;
  remake.level();
  if (is_claimed_) {
    check(dup3(target_.lease->directory(), target_.reader.get(), O_CLOEXEC), "open a directory");
    target_.writer = open_writer_(target_, records);
  }
  return Outcome::levelled;
}

void Remaker::join(Inventory inventory, std::shared_ptr<const WriteJob> job) {
  stage_ = Stage::joining;
  target_.writer->set_patience({});
  target_.writer->start(std::move(job),
                        [remake = Remake(target_, source_, std::move(inventory),
                                         stop_.get_token())]() mutable { remake.level(); });
}

}  // namespace holdfast::store
