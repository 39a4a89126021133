#include "client/suspect.hpp"

#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <thread>
#include <utility>

#include "base/random.hpp"
#include "client/crash_watch.hpp"
#include "client/version_record_impl.hpp"

namespace holdfast::client {
namespace {

// In place of the strikes that would convict it, unless the last was for a fault such as SIGSEGV.
constexpr std::uint32_t kSetAside = std::uint32_t{1} << 16;
// The same if the last was for a save that was not alone. Later strikes are added to it.
constexpr std::uint32_t kStaggered = 2 * kSetAside;
constexpr std::uint32_t kStaggeredAndSetAside = kStaggered + 6;
// Each of those strikes adds this to the longest stagger, so that a slow loop's batch breaks up
// too.
constexpr std::chrono::microseconds kStaggerStep{500'000};
// Until another Stream has saved something, the database may be at fault. So a Stream that is set
// aside has a try that does not count after this time, and sooner if it is not the only suspect.
constexpr std::chrono::seconds kLongestAside{10};
// As in the server layer, it takes more failing handlers than this to suggest a bad release.
constexpr std::size_t kFewSuspects = 3;
// How often a Stream that is set aside asks whether its turn has come.
constexpr std::chrono::milliseconds kLookAgain{100};

// The process in which a Stream last made progress. A forked child has shown nothing yet.
std::atomic<pid_t> progress_in = 0;
// The Streams that were set aside or staggered when they were loaded, and still exist.
std::atomic<std::size_t> suspects = 0;

// It is never destroyed, since a Stream may be static too.
Trials& trials() {
  static Trials& all = *new Trials;  // NOLINT(cppcoreguidelines-owning-memory)
  return all;
}

// Release 0.3.0 resets a session with a count of kStrikesToReset or more. So the record has those
// marks as small counts, from one up, with its spare bit set.
constexpr std::uint32_t kFirstStaggeredCount = 2;
static_assert(kFirstStaggeredCount + kStaggeredAndSetAside - kStaggered + kStrikesForACrash -
                  kStrikesForADeath <
              kStrikesToReset);

std::uint32_t count_of_mark(std::uint32_t mark) {
  if (mark < kStaggered) return 1;
  return kFirstStaggeredCount + std::min(mark, kStaggeredAndSetAside) - kStaggered;
}

std::uint32_t mark_of_count(std::uint32_t count) {
  if (count == 0 || count >= kStrikesToReset) return count;  // Release 0.3.0 has served it since.
  return count < kFirstStaggeredCount ? kSetAside : kStaggered + count - kFirstStaggeredCount;
}

Suspect::Clock::duration random_steps(std::uint32_t most) {
  return std::chrono::microseconds(random_id() % (most * kStaggerStep).count());
}

}  // namespace

// A thread that once worked on the Stream may take its charge back while another uses the Stream.
struct Suspect::Charge {
  enum class Save : std::uint8_t { none, alone, shared };
  enum class Try : std::uint8_t { ordinary, unproven, last, last_staggered };

  static std::shared_ptr<Charge>& of_this_thread() {
    thread_local std::shared_ptr<Charge> last;
    return last;
  }

  // Keeps the record in step. It writes only a change, since a successor may have the record.
  template <typename Change>
  void change(Change how) {
    if (fork_guard.forked()) return;
    const std::scoped_lock lock(mutex);
    if (!record || abandoned) return;
    const std::uint32_t earlier = strikes_if_it_dies();
    how(*this);
    if (const std::uint32_t now = strikes_if_it_dies(); now != earlier) store(now);
  }

  // A death between the two writes leaves a small count.
  void store(std::uint32_t value) {
    const bool is_mark = value >= kSetAside && !Conviction::is_one(value);
    if (marked && !is_mark) record.impl().set_spare_bit(marked = false);
    strikes() = is_mark ? count_of_mark(value) : value;
    if (!marked && is_mark) record.impl().set_spare_bit(marked = true);
  }

  [[nodiscard]] std::uint32_t strikes_if_it_dies() const {
    const std::uint32_t after = before + kStrikesForADeath;
    const bool handled = handler != std::thread::id();
    if (!handled && save == Save::none) return before;
    if (Conviction::is_one(before)) return after_try;
    if (handled && turn == Try::unproven) return kStrikesToReset;
    if (after < kStrikesToReset || before >= kStaggered || (handled && confirmed)) return after;
    if (handled || save == Save::alone) return turn == Try::ordinary ? kSetAside : after;
    return turn == Try::last_staggered ? after : kStaggered;
  }

  [[nodiscard]] bool is_busy() {
    if (fork_guard.forked()) return false;
    const std::scoped_lock lock(mutex);
    return handler != std::thread::id() || save != Save::none;
  }

  [[nodiscard]] std::atomic_ref<std::uint32_t> strikes() const {
    return record.impl().held()->crashes();
  }

