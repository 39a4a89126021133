#pragma once

#include <cstddef>
#include <cstdint>
#include <list>
#include <string>
#include <string_view>
#include <vector>

#include "holdfast/steps.hpp"
#include "server/link.hpp"

namespace holdfast::server {

// What steps keep durable about a connection, in a section of its session: how many messages it
// has had, and where those that were sent to it end. While this exists, the link outlives its end.
//
// The section is written whole with each change, so a long list's older parts are rows.
class ConnectionNotes final : private Link::Keeper {
 public:
  // As bits.
  enum Milestone : std::uint8_t {
    kOpened = 1,  // That step is committed.
    kEnded = 2,   // So is that, or there will be none.
    kBroken = 4,  // A message is missing or cannot be handled, so the rest must not be.
  };

  ConnectionNotes(Link& link, const RowTable& table);
  ConnectionNotes(const ConnectionNotes&) = delete;
  ConnectionNotes& operator=(const ConnectionNotes&) = delete;
  ~ConnectionNotes() = default;

  [[nodiscard]] Link& link() const { return link_; }
  std::uint64_t next_sequence();
  [[nodiscard]] bool has(Milestone milestone) const { return (head().milestones & milestone) != 0; }
  // Messages that have been consumed, and whose steps are not committed.
  [[nodiscard]] std::uint64_t uncommitted() const { return head().uncommitted; }
  // Each gives the session a new version.
  void note_commit(Step::Kind kind);
  void reach(Milestone milestone);
  void note_change() { link_.kept_section_changed(); }

  // If the link cannot send it, it stays unacknowledged. Not from a callback.
  void send(std::string_view message);
  [[nodiscard]] std::vector<std::string> unacknowledged() const;

  // Whether save_rows() has, or may come to have, anything to do.
  [[nodiscard]] bool needs_rows() const;
  // Both change the table. Call the first ahead of a batch.
  void save_rows(RowTable& table);
  void erase_rows(RowTable& table);
  // Those of sessions that are gone.
  static void erase_orphans(Context& context);

 private:
  struct Head {
    std::uint64_t messages = 0;
    std::uint32_t uncommitted = 0;
    std::uint32_t milestones = 0;
  };
  // One follows the head for each message that is not acknowledged.
  struct Sent {
    std::uint64_t end = 0;  // In the output, or the greatest offset if it never got there.
    std::uint32_t size = 0;
    std::uint32_t copied = 0;  // How many bytes follow: the message, if the output lacks it.
  };

  struct Part {
    std::string key;
    std::string entries;
    std::size_t saved_size = 0;  // Entries are only ever removed.
  };

  [[nodiscard]] Head head() const { return store::load<Head>(section_); }
  void set_head(const Head& head);
  std::uint64_t acknowledged(std::uint64_t offset) override;
  // False if any are left.
  static bool drop_entries(std::string& entries, std::size_t from, std::uint64_t& offset);
  void list(std::string_view entries, std::vector<std::string>& messages) const;

  Link& link_;
  std::string& section_;
  std::list<Part> parts_;  // Oldest first.
  std::uint64_t next_part_ = 0;
  std::size_t trim_at_ = 0;
};

}  // namespace holdfast::server
