#pragma once

#include <cstdint>
#include <map>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "engine/deadlines.hpp"
#include "ports/journal.hpp"

namespace holdfast::engine {

// A store's table. It keeps the journal and the deadlines in step with itself.
class Rows {
 public:
  using Row = ports::StoredRow;

  // Takes the rows out of `loaded`.
  Rows(ports::Journal& journal, Deadlines& deadlines, ports::Loaded& loaded);

  [[nodiscard]] const Row* find(std::string_view key) const;
  [[nodiscard]] const Row* find(std::uint64_t id) const;
  [[nodiscard]] std::vector<const Row*> list(std::string_view prefix) const;

  void put(std::string_view key, std::string_view value, Time due = kNever, Time now = {});
  void erase(std::string_view key);
  void deadline_has_moved(std::uint64_t id, Time due);

 private:
  Row& index(Row row);

  ports::Journal& journal_;
  Deadlines& deadlines_;
  std::uint64_t next_id_;
  std::unordered_map<std::uint64_t, Row> by_id_;
  std::map<std::string_view, const Row*> by_key_;
};

}  // namespace holdfast::engine
