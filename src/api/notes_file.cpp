#include "api/notes_file.hpp"

#include <fcntl.h>

#include <algorithm>

#include "base/check.hpp"
#include "base/file.hpp"
#include "host/boot.hpp"

namespace holdfast::api {
namespace {

// Its blocks are reserved, since a full disk would show as SIGBUS.
UniqueFd open_notes(int directory, std::size_t size) {
  UniqueFd file = open_file(directory, "blame", O_RDWR | O_CREAT);
  if (file_size(file.get()) == 0) write_in_place(file.get());
  errno = posix_fallocate(file.get(), 0, static_cast<off_t>(size));
  check(-errno, "make room for the store's notes of blame");
  return file;
}

}  // namespace

NotesFile::NotesFile(int directory, std::size_t capacity)
    : mapping_(open_notes(directory, sizeof(Head) + (capacity * sizeof(engine::BlameNote))).get()),
      notes_(reinterpret_cast<engine::BlameNote*>(&head() + 1), capacity) {
  if (head().boot == host::this_boot().id && head().size == notes_.size_bytes()) return;
  if (head().boot != 0) std::ranges::fill(std::as_writable_bytes(notes_), std::byte{});
  head() = {.boot = host::this_boot().id, .size = notes_.size_bytes()};
}

}  // namespace holdfast::api
