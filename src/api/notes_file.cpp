#include "api/notes_file.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/file.hpp"
#include "host/boot.hpp"
#include "store/directory.hpp"

namespace holdfast::api {
namespace {

UniqueFd open_notes(int directory, std::size_t size) {
  UniqueFd file = open_file(directory, store::kBlameName, O_RDWR | O_CREAT);
  store::reserve_for_mapping(file.get(), size, "the store's notes of blame");
  return file;
}

// The notes only count crashes, so a block that cannot be read must not keep the store from
// serving.
store::Mapping map_notes(int directory, std::size_t size) try {
  return {open_notes(directory, size).get(), store::kBlameName};
} catch (const std::system_error& error) {
  if (error.code() != std::errc::io_error || unlinkat(directory, store::kBlameName, 0) < 0) throw;
  return {open_notes(directory, size).get(), store::kBlameName};
}

}  // namespace

NotesFile::NotesFile(int directory, std::size_t capacity)
    : mapping_(map_notes(directory, size_for(capacity))), memory_(memory_behind(head(), capacity)) {
  const std::span<std::byte> notes = std::as_writable_bytes(memory_.notes);
  if (head().boot == host::this_boot().id && head().size == notes.size()) return;
  if (head().boot != 0) std::ranges::fill(notes, std::byte{});
  head() = {.boot = host::this_boot().id, .size = notes.size()};
}

std::vector<NotesFile::Suspect> NotesFile::read_suspects(int directory) {
  using engine::BlameNote;
  if (faccessat(directory, store::kBlameName, F_OK, 0) < 0 && errno == ENOENT) return {};
  const std::string bytes = read_file(directory, store::kBlameName);
  Head head;
  if (bytes.size() < sizeof(Head)) return {};
  std::memcpy(&head, bytes.data(), sizeof(Head));
  if (head.boot != host::this_boot().id || head.size > bytes.size()) return {};
  const std::size_t capacity = head.size / sizeof(BlameNote);
  // The traces of a file from release 0.6.0 are missing, and so are zeros.
  std::vector<Head> copy(size_for(capacity) / sizeof(Head) + 1);
  std::ranges::fill(std::as_writable_bytes(std::span(copy)), std::byte{});
  std::memcpy(copy.data(), bytes.data(), std::min(bytes.size(), size_for(capacity)));
  const engine::BlameMemory memory = memory_behind(copy.front(), capacity);
  std::vector<Suspect> suspects;
  for (std::size_t index = 0; index < capacity; ++index) {
    const BlameNote& note = memory.notes[index];
    if (note.state == BlameNote::State::unused) break;
    if (note.state == BlameNote::State::free || note.event.kind > engine::Kind::records) continue;
    if (note.strikes >= engine::Blame::kSuspect || memory.traces[index].is_aside) {
      suspects.push_back({note, memory.traces[index]});
    }
  }
  return suspects;
}

std::size_t NotesFile::size_for(std::size_t capacity) {
  return sizeof(Head) + (capacity * (sizeof(engine::BlameNote) + sizeof(engine::BlameTrace))) +
         (kHistories * sizeof(engine::BlameHistory));
}

engine::BlameMemory NotesFile::memory_behind(Head& head, std::size_t capacity) {
  auto* const notes = reinterpret_cast<engine::BlameNote*>(&head + 1);
  auto* const histories = reinterpret_cast<engine::BlameHistory*>(notes + capacity);
  return {.notes = {notes, capacity},
          .traces = {reinterpret_cast<engine::BlameTrace*>(histories + kHistories), capacity},
          .histories = {histories, kHistories}};
}

bool NotesFile::note_program(std::uint64_t fingerprint, engine::Death last_death) const {
  auto& faulty = head().faulty_programs;
  const std::uint64_t last = std::exchange(head().program, fingerprint);
  if (last_death == engine::Death::fault && last != faulty[0]) faulty = {last, faulty[0]};
  return fingerprint != last && std::ranges::count(faulty, fingerprint) == 0;
}

}  // namespace holdfast::api
