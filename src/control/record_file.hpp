// The daemon's side of the file of version records. The application can write and truncate that
// file, so the daemon reads it through no mapping, and checks whatever it reads.
#pragma once

#include <functional>
#include <optional>
#include <string_view>

#include "control/record_layout.hpp"
#include "holdfast/unique_fd.hpp"

namespace holdfast::control {

// Failures of the file system throw std::system_error. Threads may share the const functions.
// Only the daemon frees records, so a slot that it has just read is still that session's.
class RecordFile {
 public:
  // Sets an empty file up with room for that many sessions. Give it its name only afterwards.
  static RecordFile create(UniqueFd file, std::string_view boot_id, std::uint64_t sessions);
  // Nothing if the file is from another boot, is cut short, or is no file of records.
  static std::optional<RecordFile> open(UniqueFd file, std::string_view boot_id);

  [[nodiscard]] int fd() const { return file_.get(); }
  [[nodiscard]] std::uint64_t id() const { return header_.id; }
  [[nodiscard]] std::uint64_t slots() const { return header_.slots(); }
  // Makes room for that many sessions. Owners notice by themselves.
  void grow(std::uint64_t sessions);

  // The stores' marks, as the file holds them.
  [[nodiscard]] std::string marks() const;
  // Only while no owner has the file.
  void set_marks(std::string_view marks) const;

  // Visits each slot that is taken. A record that is damaged, or still being made, is nothing.
  using Visitor = std::function<void(std::uint64_t slot, std::uint64_t id,
                                     const std::optional<Record>& record)>;
  struct Share {  // One of so many equal parts of the file.
    std::uint64_t number;
    std::uint64_t of;
  };
  void for_each(const Visitor& visit, Share share = {0, 1}) const;
  // Nothing if it is missing or damaged.
  [[nodiscard]] std::optional<Record> find(std::uint64_t id) const;

  // Only while no owner has the file. Copies what is sound and wanted, socket options and all.
  void copy_from(const RecordFile& other, const std::function<bool(const Record&)>& wanted) const;
  // Copies a store's records from a file that its fenced owner may still be using. Each record is
  // first made to refuse that owner, so the copy has every version that it ever confirms. One that
  // is here already stays.
  void take_from(const RecordFile& other, std::uint64_t store_id) const;
  // Likewise for all records, into a copy of `other` that no owner has.
  void take_over(const RecordFile& other) const;
  // Only while no owner has the file. False if there is no room.
  [[nodiscard]] bool make(const Record& record) const;
  // From now on no owner can load or confirm the session. An earlier reason stands.
  void end(std::uint64_t id, protocol::Reason reason) const;
  // For a session that the table no longer has.
  void free(std::uint64_t id) const;
  // The same for a slot that for_each() has shown. No search finds one whose id is damaged.
  void free_slot(std::uint64_t slot, std::uint64_t id) const;

 private:
  RecordFile(UniqueFd file, const RecordHeader& header) : file_(std::move(file)), header_(header) {}

  // Returns the slot as its owner left it.
  [[nodiscard]] RecordSlot revoke(std::uint64_t index) const;
  bool place(const RecordSlot& slot) const;
  [[nodiscard]] RecordSlot slot_at(std::uint64_t index) const;
  [[nodiscard]] std::optional<std::uint64_t> index_of(std::uint64_t id) const;
  [[nodiscard]] std::optional<Record> record_at(std::uint64_t index) const;

  UniqueFd file_;
  RecordHeader header_;
};

}  // namespace holdfast::control
