#pragma once

#include <atomic>
#include <cstddef>
#include <string_view>

#include "store/ranges.hpp"

namespace holdfast::store {

// A whole file in memory, shared with the page cache.
class Mapping {
 public:
  struct ForReading {};

  Mapping(int file, std::string_view name);
  // Reads nothing yet, so use only what read() has given.
  Mapping(int file, std::string_view name, ForReading /*tag*/);
  Mapping(const Mapping&) = delete;
  Mapping& operator=(const Mapping&) = delete;
  ~Mapping();

  [[nodiscard]] char* data() const { return data_; }
  // As much of that range as the file has. Throws std::system_error if the disk fails.
  std::string_view read(Range range);
  // Its file system has refused a page, so it has become zeros that no other process sees.
  [[nodiscard]] bool is_lost() const { return is_lost_; }
  // Maps the file in the same place again. It may be lost again at once.
  void restore(int file);
  // For a handler of SIGBUS. If the address is in a mapping, that is lost, and this gives true.
  static bool absorb_fault(const void* address);

 private:
  char* data_ = nullptr;
  std::size_t size_;
  Range present_;  // What read() has brought in last.
  std::atomic<bool> is_lost_ = false;
};

// Gives a file that will be mapped its blocks now, since a full disk would later show as SIGBUS.
void reserve_for_mapping(int file, std::size_t size, std::string_view name);

}  // namespace holdfast::store
