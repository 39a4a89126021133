#include "host/journal.hpp"

#include <algorithm>
#include <utility>

#include "store/settlements.hpp"

namespace holdfast::host {
namespace {

constexpr std::uint32_t kUnlisted = ~0U;

}  // namespace

Journal::Journal(const Setup& setup, Registry& registry, ports::Loaded& loaded)
    : lease_(setup.lease),
      registry_(registry),
      log_(setup.log),
      lacks_handler_(setup.lacks_handler),
      format_{registry.boot(), store::Clock::now(), setup.steps},
      opening_(registry),
      store_(setup.lease, opening_.gate(), found_, setup.keys, setup.limits, setup.follower,
             setup.mirror) {
  load(loaded);
}

void Journal::changed(ports::StoredSession& session) {
  if (session.listed_at != kUnlisted) return;
  session.listed_at = static_cast<std::uint32_t>(changed_.size());
  changed_.push_back(&session);
  if (session.streams.index == store::SavedSession::kNowhere) store_.add(session.streams);
  store_.changed(session.streams);
}

void Journal::forget(ports::StoredSession& session) {
  if (session.listed_at != kUnlisted) changed_[session.listed_at] = nullptr;
  sent_lists_.forget(session);
  store_.forget(session.streams);
}

void Journal::carry(std::uint64_t session, const ports::Carried& message) {
  format_.boot = registry_.boot();
  format_.set_arrival(own_rows_.put({KeySpace::message, session, message.sequence},
                                    SessionFormat::value_of(message)),
                      message.arrived);
}

void Journal::drop_carried(std::uint64_t session, std::uint64_t sequence) {
  own_rows_.erase({KeySpace::message, session, sequence});
}

void Journal::reserve_numbers(std::uint64_t next) {
  own_rows_.put({KeySpace::number}, store::bytes_of(next));
}

void Journal::note_overtaking(ports::Time before) {
  own_rows_.put({KeySpace::overtaking}, store::bytes_of(registry_.boot().moment_of(before)));
}

ports::StoredRow& Journal::put(const ports::StoredRow& row) {
  return pages_.put(row, registry_.boot());
}

void Journal::changed(ports::StoredRow& row) { pages_.changed(row, registry_.boot()); }

std::vector<std::uint64_t> Journal::take_settled_rows() {
  const std::uint64_t count = lease_.settlements();
  if (std::exchange(settlements_seen_, count) == count) return {};
  try {
    settling_ = store::requested_settlements(lease_.directory());
  } catch (const std::system_error& error) {
    log("cannot look for messages to settle: {}", error.what());  // The mirror may still serve.
  }
  return settling_;
}

void Journal::append_record(std::uint64_t session, std::string_view bytes) {
  store_.records().append(session, bytes);
}

// A batch that has finished since the reader got them may have cut them into other runs.
void Journal::release_records(std::size_t count, bool with_effects) {
  store_.records().release(0, with_effects);
  while (count > 0) {
    const std::size_t some = std::min(count, records().size());
    if (some == 0) throw std::logic_error("more records were released than there are");
    store_.records().release(some, with_effects);
    count -= some;
  }
  opening_.note_backlog();
}

std::size_t Journal::doubt_records(const std::function<bool(std::uint64_t)>& refused) {
  return store_.records().doubt_unconfirmed(refused);
}

std::uint64_t Journal::backlog_bytes() const { return store_.records().backlog_bytes(); }

void Journal::start_batch(ports::Time now, bool last) {
  format_.boot = registry_.boot();
  for (ports::StoredSession* const session : changed_) {
    if (session == nullptr) continue;
    session->listed_at = kUnlisted;
    format_.save(session->progress, session->streams);
    sent_lists_.save(*session);
  }
  changed_.clear();
  if (last || store_.starts_checkpoint(now)) sent_lists_.save_acknowledgments(store_);
  if (last) store_.save_trims();
  settled_ = std::exchange(settling_, {});
  store_.commit(now);
}

bool Journal::finish_batch() {
  const bool finished = store_.finish(durable_);
  if (const bool full = store_.disk_full(); full != std::exchange(told_disk_full_, full)) {
    log("{}", full ? "the disk is full: sessions wait" : "the disk has room again");
  }
  if (!finished) return false;
  opening_.batch_is_durable();
  if (const auto row = opening_.renew()) own_rows_.put({KeySpace::lineage}, store::bytes_of(*row));
  for (const std::uint64_t row : settled_) store::remove_settlement(lease_.directory(), row);
  return true;
}

}  // namespace holdfast::host
