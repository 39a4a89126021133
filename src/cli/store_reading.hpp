// Reads stores for `holdfast store`, and changes nothing. A server may be writing them.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <vector>

#include "ports/journal.hpp"
#include "store/copies.hpp"

namespace holdfast::cli {

// The store in a Server's directory, or each of those in serve()'s. Throws if there is none.
std::vector<store::Places> stores_in(const std::filesystem::path& directory,
                                     const std::filesystem::path& mirror);

class StoreReading {
 public:
  enum class From : std::uint8_t {
    all_copies,  // As a start would find it.
    directory_alone,
  };

  // Throws store::Unusable and std::system_error.
  StoreReading(store::Places places, Keys keys, From from = From::all_copies);

  [[nodiscard]] const store::Places& places() const { return places_; }
  [[nodiscard]] const Keys& keys() const { return keys_; }
  [[nodiscard]] std::uint64_t id() const { return id_; }
  [[nodiscard]] std::uint64_t batch() const {
    return found_.last ? found_.last->header.sequence : 0;
  }
  [[nodiscard]] const store::Recovered& found() const { return found_; }
  // In the order of their keys.
  [[nodiscard]] std::vector<ports::StoredRow> rows(std::string_view prefix) const;
  // Those that the back end has not taken, in order. It may read the store again.
  void for_each_record(const std::function<void(const Record&)>& visit);

 private:
  void read();
  // From `number` on. Stops at a missing record, unless the gap begins at `number` and `is_lost`.
  std::uint64_t visit_records(std::uint64_t number, std::uint64_t end, bool is_lost,
                              const std::function<void(const Record&)>& visit);

  store::Places places_;
  Keys keys_;
  From from_;
  std::uint64_t id_ = 0;
  store::Recovered found_;
};

}  // namespace holdfast::cli
