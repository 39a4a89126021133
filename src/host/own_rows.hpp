// The rows that the journal keeps for itself, beside the application's.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <ranges>
#include <string_view>

#include "host/row_format.hpp"
#include "store/store.hpp"

namespace holdfast::host {

class OwnRows {
 public:
  explicit OwnRows(store::Store& store);

  void load(const OwnKey& key, store::SavedSession saved);
  // Replaces any that has the key.
  store::SavedSession& put(const OwnKey& key, std::string_view value);
  void erase(const OwnKey& key);

  // Pairs of a key and a row, in order.
  [[nodiscard]] auto list(KeySpace space) const {
    return std::ranges::subrange(rows_.lower_bound({space}),
                                 rows_.upper_bound({space, UINT64_MAX, UINT64_MAX}));
  }

 private:
  store::Store& store_;
  std::uint64_t next_id_;
  std::map<OwnKey, store::SavedSession> rows_;
};

}  // namespace holdfast::host
