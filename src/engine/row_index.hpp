#pragma once

#include <cstddef>
#include <functional>
#include <string_view>
#include <utility>
#include <vector>

#include "ports/journal.hpp"

namespace holdfast::engine {

// Rows in the order of their keys, at about one pointer each. A std::map would take eight times
// that, and over a second to fill with a million rows. See journal/row-pages.md.
class RowIndex {
 public:
  using Row = ports::StoredRow;

  explicit RowIndex(const std::vector<Row*>& rows);
  // Those of them that it has left out, because another has their key.
  std::vector<Row*> take_twins() { return std::exchange(twins_, {}); }

  [[nodiscard]] std::size_t size() const { return size_; }
  [[nodiscard]] Row* find(std::string_view key) const;
  [[nodiscard]] std::vector<Row*> list(std::string_view prefix) const;
  // Shows the rows with that prefix in order, from the key `start` on, until `wants_more` says no.
  void visit(std::string_view prefix, std::string_view start,
             const std::function<bool(Row&)>& wants_more) const;
  // Of the rows with that prefix. It costs one look for each block of them, up to `enough`.
  [[nodiscard]] std::size_t count(std::string_view prefix, std::size_t enough) const;
  // REQUIRES: no row has its key.
  void insert(Row& row);
  // Null if there is none.
  Row* take(std::string_view key);

 private:
  using Block = std::vector<Row*>;

  // The block that the key belongs in, and its place there. REQUIRES: there is a block.
  [[nodiscard]] std::pair<std::ptrdiff_t, std::ptrdiff_t> place_of(std::string_view key) const;

  std::vector<Block> blocks_;  // None is empty.
  std::vector<Row*> twins_;
  std::size_t size_ = 0;
};

}  // namespace holdfast::engine
