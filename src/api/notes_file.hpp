#pragma once

#include <array>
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
  // They follow the notes.
  [[nodiscard]] std::span<engine::BlameHistory> histories() const {
    return {reinterpret_cast<engine::BlameHistory*>(notes_.data() + notes_.size()), kHistories};
  }
  // When the store was last known to be served.
  [[nodiscard]] engine::Time& served_at() const { return head().served_at; }
  // Notes which program serves from now on. True if that is neither the last one, nor one of the
  // last two that have crashed or hung.
  [[nodiscard]] bool note_program(std::uint64_t fingerprint, engine::Death last_death) const;

 private:
  static constexpr std::size_t kHistories = 512;

  struct alignas(64) Head {
    std::uint64_t boot = 0;
    std::uint64_t size = 0;  // Of the notes, which tells a handler's from those of steps.
    engine::Time served_at;
    std::uint64_t program = 0;
    std::array<std::uint64_t, 2> faulty_programs{};
  };

  [[nodiscard]] Head& head() const { return *reinterpret_cast<Head*>(mapping_.data()); }

  store::Mapping mapping_;
  std::span<engine::BlameNote> notes_;
};

}  // namespace holdfast::api
