// One opening of a store: admits it before anything is written, and then keeps its marks, by which
// the next opening is judged. docs/ticket-format.md has their layout.
#pragma once

#include <atomic>
#include <cstdint>
#include <optional>

#include "server/examiner.hpp"
#include "server/log.hpp"
#include "server/row_table.hpp"
#include "store/copies.hpp"
#include "store/store.hpp"

namespace holdfast::server {

// What Server::high_water() gives, for any thread.
struct SharedHighWater {
  std::atomic<std::uint64_t> store = 0;
  std::atomic<std::uint64_t> position = 0;
};

class Lineage {
 public:
  // REQUIRES: `owner` is active, so that no other copy can still move the marks.
  Lineage(const ServerOptions& options, const Log& log, Owner& owner, std::uint64_t store_id,
          bool accepts_loss, SharedHighWater& high_water);

  // For the store's constructor. It throws Errc::store_refused.
  [[nodiscard]] store::Gate gate();
  // Puts this opening's base in its first batch. If the store is an old copy, that batch also
  // reports the records that it lacks.
  void open(store::Store& store, RowTable& table, const store::Recovered& loaded);

  [[nodiscard]] bool is_stale() const { return admission().is_stale(copy_); }
  [[nodiscard]] bool may_repeat() const { return admission().may_repeat(copy_); }
  // An operator has let it serve, although it would have been refused.
  [[nodiscard]] bool was_accepted() const { return verdict_ != recovery::Verdict::admitted; }
  // False until the next opening needs no operator.
  [[nodiscard]] bool is_settled() const { return opened_ || !was_accepted(); }

  // Ahead of anything that the batch releases.
  void batch_is_durable();
  // After records have been released.
  void note_backlog();
  // After the last batch of a store that has nothing left to do. It may be deleted now.
  void note_retirement();

 private:
  [[nodiscard]] const recovery::Admission& admission() const { return examiner_->admission(); }
  [[nodiscard]] StoreMarks marks() { return StoreMarks(former_ ? *former_ : owner_); }
  void admit(const store::Recovered& found);
  void report_lost_records();
  void set_marks(std::uint64_t sequence);

  const ServerOptions& options_;
  const Log& log_;
  Owner& owner_;
  std::uint64_t store_id_;
  bool accepts_loss_;
  SharedHighWater& high_water_;
  std::optional<Owner> former_;  // See former_owner(). It goes with the first batch.
  std::optional<Examiner> examiner_;
  recovery::Copy copy_;
  recovery::Verdict verdict_ = recovery::Verdict::admitted;
  store::Store* store_ = nullptr;
  std::uint64_t base_ = 0;
  bool opened_ = false;  // The base is durable.
  bool forked_ = false;  // As in BacklogMark.
};

}  // namespace holdfast::server
