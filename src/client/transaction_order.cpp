#include "client/transaction_order.hpp"

#include <algorithm>
#include <atomic>

#include "client/stand_in.hpp"
#include "client/tcp_socket.hpp"

namespace holdfast::client {
namespace {

// These are never destroyed, since other threads may go on during exit(). A child cannot lock its
// parent's, nor settle what the parent has outstanding.
struct OfProcess {
  std::shared_ptr<Sequence> snapshots = Sequence::make();
  std::shared_ptr<Sequence> loaded_rows = Sequence::make();
  const OfProcess* parents = nullptr;

  static const OfProcess& get() {
    static std::atomic<const OfProcess*> present = nullptr;
    const OfProcess* seen = present.load();
    if (seen != nullptr && !seen->snapshots->is_inherited()) return *seen;
    auto made = std::make_unique<OfProcess>();
    made->parents = seen;
    return present.compare_exchange_strong(seen, made.get()) ? *made.release() : *seen;
  }
};

}  // namespace

std::shared_ptr<Sequence> Sequence::of_snapshots() { return OfProcess::get().snapshots; }
std::shared_ptr<Sequence> Sequence::of_loaded_rows() { return OfProcess::get().loaded_rows; }

Horizon Sequence::horizon(std::shared_ptr<Sequence> sequence, const void* except) {
  std::unique_lock lock(sequence->mutex_);
  const auto& places = sequence->unsettled_;
  const auto last = std::find_if(places.rbegin(), places.rend(),
                                 [&](const auto& place) { return place.second != except; });
  const std::uint64_t number = last != places.rend() ? last->first : 0;
  lock.unlock();
  return {std::move(sequence), number};
}

bool Horizon::reached_or_wake(int socket) const {
  if (number == 0) return true;
  if (sequence->is_inherited()) return false;
  const std::scoped_lock lock(sequence->mutex_);
  if (sequence->reached(number)) return true;
  sequence->waiting_.emplace(number, socket);
  return false;
}

Place::Place(std::shared_ptr<Sequence> sequence, const void* holder) : at_{std::move(sequence)} {
  const std::scoped_lock lock(at_.sequence->mutex_);
  at_.number = ++at_.sequence->last_;
  at_.sequence->unsettled_.emplace(at_.number, holder);
}

Place& Place::operator=(Place&& other) noexcept {
  settle();
  at_ = std::move(other.at_);
  return *this;
}

bool Place::is_awaited() const {
  const std::scoped_lock lock(at_.sequence->mutex_);
  return !at_.sequence->waiting_.empty();
}

void Place::settle() noexcept {  // NOLINT(readability-make-member-function-const)
  if (!at_.sequence || at_.sequence->is_inherited()) return;
  Sequence& sequence = *at_.sequence;
  const std::scoped_lock lock(sequence.mutex_);
  sequence.unsettled_.erase(at_.number);
  auto& waiting = sequence.waiting_;
  for (; !waiting.empty() && sequence.reached(waiting.begin()->first);
       waiting.erase(waiting.begin())) {
    signal_output(waiting.begin()->second);
    StandIn::pass_on_events();
  }
}

}  // namespace holdfast::client
