#include "client/suspect.hpp"

#include <unistd.h>

#include <atomic>
#include <mutex>
#include <thread>
#include <utility>

#include "client/crash_watch.hpp"
#include "client/version_record_impl.hpp"

namespace holdfast::client {
namespace {

// In place of the strikes that would reset it, if the last was for a save.
constexpr std::uint32_t kSetAside = std::uint32_t{1} << 16;
constexpr std::chrono::seconds kLongestAside{60};  // The default hold time.

// The process in which a Stream last made progress. A forked child has shown nothing yet.
std::atomic<pid_t> progress_in = 0;

}  // namespace

// A thread that once worked on the Stream may take its charge back while another uses the Stream.
struct Suspect::Charge {
  static std::shared_ptr<Charge>& of_this_thread() {
    thread_local std::shared_ptr<Charge> last;
    return last;
  }

  // REQUIRES: `mutex`.
  void take_back() {
    if (std::exchange(thread, {}) != std::thread::id() && strikes) *strikes = before;
  }

  const ForkGuard fork_guard;
  const pid_t process = getpid();
  VersionRecord record;  // It keeps the strikes mapped.
  std::mutex mutex;
  std::thread::id thread;  // That works on it.
  std::optional<std::atomic_ref<std::uint32_t>> strikes;
  std::uint32_t before = 0;
};

Suspect::Suspect() : charge_(std::make_shared<Charge>()) {}

Suspect::~Suspect() {
  if (charge_->fork_guard.forked()) return;
  const std::scoped_lock lock(charge_->mutex);
  if (charge_->thread == std::this_thread::get_id()) {
    charge_->thread = {};
    charge_crashes_to(std::nullopt);
  }
  charge_->take_back();
}

bool Suspect::admit(const VersionRecord& record, std::uint64_t loaded_version) {
  const control::HeldRecord* const held = record ? record.impl().held() : nullptr;
  if (held == nullptr) return true;
  charge_->record = record;
  if (held->crashes() < kSetAside) return held->crashes() < kStrikesToReset;
  if (control::incarnation_of(loaded_version) + 1 == held->state().incarnation) {
    held->crashes() = 0;  // The predecessor's save had succeeded.
  } else {
    aside_until_ = std::chrono::steady_clock::now() + kLongestAside;
  }
  return true;
}

bool Suspect::is_set_aside() {
  if (!aside_until_) return false;
  if (progress_in != getpid() && std::chrono::steady_clock::now() < *aside_until_) return true;
  aside_until_.reset();
  on_last_try_ = true;
  charge_->record.impl().held()->crashes() = kStrikesToReset - kStrikesForADeath;
  return false;
}

void Suspect::begin(Work work) {
  std::shared_ptr<Charge>& last = Charge::of_this_thread();
  if (last != charge_) end_for_this_thread();
  if (!charge_->record || charge_->fork_guard.forked()) return;
  const std::scoped_lock lock(charge_->mutex);
  charge_->take_back();
  const auto strikes = charge_->strikes.emplace(charge_->record.impl().held()->crashes());
  charge_->thread = std::this_thread::get_id();
  charge_->before = strikes;
  const std::uint32_t after = charge_->before + kStrikesForADeath;
  work_ = work;
  const bool saving = work == Work::saving;
  strikes = saving && after >= kStrikesToReset && !on_last_try_ ? kSetAside : after;
  charge_crashes_to(saving ? std::nullopt : charge_->strikes);
  last = charge_;
}

void Suspect::end() {
  if (charge_->fork_guard.forked()) return;
  if (Charge::of_this_thread() == charge_) charge_crashes_to(std::nullopt);
  const std::scoped_lock lock(charge_->mutex);
  charge_->take_back();
}

void Suspect::end_of(Work work) {
  if (work_ == work) end();
}

void Suspect::end_for_this_thread() {
  const std::shared_ptr<Charge> last = std::exchange(Charge::of_this_thread(), nullptr);
  if (!last) return;
  charge_crashes_to(std::nullopt);
  if (last->fork_guard.forked()) return;
  const std::scoped_lock lock(last->mutex);
  if (last->thread == std::this_thread::get_id()) last->take_back();
}

void Suspect::note_progress() {
  progress_in = charge_->process;
  on_last_try_ = false;
  if (!charge_->record) return;
  const std::scoped_lock lock(charge_->mutex);
  charge_->before = 0;
  const bool charged = charge_->thread != std::thread::id();
  charge_->record.impl().held()->crashes() = charged ? kStrikesForADeath : 0;
}

}  // namespace holdfast::client
