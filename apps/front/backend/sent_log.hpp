// The last requests that a TCP back end has sent, in a ring that outlives the process. It tells a
// successor which of its steps are in doubt. It is never synced, and whatever it cannot know, as
// after a reboot, counts as sent. See journal/back-ends.md.
#pragma once

#include <filesystem>
#include <unordered_map>
#include <vector>

#include "backend/wires.hpp"
#include "holdfast/unique_fd.hpp"

namespace holdfast::front {

class SentLog {
 public:
  struct Start {
    std::uint64_t boot = 0;
    bool is_new_store = false;  // So no earlier front has had any of its messages.
    Time now;
    std::size_t capacity = std::size_t{1} << 16;
    Time changed_at = Time::min();  // The file's ctime, if there is one.
    std::uint64_t mark = 0;         // The last mark() of an earlier front, if that is known.
  };

  static Time changed_at(const std::filesystem::path& file);
  static std::uint64_t this_boot();
  // No log that was last written before then can pass for current beside this mark.
  static std::uint64_t mark_at(std::uint64_t boot, Time time);

  // Earlier fronts must have been fenced.
  SentLog(const std::filesystem::path& file, const Start& start);

  // Whether an earlier front may have sent that message, which reached the host by then.
  [[nodiscard]] bool may_have(std::uint64_t connection, std::uint64_t sequence, Time arrived) const;
  // A connection's messages are sent in order.
  void add(std::uint64_t connection, std::uint64_t sequence);
  // Before what has been added is sent. Returns whether there was any, and throws if it fails.
  bool write(Time now);
  // To be kept where no rollback of the file reaches, after each write and before the sending.
  [[nodiscard]] std::uint64_t mark() const { return mark_at(head_.boot, written_at_); }

 private:
  // Neither of these crosses a page, so a kill leaves each whole.
  struct Head {
    std::uint64_t boot = 0;
    std::uint64_t inode = 0;  // A copy of the file may be an old one.
    Time made_at;
    Time known_since;
  };
  struct Entry {
    std::uint64_t number = 0;  // From 1.
    std::uint64_t connection = 0;
    std::uint64_t sequence = 0;
    Time sent_at;
  };

  void write_at(std::size_t place, const void* data, std::size_t size) const;
  bool load(const Start& start);

  UniqueFd file_;
  std::size_t capacity_;
  Head head_;
  Time written_at_;
  Time forgotten_until_ = Time::min();  // Entries up to then have been overwritten.
  std::unordered_map<std::uint64_t, std::uint64_t> earlier_;  // Each connection's last sequence.
  std::uint64_t last_number_ = 0;
  std::vector<Entry> added_;
};

}  // namespace holdfast::front
