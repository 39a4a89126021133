#include "server/crash_guard.hpp"

#include <algorithm>
#include <utility>

#include "client/crash_watch.hpp"

namespace holdfast::server {
namespace {

using Suspect = store::CrashNotes::Suspect;

constexpr unsigned kEventShift = 56;

// Names one call. Input can be handled in every life and never become durable, so a call for it is
// known by where the stored input begins. Any other callback is acquitted by returning.
std::uint64_t call_of(Event event, std::uint64_t input_begin) {
  return (static_cast<std::uint64_t>(event) << kEventShift) |
         (event == Event::input ? input_begin : 0);
}

Event event_of(const Suspect& suspect) {
  return static_cast<Event>(suspect.progress >> kEventShift);
}

}  // namespace

CrashGuard::CrashGuard(store::CrashNotes& notes, std::span<const store::SavedSession> recovered)
    : notes_(notes) {
  const std::uint64_t id = notes.running.exchange(0);
  const std::uint64_t earned = client::kStrikesForADeath + std::exchange(notes.faulted, 0);
  client::charge_crashes_to(std::atomic_ref(notes.faulted));
  if (id == 0) return;
  // A session that was never stored comes back as a new one.
  const auto stored = std::ranges::find(recovered, id, &store::SavedSession::id);
  const std::uint64_t input_begin = stored == recovered.end() ? 0 : stored->input.begin();
  const std::uint64_t call = call_of(static_cast<Event>(notes.event), input_begin);
  // Only a death after the reset takes the count past the limit.
  const bool was_reset = verdict(id, input_begin) != kInnocent;

  // The latest suspect goes first, and the oldest falls off the end.
  auto& suspects = notes.suspects;
  const auto is_same = [&](const Suspect& each) {
    return each.session == id && each.progress == call;
  };
  auto* const found = std::find_if(suspects.begin(), suspects.end() - 1, is_same);
  const std::uint64_t had = is_same(*found) ? found->strikes : 0;
  *found = {id, call,
            was_reset ? client::kStrikesToReset + 1
                      : std::min<std::uint64_t>(had + earned, client::kStrikesToReset)};
  std::rotate(suspects.begin(), found, found + 1);
}

CrashGuard::~CrashGuard() { client::charge_crashes_to(std::nullopt); }

void CrashGuard::passed(std::uint64_t session, Event event) {
  if (event == Event::input) return;
  for (Suspect& suspect : notes_.suspects) {
    if (suspect.session == 0) break;
    if (suspect.session == session && event_of(suspect) == event) suspect.strikes = 0;
  }
}

void CrashGuard::allow_one_more_try(std::uint64_t session) {
  for (Suspect& suspect : notes_.suspects) {
    if (suspect.session == session) suspect.strikes = client::kStrikesToReset - 1;
  }
}

CrashGuard::Verdict CrashGuard::verdict(std::uint64_t session, std::uint64_t input_begin) const {
  std::uint64_t strikes = 0;
  for (const Suspect& suspect : notes_.suspects) {
    if (suspect.session == 0) break;
    if (suspect.session == session && suspect.progress == call_of(event_of(suspect), input_begin)) {
      strikes = std::max(strikes, suspect.strikes);
    }
  }
  if (strikes > client::kStrikesToReset) return kEvenOnClose;
  return strikes == client::kStrikesToReset ? kPoisonous : kInnocent;
}

}  // namespace holdfast::server
