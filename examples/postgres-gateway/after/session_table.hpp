#pragma once

#include <string>
#include <vector>

#include "common/books.hpp"
#include "holdfast/stream.hpp"

namespace payments {

// One worker's rows of `sessions`.
class SessionTable {
 public:
  SessionTable(Database& database, std::string gateway, std::uint64_t worker)
      : database_(database), gateway_(std::move(gateway)), worker_(worker) {}

  struct Loaded {
    std::vector<holdfast::Snapshot> snapshots;
    std::vector<Id> damaged;  // Abandon these. Their rows go with the next batch.
  };
  Loaded load();
  // The postings that went out on those links and are still to be answered.
  std::vector<Posting> load_unanswered(const std::vector<Id>& links);

  // Gather the next transaction's changes. A saved Stream must live until confirm() or erase().
  void save(holdfast::Stream& stream);
  void erase(Id id);
  // Goes with the erase() of that session.
  void keep_undelivered(Id id, std::string_view input);
  [[nodiscard]] bool empty() const { return batch_.saved.empty() && batch_.erased.empty(); }

  // Inside the transaction, once for each attempt at it.
  void write();
  // After its COMMIT.
  void end_batch();
  // Lets the acknowledgments and the output of ended batches go, and returns their Streams that
  // have an error(). It may run beside the next batch's write().
  std::vector<holdfast::Stream*> confirm(holdfast::Owner& owner);

 private:
  struct Batch {
    std::vector<Id> saved, erased, undelivered;
    std::vector<std::string> snapshots, inputs;
    std::vector<holdfast::Stream::Confirmation> confirmations;
  };

  Database& database_;
  std::string gateway_;
  std::uint64_t worker_;
  Batch batch_;
  std::vector<holdfast::Stream::Confirmation> committed_;
};

}  // namespace payments
