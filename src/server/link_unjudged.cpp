// A stored session that this server cannot judge, because of its options or the host's addresses.
// It is kept for a later start, along with what that start must know.
#include "server/link.hpp"
#include "server/moment.hpp"

namespace holdfast::server {

void Link::leave_alone() {
  if (left_alone_since() != kNever) return;
  const Moment now = Moment::of(context_.now);
  saved_.extras[store::kLeftAloneSection] = store::bytes_of(now);
  saved_.extras_changed = true;
  context_.store.changed(saved_);
}

Clock::time_point Link::left_alone_since() const {
  const auto found = saved_.extras.find(store::kLeftAloneSection);
  return found == saved_.extras.end() ? kNever : store::load<Moment>(found->second).time();
}

// A rollback within the hold time must cost nothing, so due rows wait that long.
bool Link::awaits_rollback() const {
  return core_.is(Phase::loaded) && context_.now < std::min(left_alone_since(), context_.started) +
                                                       context_.lineage.hold_time();
}

void Link::note_missed() {
  if (core_.is(Phase::loaded) && !awaits_rollback()) flag_unjudged(store::kGivenUp);
}

void Link::flag_unjudged(std::uint32_t flag) {
  if (!core_.is(Phase::loaded) || saved_.has(flag)) return;
  saved_.flags |= flag;
  context_.store.changed(saved_);
}

// Its version has shown it to be current.
void Link::settle_notes() {
  if (saved_.has(store::kGivenUp)) {
    context_.log("resetting {}: the application has been told that it is gone", peer().to_string());
    return end(Errc::hold_expired);
  }
  if (left_alone_since() == kNever && !saved_.has(store::kFoundStale)) return;
  saved_.flags &= ~store::kFoundStale;
  set_section(store::kLeftAloneSection, {});
}

}  // namespace holdfast::server
