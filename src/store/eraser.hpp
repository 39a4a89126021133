#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <span>
#include <string>

#include "store/lease.hpp"
#include "store/ranges.hpp"

namespace holdfast::store {

using Clock = std::chrono::steady_clock;

// A file that is not needed any more. It is removed once a cursor of `released` is durable.
struct Discard {
  std::string file;
  std::uint64_t released = 0;
};

// Overwrites bytes that are no longer needed with zeros, each by its own deadline, unless new data
// has overwritten them by then. It belongs to the thread that writes the store.
class Eraser {
 public:
  // `files` are the descriptors of kFileNames. Takes up the directory's spent files.
  Eraser(const Lease& lease, std::array<int, kFileNames.size()> files);

  // A long range is spread over up to a second from `due` on.
  void schedule(const std::string& file, Range range, Clock::time_point due);
  // New data is about to be written there.
  void cancel(unsigned file, Range range);
  // Once erased, kFileNames[file] may be cut to this length.
  void needs_only(unsigned file, std::uint64_t length) { needed_[file] = length; }

  // Renames the files now, and erases them soon.
  void discard(std::span<const Discard> files);
  void cursor_is_durable(std::uint64_t released);
  [[nodiscard]] std::uint64_t durable_cursor() const { return durable_cursor_; }

  [[nodiscard]] Clock::time_point due() const;
  // Erases what is due by `horizon`. A backlog of records can die much faster than a disk writes,
  // so one call takes only a short slice of that, and as much as was `written` since the last.
  void erase(Clock::time_point horizon, std::uint64_t written = 0);
  // From now on nothing waits for its time. What is early goes in slices too.
  void hasten() { hastens_ = has_more_ = true; }
  [[nodiscard]] bool hastens() const { return hastens_; }
  // Roughly.
  [[nodiscard]] std::uint64_t unerased_bytes() const;
  // For a full disk: frees the room of every spent file now.
  void erase_spent_files();
  // Erases all, and syncs, unless another process asks for the store first.
  void erase_everything();

 private:
  struct Chunk {
    std::uint64_t end = 0;
    Clock::time_point due;
  };
  struct Target {
    std::map<std::uint64_t, Chunk> chunks;  // By where each begins. They do not overlap.
    std::optional<std::uint64_t> released;  // Set for a spent file.
  };

  static void cut_out(Target& target, Range range);
  void take_up_spent(std::size_t most);
  void erase(const std::string& name, Target& target, Clock::time_point horizon);
  bool reads_as_zeros(int file, Range range);
  void write_zeros(int file, Range range);
  void remove_finished_files();

  const Lease& lease_;
  std::array<int, kFileNames.size()> files_;
  std::array<std::uint64_t, kFileNames.size()> needed_{UINT64_MAX, UINT64_MAX, UINT64_MAX};
  std::map<std::string, Target, std::less<>> targets_;
  std::deque<Discard> spent_;  // Under their new names, and not yet among the targets.
  std::uint64_t durable_cursor_ = 0;
  Clock::time_point due_ = Clock::time_point::max();
  std::uint64_t slice_ = 0;  // The bytes that are left of it.
  bool has_more_ = false;
  bool hastens_ = false;
  bool yields_ = false;
  std::string buffer_;
};

}  // namespace holdfast::store
