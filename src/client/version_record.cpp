#include "holdfast/version_record.hpp"

#include "client/crash_watch.hpp"
#include "client/ended_rule.hpp"
#include "client/shim.hpp"
#include "client/version_record_impl.hpp"
#include "control/convert.hpp"

namespace holdfast {

using control::Progress;
using control::VersionState;
using protocol::Reason;

namespace {

Progress furthest(const Progress& a, const Progress& b) {
  return {std::max(a.input, b.input), std::max(a.output_end, b.output_end),
          a.input_ended || b.input_ended, a.output_ended || b.output_ended};
}

constexpr unsigned kSpareBit = 0x80;  // Of the options' last byte.

control::PackedOptions with_spare_bit(control::PackedOptions options, bool set) {
  options.back() = static_cast<std::uint8_t>((options.back() & ~kSpareBit) | (set ? kSpareBit : 0));
  return options;
}

}  // namespace

Progress client::progress_of(const Position& position) {
  return {position.input, position.output_end, position.input_ended, position.output_ended};
}

bool VersionRecord::may_await_answer(order::Time now) const {
  return impl_->question_.is_open(now);
}

VersionRecord::Impl::~Impl() {
  if (health_ && is_unanswered_ && !fork_guard_.forked()) health_->count({}, -1);
}

void VersionRecord::Impl::note_confirmed(const Advance& advance) {
  const auto& [before, after] = advance;
  const bool has_input = after.input > before.input;
  const bool has_output = after.output_end > before.output_end;
  const bool was_unanswered =
      std::exchange(is_unanswered_, !has_output && (has_input || is_unanswered_));
  if (health_) {
    const bool hangs_up = after.output_ended && !before.output_ended && !after.input_ended;
    health_->count({has_input, has_output, hangs_up},
                   (is_unanswered_ ? 1 : 0) - (was_unanswered ? 1 : 0));
  }
  if (has_output) {
    question_.note_output();
  } else if (has_input) {
    question_.note_input(order::Time::clock::now(), after.output_end != 0);
  }
}

void VersionRecord::Impl::move_to(const std::shared_ptr<const control::RecordMap>& map,
                                  bool still_owned) {
  const std::scoped_lock lock(mutex_);
  if (!held_ || maps_.back()->id() == map->id()) return;
  const control::HeldRecord& old = moved_ ? *moved_ : *held_;
  auto moved =
      still_owned && old.is_orphaned() ? map->remake(old) : map->move_in(old, incarnation_);
  if (!moved) return;
  maps_.push_back(map);
  moved_ = moved;
  has_moved_ = true;
}

template <typename Change>
bool VersionRecord::Impl::change(const Change& change) {
  if (!held_) return true;
  if (fork_guard_.forked()) return false;
  const std::scoped_lock lock(mutex_);
  if (moved_) {
    const Progress progress = held_->progress();  // The file has only its low bits.
    const std::uint64_t bound = held_->output_bound();
    *held_ = *moved_;
    moved_.reset();
    has_moved_ = false;
    if (!held_->bound_output(bound) || !held_->swap(progress) ||
        held_->state().ended != Reason::none) {
      return false;
    }
  }
  return change(*held_);
}

control::HeldRecord* VersionRecord::Impl::held() {
  if (has_moved_) change([](control::HeldRecord& /*held*/) { return true; });
  return held_ ? &*held_ : nullptr;
}

template <typename Value>
bool VersionRecord::Impl::swap(const Value& next) {
  return change([&](control::HeldRecord& held) { return held.swap(next); });
}

void VersionRecord::Impl::set_options(const control::PackedOptions& options) {
  const bool kept = spare_bit();
  change([&](control::HeldRecord& held) {
    held.set_options(with_spare_bit(options, kept));
    return true;
  });
}

bool VersionRecord::Impl::spare_bit() {
  const auto options = held() != nullptr ? held()->options() : std::nullopt;
  return options && (options->back() & kSpareBit) != 0;
}

void VersionRecord::Impl::set_spare_bit(bool set) {
  change([&](control::HeldRecord& held) {
    held.set_options(with_spare_bit(held.options().value_or(control::PackedOptions()), set));
    return true;
  });
}

bool VersionRecord::Impl::allows(const Progress& reach, bool without_versions) const {
  return !held_ || (without_versions && !held_->state().versioned) ||
         furthest(held_->progress(), reach) == held_->progress();
}

void VersionRecord::Impl::follow(const Progress& reach) {
  if (!held_) return;
  // If the record has gone to a successor, so has the session, and the filter refuses the call.
  const Progress next = furthest(held_->progress(), reach);
  if (next != held_->progress()) swap(next);
}

bool VersionRecord::Impl::bound_output(std::uint64_t end) {
  return change([&](control::HeldRecord& held) { return held.bound_output(end); });
}

Position VersionRecord::Impl::to_present(Position stored) {
  if (!keeps_bounds_) bound_output(control::HeldRecord::kUnbounded);
  if (held_ && held_->output_bound() < stored.output_end) {
    stored.output_end = std::max(held_->output_bound(), stored.output_begin);
    stored.output_ended = false;
  }
  return stored;
}

void VersionRecord::Impl::end(Reason reason) {
  if (!held_ || held_->state().ended != Reason::none || fork_guard_.forked()) return;
  VersionState ended = held_->state();
  ended.ended = reason;
  swap(ended);
}

std::optional<control::HeldRecord> VersionRecord::Impl::find_again() const {
  if (fork_guard_.forked()) return std::nullopt;
  const std::scoped_lock lock(mutex_);
  return held_ ? maps_.back()->find(held_->id()) : std::nullopt;
}

VersionRecord VersionRecord::Impl::take_ended(std::uint64_t loaded) const {
  for (auto held = find_again(); held; held = find_again()) {
    const auto next = client::after_loading_ended(held->state(), loaded);
    if (!next) break;
    if (!held->swap(*next)) continue;
    if (held->crashes() >= client::kStrikesToReset) break;
    return VersionRecord(std::make_shared<Impl>(shim_, maps_.back(), *held));
  }
  return {};
}

// A strike stands while the process lives too, since its death may come long after its look.
void VersionRecord::Impl::charge_ended(bool has_progress) const {
  const auto held = find_again();
  if (!held) return;
  held->crashes() = (has_progress ? 0 : held->crashes().load()) + client::kStrikesForADeath;
}

void VersionRecord::Impl::vouch_for(std::optional<std::uint64_t> row) const {
  for (auto held = find_again(); held; held = find_again()) {
    if (held->swap(client::vouching_for(held->state(), incarnation_, row))) return;
  }
}

std::error_code VersionRecord::Impl::loss() const {
  if (fork_guard_.forked()) return Errc::forked;
  const std::scoped_lock lock(mutex_);
  if (!held_) return {};
  const auto state = (moved_ ? *moved_ : *held_).present_state();
  if (!state) return Errc::no_record;
  if (state->incarnation != incarnation_) return Errc::fenced;
  return state->ended != Reason::none ? control::errc_of(state->ended) : std::error_code();
}

std::error_code VersionRecord::Impl::check_fence() const noexcept try {
  const auto shim = shim_.lock();
  return shim ? shim->check_fence() : Errc::fenced;
} catch (const std::exception&) {
  return Errc::no_record;
}

std::uint64_t VersionRecord::next_version() {
  Impl& self = *impl_;
  if (self.held_) self.held_->prefetch();  // For confirm(), once the save is durable.
  const VersionState state = self.held_ ? self.held_->state() : VersionState{};
  if (control::incarnation_of(self.last_version_) != state.incarnation) {
    self.last_version_ = control::version_before_first(state, control::monotonic_ns() / 1'000'000);
  }
  return self.last_version_ = control::version_after(state, self.last_version_);
}

std::error_code VersionRecord::confirm(const Position& position) noexcept {
  return impl_->confirm(position, std::nullopt);
}

std::error_code VersionRecord::confirm(const Position& position, const Position& clear_before,
                                       const Position& clear_after) noexcept {
  return impl_->confirm(position,
                        {{client::progress_of(clear_before), client::progress_of(clear_after)}});
}

std::error_code VersionRecord::Impl::confirm(const Position& position,
                                             const std::optional<Advance>& clear_text) noexcept {
  if (fork_guard_.forked()) return Errc::forked;
  const Progress progress = client::progress_of(position);
  if (!held_) {
    const Progress before = std::exchange(plain_progress_, progress);
    note_confirmed(clear_text.value_or(Advance{before, progress}));
    return {};
  }
  const control::HeldRecord& held = *held_;
  if (held.state().ended != Reason::none) return control::errc_of(held.state().ended);
  // The daemon frees a record a hold time after both FINs, even if some input is yet to be handled.
  // No save after those two can release anything more to the peer.
  const auto is_spent = [&](std::error_code why) {
    return why == Errc::no_record && held.progress().input_ended && held.progress().output_ended;
  };
  if (position.version != 0 && position.version <= held.state().version) {
    const std::error_code why = loss();
    return held.is_orphaned() || is_spent(why) ? check_fence() : why;
  }
  const auto next = control::after_confirm(held.state(), position.version);
  if (!next || position.version > last_version_ ||
      furthest(held.progress(), progress) != progress) {
    return Errc::bad_position;
  }
  const Progress before = held.progress();
  if (swap(*next) && swap(progress)) {
    note_confirmed(clear_text.value_or(Advance{before, progress}));
    return held.is_orphaned() ? check_fence() : std::error_code();
  }
  const std::error_code why = loss();
  if (is_spent(why)) return check_fence();
  return why ? why : Errc::no_record;
}

bool VersionRecord::cover_output(const Position& stored) const {
  const bool is_covered = impl_->to_present(stored).output_end == stored.output_end;
  const control::HeldRecord* const held = impl_->held();
  return is_covered && held != nullptr && held->state().versioned;
}

void VersionRecord::keep_seq_bands(std::uint16_t bands) const {
  if (const control::HeldRecord* const held = bands != 0 ? impl_->held() : nullptr) {
    held->seq_bands() = std::max(held->seq_bands().load(), bands);
  }
}

void VersionRecord::promise_versions() noexcept {
  const control::HeldRecord* const held = impl_->held();
  if (held == nullptr || impl_->fork_guard_.forked() || held->progress() != Progress{}) return;
  VersionState promised = held->state();
  promised.versioned = true;
  impl_->swap(promised);
}

}  // namespace holdfast
