// One opening of a store: it has the store admitted before anything is written, and then keeps the
// marks by which the next opening is judged. docs/ticket-format.md has their layout.
#pragma once

#include <cstdint>
#include <optional>

#include "host/registry.hpp"

namespace holdfast::host {

// Mark::backlog: the records that the last copy to serve had yet to hand over.
struct BacklogMark {
  static BacklogMark of(std::uint64_t word);
  [[nodiscard]] std::uint64_t word() const;

  std::uint32_t end = 0;  // The low bits of the next record's number.
  std::uint64_t waiting = 0;
  bool forked = false;  // Record numbers have gone back, so two copies' cannot be compared.
};

// An opening's name in the seal. It is void once an earlier release has moved the other marks.
std::uint32_t name_of_opening(std::uint64_t opening, std::uint64_t base);

// All but the counts of its sessions.
recovery::Copy copy_of(const store::Recovered& found);
store::Assessor assessor_for(recovery::Admission admission);

class Opening {
 public:
  explicit Opening(Registry& registry) : registry_(registry) {}

  // For the store's constructor.
  [[nodiscard]] store::Gate gate();
  // Gives the row that the first batch must have.
  recovery::Opening begin(store::Store& store);
  // That row again, if a copy has been made anew since it was last given.
  std::optional<recovery::Opening> renew();
  // Appends a damaged record for each that an old copy lacks. Nothing if it is no old copy.
  std::optional<std::uint64_t> report_lost_records();
  // No step may get a lower number.
  [[nodiscard]] std::uint64_t least_number() const;

  [[nodiscard]] bool is_stale() const { return found_.admission.is_stale(found_.copy); }
  [[nodiscard]] bool may_repeat() const { return found_.admission.may_repeat(found_.copy); }
  // An operator has let it serve, although it would have been refused.
  [[nodiscard]] bool was_accepted() const {
    return found_.admission.verdict(found_.copy) != recovery::Verdict::admitted;
  }
  // No version record can refute it, so a session need not be judged until it is used.
  [[nodiscard]] bool is_sealed() const { return is_sealed_; }
  // If this comes before the first batch is durable, the next opening finds the store sealed.
  void note_all_judged() { all_judged_ = true; }
  // False until the next opening needs no operator.
  [[nodiscard]] bool is_settled() const { return is_durable_ || !was_accepted(); }

  // Ahead of anything that the batch releases. Throws store::Fenced.
  void batch_is_durable();
  // After records have been released.
  void note_backlog();

 private:
  void take_seal();
  void close_seal();
  void set_marks(std::uint64_t base, std::uint64_t sequence);
  void set_backlog_mark();

  Registry& registry_;
  Registry::Admitted found_{{{}, false}, {}};
  store::Store* store_ = nullptr;
  recovery::Opening row_;
  unsigned remakes_ = 0;
  std::uint64_t base_ = 0;
  std::uint64_t folder_ = 0;        // The birth time of the store's directory.
  std::uint64_t last_opening_ = 0;  // The id of the one that wrote the last batch that was found.
  std::uint64_t seal_ = 0;          // As this opening has left it.
  bool is_sealed_ = false;
  bool all_judged_ = false;
  bool is_durable_ = false;
  bool forked_ = false;  // As in BacklogMark.
};

}  // namespace holdfast::host
