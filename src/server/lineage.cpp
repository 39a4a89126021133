#include "server/lineage.hpp"

#include <chrono>

#include "host/stored_session.hpp"
#include "server/plain_trace.hpp"

namespace holdfast::server {

Lineage::Lineage(const ServerOptions& options, const Log& log, Owner& owner, std::uint64_t store_id,
                 bool accepts_loss, SharedHighWater& high_water)
    : options_(options),
      log_(log),
      owner_(owner),
      store_id_(store_id),
      accepts_loss_(accepts_loss),
      high_water_(high_water),
      examiner_(std::in_place, options, owner, store_id) {}

std::uint64_t Lineage::time_of_day_us() const {
  return std::chrono::system_clock::now().time_since_epoch() / std::chrono::microseconds(1);
}

recovery::Admission Lineage::admission() const { return examiner_->admission(); }

Lineage::Admitted Lineage::admit(const store::Recovered& found) {
  recovery::Copy copy = examiner_->describe(found);
  former_ = former_owner(options_, copy, store_id_, false);
  if (former_) copy = examiner_.emplace(options_, *former_, store_id_).describe(found);
  const recovery::Verdict verdict = examiner_->admission().verdict(copy);
  if (verdict != recovery::Verdict::admitted) {
    if (!accepts_loss_) refuse(options_.directory, recovery::describe(verdict));
    log_("accepting the loss for good: {}", recovery::describe(verdict));
  }
  owner_.keep_held(true);  // Ahead of the first write, which may stall or fail.
  const StoreMarks own(owner_);
  const std::uint64_t boot = options_.volatile_store ? own.file_id() : 0;
  if (own.get(Mark::ends_with) != boot) own.set(Mark::ends_with, boot);
  found_at_ = copy.position();
  admitted_ = copy;
  return {examiner_->admission(), copy, former_.has_value()};
}

void Lineage::store_is_open(store::Store& store, const store::Recovered& found) {
  copy_watch_.emplace(owner_, store, log_);
  high_water_.store = store_id_;
  high_water_.position = found_at_;
  if (!former_) return;
  for (const store::SavedSession& session : found.sessions) {
    if (!session.has(store::kRow)) host::abandon(*former_, session);
  }
}

void Lineage::check_fence(bool in_doubt) {
  if ((in_doubt || !owner_.active()) && StoreMarks(owner_).is_fenced()) throw store::Fenced();
}

void Lineage::batch_is_durable(std::uint64_t position) {
  former_.reset();
  high_water_.position = position;
  if (const auto found = std::exchange(admitted_, std::nullopt)) update_plain_trace(*found);
  copy_watch_->batch_is_durable();
}

// The marks have moved by now, if the daemon was there. An opening that sees it and is plain has
// `frozen` equal to `start`.
void Lineage::update_plain_trace(const recovery::Copy& found) const try {
  const recovery::Witness& witness = examiner_->admission().witness();
  if (witness.records_file != 0) {
    if (witness.left_after != 0) PlainTraces(options_, store_id_).remove();
  } else if (found.last.start != 0 && found.last.frozen != found.last.start) {
    // A copy may be somebody's trial, which must not outdate a store that another user serves.
    PlainTraces(options_, store_id_)
        .leave(found.reach(), found.has_been_copied() ? 0 : found.last.records_file);
  }
} catch (const std::system_error& error) {
  log_("warning: a backup from before this plain start may pass for current: {}", error.what());
}

bool Lineage::has_ticket(const store::SavedSession& session) const try {
  std::ignore = Ticket::parse(session.origin.ticket);
  return true;
} catch (const std::system_error&) {
  return false;
}

void Lineage::reset(const store::SavedSession& session) { host::abandon(owner_, session); }

std::size_t Lineage::reset_missing(const std::function<bool(std::uint64_t)>& is_stored) {
  return StoreMarks(owner_).reset_missing(is_stored);
}

}  // namespace holdfast::server
