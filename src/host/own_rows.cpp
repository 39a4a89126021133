#include "host/own_rows.hpp"

#include <utility>

namespace holdfast::host {

OwnRows::OwnRows(store::Store& store) : store_(store), next_id_(first_row_id()) {}

void OwnRows::load(const OwnKey& key, store::SavedSession saved) {
  erase(key);
  store_.add(rows_[key] = std::move(saved));
}

store::SavedSession& OwnRows::put(const OwnKey& key, std::string_view value) {
  load(key, SingleRow{key.space, key.bytes(), value}.entry(next_id_++));
  return rows_.at(key);
}

void OwnRows::erase(const OwnKey& key) {
  if (const auto row = rows_.extract(key)) store_.forget(row.mapped());
}

}  // namespace holdfast::host
