#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace holdfast {

struct Row {
  std::string key;
  std::string value;
};

// A row whose time has come.
struct DueRow : Row {
  std::chrono::milliseconds age{};  // Since it was due.
  // It was found in an old copy of the store, so it may have been dealt with already.
  bool stale = false;
  // It is from before a reboot, which a rollback of all disks also looks like. So it has been dealt
  // with already if all of the host's disks were rolled back. Also set whenever `stale` is.
  bool may_repeat = false;
  // Input from before it was due may be yet to be handled, as in Connection.
  bool may_overtake = false;
};

// A store's durable rows, which outlive its sessions and the host's boots. Keys and values are any
// bytes. A change is a part of the callback or the step that makes it.
class Table {
 public:
  static constexpr std::size_t kMaxKey = 1024;
  static constexpr std::size_t kMaxValue = std::size_t{1} << 20;
  using Delay = std::optional<std::chrono::milliseconds>;

  // Replaces the row that has this key, and its due time. With a delay, the row is due after that
  // long. Throws std::length_error past either limit.
  virtual void put(std::string_view key, std::string_view value, Delay due = {}) = 0;
  // The same, but the delay counts only the time in which this store is served, and is not stalled.
  // A peer then gets all of that time to deliver an answer that an outage has kept in its buffer.
  virtual void put_time_out(std::string_view key, std::string_view value,
                            std::chrono::milliseconds delay) = 0;
  [[nodiscard]] virtual std::optional<std::string> get(std::string_view key) = 0;
  // Gets the row and removes it.
  virtual std::optional<std::string> take(std::string_view key) = 0;
  // In the order of their keys: the first `limit` whose keys are not below `start`. The loop waits
  // while they are copied, so list a large table in pages. The next page starts at the last key
  // with a zero byte added, and a short page is the last.
  [[nodiscard]] virtual std::vector<Row> rows(std::string_view prefix = {},
                                              std::string_view start = {},
                                              std::size_t limit = SIZE_MAX) = 0;

 protected:
  Table() = default;
  Table(const Table&) = default;
  Table& operator=(const Table&) = default;
  ~Table() = default;
};

}  // namespace holdfast
