#include "engine/rows.hpp"

#include <utility>

#include "engine/invariant.hpp"

namespace holdfast::engine {

Rows::Rows(ports::Journal& journal, Deadlines& deadlines, ports::Loaded& loaded)
    : journal_(journal), deadlines_(deadlines), next_id_(loaded.next_row_id) {
  for (Row& stored : std::exchange(loaded.rows, {})) {
    Row& row = index(std::move(stored));
    deadlines_.load(Subject::row(row.id), row.due);
    if (loaded.stale && !std::exchange(row.stale, true)) journal_.put(row);
  }
}

const Rows::Row* Rows::find(std::string_view key) const {
  const auto found = by_key_.find(key);
  return found == by_key_.end() ? nullptr : found->second;
}

const Rows::Row* Rows::find(std::uint64_t id) const {
  const auto found = by_id_.find(id);
  return found == by_id_.end() ? nullptr : &found->second;
}

std::vector<const Rows::Row*> Rows::list(std::string_view prefix) const {
  std::vector<const Row*> rows;
  for (auto at = by_key_.lower_bound(prefix); at != by_key_.end(); ++at) {
    if (!at->first.starts_with(prefix)) break;
    rows.push_back(at->second);
  }
  return rows;
}

void Rows::put(std::string_view key, std::string_view value, Time due, Time now) {
  erase(key);
  const Row& row = index({next_id_++, std::string(key), std::string(value), due});
  deadlines_.set(Subject::row(row.id), due, now);
  journal_.put(row);
}

void Rows::erase(std::string_view key) {
  const auto entry = by_key_.extract(key);
  if (!entry) return;
  const std::uint64_t id = entry.mapped()->id;
  deadlines_.cancel(Subject::row(id));
  journal_.erase(*entry.mapped());
  by_id_.erase(id);
}

void Rows::deadline_has_moved(std::uint64_t id, Time due) {
  Row& row = by_id_.at(id);
  row.due = due;
  journal_.put(row);
}

Rows::Row& Rows::index(Row row) {
  const std::uint64_t id = row.id;
  const auto [place, has_new_id] = by_id_.emplace(id, std::move(row));
  Row& kept = place->second;
  invariant(has_new_id && by_key_.emplace(kept.key, &kept).second, "rows share no id and no key");
  return kept;
}

}  // namespace holdfast::engine
