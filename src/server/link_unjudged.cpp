// What a later start must know of a stored session that has not been resumed.
#include "server/link.hpp"

namespace holdfast::server {

void Link::note_stale_store() {
  if (core_.is(Phase::loaded)) save_flag(store::kFoundStale);
}

void Link::save_flag(std::uint32_t flag) {
  if (saved_.has(flag)) return;
  saved_.flags |= flag;
  context_.store.changed(saved_);
}

// Its version has shown it to be current. Release 0.4.0 may have told the application otherwise.
void Link::settle_notes() {
  if (saved_.has(store::kGivenUp)) {
    context_.log("resetting {}: the application has been told that it is gone", peer().to_string());
    return end(Errc::hold_expired);
  }
  constexpr std::uint32_t kDoubts = store::kFoundStale | kMayRepeat;
  if (!saved_.extras.contains(store::kLeftAloneSection) && !saved_.has(kDoubts)) return;
  saved_.flags &= ~kDoubts;
  set_section(store::kLeftAloneSection, {});
}

}  // namespace holdfast::server
