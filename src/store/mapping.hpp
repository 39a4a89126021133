#pragma once

#include <cstddef>
#include <string_view>

namespace holdfast::store {

// A whole file in memory, shared with the page cache.
class Mapping {
 public:
  explicit Mapping(int file);
  Mapping(const Mapping&) = delete;
  Mapping& operator=(const Mapping&) = delete;
  ~Mapping();

  [[nodiscard]] char* data() const { return data_; }

 private:
  char* data_ = nullptr;
  std::size_t size_;
};

// Gives a file that will be mapped its blocks now, since a full disk would later show as SIGBUS.
void reserve_for_mapping(int file, std::size_t size, std::string_view name);

}  // namespace holdfast::store
