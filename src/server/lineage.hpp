// Tells an old copy of a store from the one that served last. Rows, records and ended sessions have
// no version record, so the store as a whole has a mark beside those records.
//
// Each opening gets a base that is above every earlier mark, and keeps it in a row. The mark is the
// base plus the sequence number of the last batch that changed anything. So it never falls, and
// only the copy that served last can reach it. docs/ticket-format.md has the layout.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <string_view>
#include <vector>

#include "holdfast/server.hpp"
#include "holdfast/store_marks.hpp"
#include "server/log.hpp"
#include "server/row_table.hpp"
#include "store/store.hpp"

namespace holdfast::server {

// The marks that a copy had reached when a stale one was started in its place.
struct Displaced {
  // By a copy whose last opening began at `start`.
  [[nodiscard]] bool is_outdated(std::uint64_t start) const {
    return change == 0 || start > change;
  }
  [[nodiscard]] bool is_reached(std::uint64_t start, const Displaced& copy) const {
    return !is_outdated(start) && copy.change >= change && copy.sequence >= sequence;
  }

  std::uint64_t change = 0;
  std::uint64_t sequence = 0;
  bool kept = false;  // A copy in its place has kept a stored session.
};

// The marks that a store is judged by. Beside a running server, read them before the store.
struct Milestones {
  Milestones(const StoreMarks& marks, const ServerOptions& options);
  // Whether that copy is not the one that served last.
  [[nodiscard]] bool refute(const store::Recovered& found) const;
  // What an operator should know about that copy. Empty if it is simply the current one.
  [[nodiscard]] std::string_view remark_on(const store::Recovered& found) const;

  std::uint64_t change;
  std::uint64_t sequence;
  std::uint64_t waiting_records;
  bool forked;
  bool available;         // A plain server has no marks to look at.
  std::uint64_t service;  // Whose marks they are.
  std::array<Displaced, 2> displaced;
};

class Lineage {
 public:
  // Judges the store as it was loaded, and puts this opening's base in its first batch. If it is an
  // old copy, that batch also reports the records that it lacks.
  Lineage(const ServerOptions& options, Owner& owner, store::Store& store, RowTable& table,
          const store::Recovered& loaded, const Log& log);

  [[nodiscard]] bool is_stale() const { return stale_; }
  // How long to wait for a rollback to the service that last protected the store's sessions.
  [[nodiscard]] std::chrono::seconds hold_time() const { return hold_time_; }
  // It is stale only because old copies were started in its place, and none of them can have given
  // callbacks for the end of that session.
  [[nodiscard]] bool inherits(const store::SavedSession& ended) const;
  // This copy keeps a stored session, which the copy that it displaced may have too.
  void note_kept(const store::SavedSession& session);
  // One of its sessions has ended. Call it before anything that follows from that is released.
  void note_end(std::uint64_t session);
  // This copy has taken on the end of a session that another copy lost. Once that is durable, no
  // third one can.
  void claim(std::uint64_t session) { claims_.push_back(session); }
  // Ahead of anything that the batch releases.
  void batch_is_durable();
  // After records have been released.
  void note_backlog();

 private:
  void report_lost_records(const Log& log);
  void review_notes(std::uint64_t start, const Displaced& reached, const Displaced& found);
  void note_sessions(const store::Recovered& loaded, bool others_stand);
  void close_ways_back(std::size_t from);

  StoreMarks marks_;
  store::Store& store_;
  std::uint64_t base_ = 0;
  bool stale_ = false;
  bool was_displaced_ = false;
  bool others_kept_sessions_ = false;
  std::uint64_t newest_ = 0;            // Mark::newest_session.
  std::array<Displaced, 2> displaced_;  // The first copy that may come back, and the latest.
  std::chrono::seconds hold_time_{};
  bool displaced_is_new_ = false;  // It goes to the marks when the next batch is durable.
  bool opened_ = false;            // The base is durable.
  bool forked_ = false;  // Record numbers have gone back, so two copies' cannot be compared.
  std::vector<std::uint64_t> claims_;
  Clock::time_point opened_at_ = Clock::now();
};

}  // namespace holdfast::server
