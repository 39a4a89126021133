#include "server/steps/delivery_notes.hpp"

#include <fcntl.h>

#include <atomic>
#include <ranges>

#include "base/check.hpp"
#include "base/file.hpp"
#include "server/moment.hpp"

namespace holdfast::server {
namespace {

// Its blocks are reserved, since a full disk would show as SIGBUS.
UniqueFd open_notes(int directory) {
  UniqueFd file = open_file(directory, "deliveries", O_RDWR | O_CREAT);
  errno = posix_fallocate(file.get(), 0, (DeliveryNotes::kCapacity + 1) * sizeof(DeliveryNote));
  check(errno == 0 ? 0 : -1, "make room for the store's deliveries file");
  return file;
}

// An exception may come from a failure that hits every step, such as a database's. So the last
// such death counts only if another step has just succeeded.
void count_death(DeliveryNote& note) {
  const std::uint8_t marks = note.marks;
  if ((marks & DeliveryNote::kOut) != 0) {
    ++note.deaths;
    note.marks = 0;
  } else if ((marks & DeliveryNote::kLeft) != 0) {
    const bool proven = (marks & DeliveryNote::kLastTry) != 0;
    if (proven || note.deaths + 1U < DeliveryNote::kDeathsToGiveUp) ++note.deaths;
    note.marks = DeliveryNote::kThrows;
  } else {
    note.marks &= DeliveryNote::kThrows;
  }
}

}  // namespace

DeliveryNotes::DeliveryNotes(int directory)
    : mapping_(open_notes(directory).get()), outage_began_(past_time(head().arrived_ms)) {
  // Release 0.3.0 named no boot.
  if (head().connection != 0 && head().connection != this_boot()) {
    for (DeliveryNote& note : notes()) {
      if (note.kind != 0) note.kind = 0;
    }
    head().arrived_ms = 1;
    outage_began_ = past_time(head().arrived_ms);
  }
  head().connection = this_boot();
  // The lowest are used first, so that few pages become dirty.
  for (std::size_t index = kCapacity; index-- > 0;) {
    DeliveryNote& note = notes()[index];
    if (note.kind == 0 || inherited_.size() >= kCapacity / 2 ||
        !inherited_.try_emplace({note.kind, note.connection, note.sequence}, &note).second) {
      free_.push_back(&note);
    } else {
      count_death(note);
    }
  }
}

// The first place in the file is no note, and has only the time and the boot.
DeliveryNote& DeliveryNotes::head() const {
  return *reinterpret_cast<DeliveryNote*>(mapping_.data());
}

void DeliveryNotes::note_serving(Clock::time_point now) { head().arrived_ms = to_ms(now); }

DeliveryNote* DeliveryNotes::inherit(int kind, std::uint64_t connection, std::uint64_t sequence) {
  const auto found = inherited_.extract({kind, connection, sequence});
  return found ? found.mapped() : nullptr;
}

void DeliveryNotes::forget_inherited() {
  for (DeliveryNote* note : inherited_ | std::views::values) remove(*note);
  inherited_.clear();
}

DeliveryNote& DeliveryNotes::add(const DeliveryNote& note) {
  DeliveryNote& place = *free_.back();
  free_.pop_back();
  DeliveryNote unnamed = note;
  unnamed.kind = 0;
  place = unnamed;
  std::atomic_signal_fence(std::memory_order_seq_cst);  // A kill leaves no note half written.
  place.kind = note.kind;
  return place;
}

void DeliveryNotes::remove(DeliveryNote& note) {
  note.kind = 0;
  free_.push_back(&note);
}

void DeliveryNotes::note_stop(bool failed) {
  for (DeliveryNote& note : notes()) {
    if (note.kind == 0 || (note.marks & DeliveryNote::kOut) == 0) continue;
    note.marks &= ~DeliveryNote::kOut;
    if (!failed) note.marks |= DeliveryNote::kLeft;
  }
}

}  // namespace holdfast::server
