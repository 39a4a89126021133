// The daemon's answers, as text for people.
#pragma once

#include <string>
#include <vector>

#include "cli/request.hpp"

namespace holdfast::cli {

// Columns that are as wide as their widest cell.
class Table {
 public:
  using Row = std::vector<std::string>;

  explicit Table(Row headings) { add(std::move(headings)); }
  void add(Row row);
  void print() const;

 private:
  std::vector<Row> rows_;
  std::vector<std::size_t> widths_;
};

Table session_table();
Table::Row session_row(const Json& session);
Table reset_table();
Table::Row reset_row(const Json& reset);

// The answer to `why`.
void print_story(const Json& story);
void print_status(const Json& status);
// One line: a service's counts, and a bar while it is recovering.
std::string progress_line(const Json& service);

}  // namespace holdfast::cli
