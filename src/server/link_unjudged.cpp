// A stored session that this server cannot judge, because of its options or the host's addresses.
// It is kept for a later start, along with what that start must know.
#include "server/link.hpp"

namespace holdfast::server {

LeftAlone LeftAlone::of(const store::SavedSession& saved) {
  const auto found = saved.extras.find(store::kLeftAloneSection);
  const bool whole = found != saved.extras.end() && found->second.size() >= sizeof(LeftAlone);
  return whole ? store::load<LeftAlone>(found->second) : LeftAlone{};
}

Clock::time_point Link::leave_alone() {
  context_.left_alone.insert(id());
  LeftAlone note = LeftAlone::of(saved_);
  if (note.opening == context_.store.opening()) return note.since.time();
  if (note.opening == 0 || note.version != saved_.version) {
    note = {Moment::of(context_.now),
            static_cast<std::uint64_t>(context_.lineage.hold_time().count()), saved_.version};
  }
  note.opening = context_.store.opening();
  saved_.extras[store::kLeftAloneSection] = store::bytes_of(note);
  saved_.extras_changed = true;
  context_.store.changed(saved_);
  context_.rollbacks_end = std::max(context_.rollbacks_end, rollback_ends());
  return note.since.time();
}

Clock::time_point Link::rollback_ends() const {
  const LeftAlone note = LeftAlone::of(saved_);
  return note.opening == context_.store.opening()
             ? note.since.time() + std::chrono::seconds(note.hold_seconds)
             : context_.started + context_.lineage.hold_time();
}

// A rollback within the hold time must cost nothing, so due rows wait that long.
bool Link::awaits_rollback() const {
  return core_.is(Phase::loaded) && context_.now < rollback_ends();
}

void Link::note_missed() {
  if (core_.is(Phase::loaded) && !awaits_rollback()) flag_unjudged(store::kGivenUp);
}

void Link::flag_unjudged(std::uint32_t flag) {
  if (core_.is(Phase::loaded)) save_flag(flag);
}

void Link::save_flag(std::uint32_t flag) {
  if (saved_.has(flag)) return;
  saved_.flags |= flag;
  context_.store.changed(saved_);
}

// Its version has shown it to be current.
void Link::settle_notes() {
  if (saved_.has(store::kGivenUp)) {
    context_.log("resetting {}: the application has been told that it is gone", peer().to_string());
    return end(Errc::hold_expired);
  }
  if (!saved_.extras.contains(store::kLeftAloneSection) && !saved_.has(store::kFoundStale)) return;
  saved_.flags &= ~store::kFoundStale;
  set_section(store::kLeftAloneSection, {});
}

}  // namespace holdfast::server