  const ForkGuard fork_guard;
  const pid_t process = getpid();
  VersionRecord record;    // It keeps the strikes mapped.
  bool abandoned = false;  // The Stream has gone, and its strikes stand.
  std::mutex mutex;
  std::uint32_t before = 0;     // The strikes, if the process lives.
  std::uint32_t after_try = 0;  // Its Conviction if the process dies, once it has one.
  bool marked = false;          // The record's spare bit.
  bool confirmed = false;       // A save of it has succeeded in this process.
  std::thread::id handler;
  Save save = Save::none;
  Try turn = Try::ordinary;
};

Suspect::Suspect() : charge_(std::make_shared<Charge>()) {}

Suspect::~Suspect() {
  if (counted_) --suspects;
  if (charge_->fork_guard.forked()) return;
  if (rank_) trials().leave(*rank_, false);
  charge_->change([](Charge& it) {
    if (it.handler != std::this_thread::get_id()) it.handler = {};
  });
  if (Charge::of_this_thread() == charge_) charge_crashes_to(std::nullopt);
  const std::scoped_lock lock(charge_->mutex);
  charge_->abandoned = true;
}

bool Suspect::admit(const VersionRecord& record) {
  const control::HeldRecord* const held = record ? record.impl().held() : nullptr;
  if (held == nullptr) return true;
  charge_->record = record;
  loaded_at_ = Clock::now();
  if (Conviction::is_one(held->crashes())) return admit(Conviction(held->crashes(), loaded_at_));
  charge_->marked = record.impl().spare_bit();
  std::uint32_t strikes = charge_->marked ? mark_of_count(held->crashes()) : held->crashes().load();
  // The save in which the predecessor died has succeeded. It has itself seen to any that it
  // confirmed.
  if (strikes >= kSetAside && record.impl().was_loaded_unconfirmed()) strikes = 0;
  if (charge_->marked || strikes != held->crashes() || strikes >= kSetAside)
    charge_->store(strikes);
  charge_->before = strikes;
  if (strikes < kSetAside) return strikes < kStrikesToReset || admit(Conviction(loaded_at_));
  if (!std::exchange(counted_, true)) ++suspects;
  if (strikes >= kStaggered) {
    stagger_ = random_steps(std::min(strikes, kStaggeredAndSetAside) - kStaggered + 1);
  }
  if (strikes < kStaggered || strikes >= kStaggeredAndSetAside) {
    aside_until_ = Clock::now() + kLongestAside;
  }
  return true;
}

bool Suspect::admit(Conviction conviction) {
  if (conviction.is_final()) return false;
  charge_->store(charge_->before = charge_->after_try = conviction.word());
  conviction_ = conviction;
  rank_ = {conviction.deaths(), random_id()};
  const Clock::time_point due = conviction.next_try(loaded_at_, progress_in == getpid());
  trials().enter(*rank_, due, loaded_at_, [charge = charge_] { return charge->is_busy(); });
  if (!std::exchange(counted_, true)) ++suspects;
  return true;
}

void Suspect::try_if_due(Conviction conviction) {
  const bool others_succeed = progress_in == getpid();
  const Clock::time_point now = Clock::now();
  const Trials::Answer answer = trials().ask(rank_.value_or(Trials::Rank()),
                                             conviction.next_try(loaded_at_, others_succeed), now);
  if (answer == Trials::Answer::wait) return;
  conviction_.reset();
  const Conviction next =
      answer == Trials::Answer::alone
          ? conviction.after_death(now, others_succeed, suspects <= kFewSuspects)
          : conviction.after_shared_death(others_succeed);
  charge_->change([&](Charge& it) { it.after_try = next.word(); });
}

Suspect::Clock::time_point Suspect::look_again() const {
  return shown_at_ && !aside_until_ ? *shown_at_ : Clock::now() + kLookAgain;
}

void Suspect::reconsider(bool has_socket) {
  if (conviction_) return try_if_due(*conviction_);
  if (aside_until_ && progress_in != getpid()) {
    if (suspects > 1 && has_socket && !shown_at_) {
      shown_at_ = Clock::now() + kStaggerStep + random_steps(2);
    }
    if (Clock::now() < std::min(*aside_until_, shown_at_.value_or(*aside_until_))) return;
    aside_until_.reset();
    stagger_.reset();
    charge_->change([](Charge& it) { it.turn = Charge::Try::unproven; });
  } else if (aside_until_) {
    aside_until_.reset();
    shown_at_.reset();
    charge_->change([&](Charge& it) {
      it.turn = stagger_ ? Charge::Try::last_staggered : Charge::Try::last;
      it.before = kStrikesToReset - kStrikesForADeath;
    });
  }
  if (!stagger_ || !has_socket) return;
  if (!shown_at_) shown_at_ = Clock::now() + *stagger_;
  if (Clock::now() >= *shown_at_) stagger_.reset();
}

void Suspect::begin_handling() {
  std::shared_ptr<Charge>& last = Charge::of_this_thread();
  if (last != charge_) end_for_this_thread();
  charge_->change([&](Charge& it) {
    it.handler = std::this_thread::get_id();
    charge_crashes_to(it.strikes());
    last = charge_;
  });
}

void Suspect::end_handling() {
  if (Charge::of_this_thread() == charge_) charge_crashes_to(std::nullopt);
  charge_->change([](Charge& it) { it.handler = {}; });
}

void Suspect::end_for_this_thread() {
  const std::shared_ptr<Charge> last = std::exchange(Charge::of_this_thread(), nullptr);
  if (!last) return;
  charge_crashes_to(std::nullopt);
  last->change([](Charge& it) {
    if (it.handler == std::this_thread::get_id()) it.handler = {};
    if (it.save == Charge::Save::alone) it.save = Charge::Save::shared;
  });
}

void Suspect::begin_saving(bool alone) {
  charge_->change(
      [&](Charge& it) { it.save = alone ? Charge::Save::alone : Charge::Save::shared; });
  Charge::of_this_thread() = charge_;
}

void Suspect::end_saving() {
  charge_->change([](Charge& it) { it.save = Charge::Save::none; });
}

void Suspect::note_confirmed(bool consumed) {
  if (consumed) progress_in = charge_->process;
  if (consumed && rank_ && !conviction_) {
    trials().leave(*rank_, true);
    rank_.reset();
  }
  charge_->change([&](Charge& it) {
    it.confirmed = true;
    if (!consumed) return;
    it.before = 0;
    it.turn = Charge::Try::ordinary;
  });
}

}  // namespace holdfast::client
