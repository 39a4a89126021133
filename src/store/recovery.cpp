#include "store/recovery.hpp"

#include <algorithm>
#include <bit>
#include <map>
#include <memory>
#include <set>
#include <unordered_map>

namespace holdfast::store {
namespace {

using Decrypted = std::map<std::uint64_t, ClearImages>;

// Sorts the batches' entries by session, and works out whom any damage concerns.
class Replay {
 public:
  Replay(Recovered& result, std::uint64_t first, Cipher& cipher, Decrypted& decrypted)
      : result_(result), cipher_(cipher), decrypted_(decrypted), expected_(first) {}

  void apply(const FoundBatch& batch) {
    require_key(cipher_.keys(), batch.header.key);
    account_for_damage(batch.header.sequence - expected_, batch.previous_ids());
    if (last_checksum_ && batch.header.sequence == expected_ && batch.header.format > 1 &&
        batch.header.predecessor != last_checksum_) {
      // The logs are from two histories, and what came before is not what this one continues.
      ++result_.lost_batches;
      doubt_all();
    }
    for (std::size_t i = 0; i < batch.header.entry_count; ++i) {
      if (const auto parsed = batch.entry(i, cipher_, made_)) {
        add(*parsed);
      } else {
        damaged_.push_back(i);
        // A count far beyond the file's end adds nothing.
        if (i * sizeof(Entry) > batch.bytes.size()) unplaced_damage_ = true;
        if (unplaced_damage_) break;
      }
    }
    result_.damaged_entries += damaged_.size();
    expected_ = batch.header.sequence + 1;
    last_checksum_ = batch.header.checksum;
  }

  // Doubts whom the damage just ahead of a batch may have concerned: `lost` batches, or entries of
  // the batch last applied. `ids` are those of the batch just ahead.
  void account_for_damage(std::uint64_t lost,
                          const std::optional<std::vector<std::uint64_t>>& ids) {
    if (lost == 0 && damaged_.empty()) return;
    result_.lost_batches += lost;
    if (ids && lost == 1 && damaged_.empty()) {
      for (const std::uint64_t id : *ids) doubt(id);
    } else if (ids && lost == 0 && !unplaced_damage_ && damaged_.back() < ids->size()) {
      for (const std::size_t index : damaged_) doubt((*ids)[index]);
    } else {
      doubt_all();
    }
    damaged_.clear();
    unplaced_damage_ = false;
  }

  // One that has just left a shelf counts twice.
  [[nodiscard]] std::size_t sessions() const {
    std::size_t count = sessions_.size();
    for (const auto& [id, shelf] : shelves_) {
      for (const std::uint8_t bits : shelf.name.held) count += std::popcount(bits);
    }
    return count;
  }

  [[nodiscard]] bool has_shelves_to_decrypt() const { return has_shelves_to_decrypt_; }

  void decrypt_shelves(const PieceSource& pieces) {
    has_shelves_to_decrypt_ = false;
    std::erase_if(decrypted_, [this](const auto& each) { return !shelves_.contains(each.first); });
    for (const auto& [id, shelf] : shelves_) {
      if (shelf.name.key == kNoKey || decrypted_.contains(id)) continue;
      decrypted_[id] = ShelfReader(id, shelf.name, shelf.sequence, pieces, cipher_).decrypt_all();
    }
  }

  void finish(const PieceSource& pieces) {
    result_.sessions.reserve(sessions());
    for (const auto& [id, known] : sessions_) {
      SavedSession session{.id = id,
                           .active_sequence = known.active_sequence,
                           .origin = load<Origin>(known.entries.front().origin)};
      session.has_logged_image = true;
      const bool sound = !known.doubted && rebuild(session, known.entries, pieces, cipher_);
      (sound ? result_.sessions : result_.doubted).push_back(std::move(session));
    }
    if (!shelves_.empty()) read_shelves(pieces);
    result_.vanished.assign(vanished_.begin(), vanished_.end());
  }

 private:
  struct Known {
    std::vector<ParsedEntry> entries;  // From its last image on.
    std::uint64_t active_sequence = 0;
    bool doubted = false;
  };

  struct Named {
    ShelfName name;
    std::uint64_t sequence = 0;
    bool doubted = false;
  };

