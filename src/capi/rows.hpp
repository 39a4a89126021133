// Rows as the C interface gives them.
#pragma once

#include <cerrno>
#include <forward_list>
#include <string>
#include <vector>

#include "capi/boundary.hpp"
#include "holdfast/holdfast.h"
#include "holdfast/table.hpp"

namespace holdfast::capi {

inline Table::Delay delay_of(std::int64_t due_ms) {
  return due_ms < 0 ? Table::Delay() : std::chrono::milliseconds(due_ms);
}

inline std::chrono::milliseconds time_out_of(std::uint64_t delay_ms) {
  return std::chrono::milliseconds(std::min<std::uint64_t>(delay_ms, INT64_MAX));
}

inline ssize_t lend_value(const std::string* value, const void** out) {
  if (value != nullptr) return lend(*value, out);
  return fail(make_error_code(std::errc::no_such_file_or_directory), "no row has that key");
}

// The rows' bytes move to `kept`.
inline std::vector<holdfast_row> list_rows(std::vector<Row> rows,
                                           std::forward_list<std::string>& kept) {
  std::vector<holdfast_row> listed;
  for (Row& row : rows) {
    const std::string& key = kept.emplace_front(std::move(row.key));
    const std::string& value = kept.emplace_front(std::move(row.value));
    listed.push_back({key.data(), key.size(), value.data(), value.size()});
  }
  return listed;
}

}  // namespace holdfast::capi
