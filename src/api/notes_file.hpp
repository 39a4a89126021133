#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "engine/blame.hpp"
#include "store/mapping.hpp"

namespace holdfast::api {

// The engine's notes of blame, in a mapped file beside the store. Keeping them costs no system
// call, and they outlive the process though not the boot.
class NotesFile {
 public:
  struct Suspect {
    engine::BlameNote note;
    engine::BlameTrace trace;
  };

  NotesFile(int directory, std::size_t capacity);

  // Those that are suspected or set aside. It changes nothing, and a server may be running.
  static std::vector<Suspect> read_suspects(int directory);

  [[nodiscard]] const engine::BlameMemory& memory() const { return memory_; }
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

  // The notes follow the head, then the histories, and then the traces.
  static std::size_t size_for(std::size_t capacity);
  static engine::BlameMemory memory_behind(Head& head, std::size_t capacity);

  [[nodiscard]] Head& head() const { return *reinterpret_cast<Head*>(mapping_.data()); }

  store::Mapping mapping_;
  engine::BlameMemory memory_;
};

}  // namespace holdfast::api
