// The boundaries of records, which is all that the library reads of them.
#pragma once

#include <cstdint>
#include <string_view>

namespace holdfast::tls {

// The length of the whole records at the front whose headers start with `prefix`.
inline std::size_t whole_records(std::string_view bytes, std::string_view prefix = {}) {
  constexpr std::size_t kHeader = 5;  // A type, a version and a 16-bit length.
  const auto octet = [&](std::size_t at) { return std::size_t{static_cast<uint8_t>(bytes[at])}; };
  std::size_t whole = 0;
  while (whole + kHeader <= bytes.size() && bytes.substr(whole).starts_with(prefix)) {
    const std::size_t next = whole + kHeader + (octet(whole + 3) << 8 | octet(whole + 4));
    if (next > bytes.size()) break;
    whole = next;
  }
  return whole;
}

// REQUIRES: the records are whole.
inline bool has_record_of_type(std::string_view records, char type) {
  while (!records.empty() && records.front() != type) {
    records.remove_prefix(whole_records(records, records.substr(0, 1)));
  }
  return !records.empty();
}

}  // namespace holdfast::tls