  // Sessions only leave a shelf, and each does so with an entry of its own. So an earlier entry of
  // a shelf is as good as a later one.
  void doubt(std::uint64_t id) {
    if (shelves_.contains(id)) return;
    if (const auto found = sessions_.find(id); found != sessions_.end()) {
      found->second.doubted = true;
    } else {
      vanished_.insert(id);
    }
  }

  void doubt_all() {
    for (auto& [id, known] : sessions_) known.doubted = true;
    for (auto& [id, shelf] : shelves_) shelf.doubted = true;
  }

  // A session goes on a shelf only if the log that names that has no entry for it. So any entry,
  // and any sign of a damaged one, is later than the shelf.
  [[nodiscard]] bool has_left_its_shelf(std::uint64_t id) const {
    return sessions_.contains(id) || vanished_.contains(id) ||
           std::ranges::binary_search(forgotten_, id);
  }

  void read_shelves(const PieceSource& pieces) {
    std::ranges::sort(forgotten_);
    const std::size_t from_logs = result_.sessions.size();
    for (const auto& [id, shelf] : shelves_) {
      if (!shelf.doubted) read_shelf(id, shelf, pieces);
    }
    if (std::ranges::none_of(shelves_, [](const auto& each) { return each.second.doubted; }))
      return;
    // Another history may have put the same sessions on other shelves.
    for (const auto& each : std::span(result_.sessions).subspan(from_logs)) sessions_[each.id];
    for (const auto& [id, shelf] : shelves_) {
      if (shelf.doubted) read_shelf(id, shelf, pieces);
    }
  }

  void read_shelf(std::uint64_t id, const Named& named, const PieceSource& pieces) {
    using Finding = ShelfReader::Finding;
    ShelfReader reader(id, named.name, named.sequence, pieces, cipher_);
    const std::optional<FoundShelf>& shelf = reader.shelf();
    if (!shelf) return lose(id);
    const ClearImages& known = decrypted_[id];
    for (std::size_t slot = 0; slot < shelf->places.size(); ++slot) {
      if (!named.name.has(slot) || has_left_its_shelf(reader.session_in(slot))) continue;
      SavedSession session;
      const Finding finding = reader.read(slot, known, session);
      if (finding == Finding::lost) {
        lose(session.id);
      } else {
        const bool sound = finding == Finding::sound && !named.doubted;
        (sound ? result_.sessions : result_.doubted).push_back(std::move(session));
      }
    }
    result_.shelves.push_back(*shelf);
  }

  void lose(std::uint64_t id) {
    vanished_.insert(id);
    ++result_.damaged_entries;
  }

  void add(const ParsedEntry& parsed) {
    const Entry& entry = parsed.entry;
    if ((entry.flags & (kForgotten | kImage)) != 0) vanished_.erase(entry.session);
    if ((entry.flags & kEntryFlags) == kNamesShelf) {
      const auto name = parse_shelf_name(parsed);
      if (!name) return lose(entry.session);
      shelves_[entry.session] = {*name, parsed.sequence};
      has_shelves_to_decrypt_ |= name->key != kNoKey;
    } else if ((entry.flags & kForgotten) != 0) {
      sessions_.erase(entry.session);
      shelves_.erase(entry.session);
      forgotten_.push_back(entry.session);
    } else if ((entry.flags & kImage) != 0) {
      Known& known = sessions_[entry.session];
      known.entries.assign(1, parsed);
      known.doubted = false;
    } else if (const auto found = sessions_.find(entry.session); found != sessions_.end()) {
      // A session that is not known yet has its image further on.
      found->second.entries.push_back(parsed);
      found->second.active_sequence = parsed.sequence;
    }
  }

