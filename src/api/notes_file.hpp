#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "engine/blame.hpp"
#include "store/mapping.hpp"

namespace holdfast::api {

// The engine's notes of blame, in a mapped file beside the store. Keeping them costs no system
// call, and they outlive the process though not the boot.
class NotesFile {
 public:
  NotesFile(int directory, std::size_t capacity);

  [[nodiscard]] std::span<engine::BlameNote> notes() const { return notes_; }
  // When the store was last known to be served.
  [[nodiscard]] engine::Time& served_at() const { return head().served_at; }

 private:
  struct alignas(64) Head {
    std::uint64_t boot = 0;
    std::uint64_t size = 0;  // Of the notes, which tells a handler's from those of steps.
    engine::Time served_at;
  };

  [[nodiscard]] Head& head() const { return *reinterpret_cast<Head*>(mapping_.data()); }

  store::Mapping mapping_;
  std::span<engine::BlameNote> notes_;
};

}  // namespace holdfast::api