  Recovered& result_;
  Cipher& cipher_;
  Decrypted& decrypted_;
  std::deque<std::string> made_;
  std::unordered_map<std::uint64_t, Known> sessions_;
  std::map<std::uint64_t, Named> shelves_;
  std::vector<std::uint64_t> forgotten_;
  std::set<std::uint64_t> vanished_;
  std::uint64_t expected_;
  std::optional<std::uint32_t> last_checksum_;
  std::vector<std::size_t> damaged_;  // Indexes in the batch last applied.
  bool unplaced_damage_ = false;
  bool has_shelves_to_decrypt_ = false;
};

// A batch that is known to have been synced was damaged and not torn, so the rest of it counts.
bool is_torn(const FoundBatch& batch, const SyncNote& note) {
  const bool synced =
      note.sequence == batch.header.sequence && note.header_checksum == batch.header.checksum;
  return synced ? batch.ids().size() < batch.header.entry_count : !batch.whole();
}

void conclude_replay(std::span<const FoundBatch> batches, const std::optional<FoundBatch>& torn,
                     const PieceSource& pieces, const SyncNote& note, Replay& replay,
                     Recovered& result) {
  const FoundBatch& last = batches.back();
  result.last = {last.header, last.log, last.offset};
  result.last_bytes = last.bytes;
  result.records = {.released = last.header.records_released,
                    .end = last.header.records_end,
                    .last_opening = last.header.opening};

  for (const FoundBatch& batch : batches) {
    if (batch.header.sequence < last.header.replay_from) continue;
    result.log_ends[batch.log] = batch.offset + batch.header.length();
    if (batch.header.records_end <= result.records.released) continue;
    if (auto run = batch.run()) {
      // A batch's sessions are confirmed before the sync of the next is noted.
      if (batch.header.sequence >= std::max(note.sequence, last.header.sequence - 1)) {
        result.records.unconfirmed_from = std::min(result.records.unconfirmed_from, run->first);
      }
      run->bytes = std::make_shared<std::string>(batch.records());
      result.records.runs.push_back(std::move(*run));
    }
  }
  // Only a successor lists a batch's ids for certain. Failing that, a session whose id is damaged
  // is left as it was before, and its version record refuses it.
  const std::uint64_t lost = torn ? torn->header.sequence - last.header.sequence - 1 : 0;
  const auto listed = torn ? torn->previous_ids() : std::nullopt;
  result.last_ids = listed && lost == 0 ? *listed : last.ids();
  replay.account_for_damage(lost, lost == 0 ? result.last_ids : listed);
  replay.finish(pieces);
}

}  // namespace

struct Recovery::Progress {
  Progress(std::uint64_t first, Cipher& cipher, Decrypted& decrypted)
      : replay(result, first, cipher, decrypted), from(first), next(first) {}

  Recovered result;
  Replay replay;
  std::uint64_t from;
  std::uint64_t next;
};

Recovery::Recovery(Cipher& cipher) : cipher_(cipher) {}
Recovery::~Recovery() = default;

void Recovery::advance(std::span<const FoundBatch> batches) {
  const std::uint64_t from = batches.back().header.replay_from;
  if (!progress_ || progress_->from != from) {
    progress_ = std::make_unique<Progress>(from, cipher_, decrypted_);
  }
  const auto first = std::ranges::lower_bound(
      batches, progress_->next, {}, [](const FoundBatch& each) { return each.header.sequence; });
  for (const FoundBatch& batch : std::span(first, batches.end())) {
    progress_->replay.apply(batch);
    progress_->next = batch.header.sequence + 1;
  }
}

bool Recovery::has_shelves_to_decrypt() const {
  return progress_ && progress_->replay.has_shelves_to_decrypt();
}

void Recovery::decrypt_shelves(const PieceSource& pieces) {
  progress_->replay.decrypt_shelves(pieces);
}

std::size_t Recovery::sessions() const { return progress_ ? progress_->replay.sessions() : 0; }

Recovered Recovery::finish(std::span<const FoundBatch> batches, const Evidence& evidence) {
  const SyncNote note = evidence.note.store_id == evidence.store_id ? evidence.note : SyncNote{};
  Recovered result;
  std::optional<FoundBatch> torn;
  if (!batches.empty() && is_torn(batches.back(), note)) {
    torn = batches.back();
    batches = batches.first(batches.size() - 1);
  }
  if (!batches.empty()) {
    advance(batches);
    conclude_replay(batches, torn, evidence.pieces, note, progress_->replay, progress_->result);
    result = std::move(progress_->result);
  }
  if (torn) result.torn = {torn->header, torn->log, torn->offset};

  const std::uint64_t reached = result.last ? result.last->header.sequence : 0;
  if (note.sequence > reached) {
    // The end of the log was synced, and has been lost since.
    result.lost_batches = std::max(result.lost_batches, note.sequence - reached);
    result.records.released = std::max(result.records.released, note.records_released);
    result.records.end = std::max(result.records.end, note.records_end);
    result.records.last_opening = note.opening;
  }
  return result;
}

Recovered recover(const Evidence& evidence, Cipher& cipher) {
  return Recovery(cipher).finish(find_batches(evidence.store_id, evidence.logs, cipher), evidence);
}

}  // namespace holdfast::store
