#include "store/store.hpp"

#include <poll.h>

#include <algorithm>
#include <system_error>

#include "base/phases.hpp"
#include "store/directory.hpp"

namespace holdfast::store {
namespace {

using namespace std::chrono_literals;

// A checkpoint adds this much to a batch, or half the batch's own size if that is more.
constexpr std::size_t kImageSlice = std::size_t{128} << 10;
// A session with no more bytes than this gets its image along with a change.
constexpr std::size_t kSmallSession = 512;
constexpr std::size_t kKeptBuffer = std::size_t{16} << 20;
// The bytes that a log gets within this time are erased together.
constexpr auto kStretchTime = 100ms;
// The pieces that one checkpoint frees are erased over this time.
constexpr Clock::duration kPiecesSpread = 1s;
// Shorter logs are erased in a few milliseconds.
constexpr std::uint64_t kWorthHaste = std::uint64_t{2} << 20;
constexpr std::uint64_t kLittleToErase = std::uint64_t{256} << 10;
constexpr auto kHastyCheckpoints = 30ms;

// Removes list[session.*index] by moving the last element there.
void unlist(std::vector<SavedSession*>& list, SavedSession& session,
            std::uint32_t SavedSession::* index) {
  if (session.*index == SavedSession::kNowhere) return;
  list[session.*index] = list.back();
  list.back()->*index = session.*index;
  list.pop_back();
  session.*index = SavedSession::kNowhere;
}

}  // namespace

Store::Store(const Lease& lease, const Gate& gate, Recovered& found, const Keys& keys,
             Limits limits, Follower* follower, const std::filesystem::path& mirror)
    : writer_(lease, mirror, keys, gate, follower, found,
              {limits.scrub_gap, limits.tick, limits.hang_ticks}),
      limits_(limits),
      header_{.store_id = writer_.store_id(), .log_first = 1, .replay_from = 1},
      cipher_(cipher_for(keys, id())),
      log_started_at_(Clock::now()) {
  space_ = PieceSpace(writer_.length(kPiecesFile));
  continue_from(found);
  phases::reach(phases::Phase::rewrite);
  last_change_ = header_.sequence;
  encoder_.emplace(cipher_, space_, std::move(found.last_ids));
  shelves_.emplace(*encoder_, space_, cipher_, std::move(found.shelves));
  records_.emplace(writer_.directories(), id(), cipher_, std::move(found.records), writer_);
  records_->prefer(writer_.working_directory());
  old_records_end_ = records_->end();
  forgotten_ = found.vanished;
  for (const SavedSession& session : found.doubted) forgotten_.push_back(session.id);
}

void Store::continue_from(Recovered& found) {
  if (found.last) {
    header_ = found.last->header;
    *job_ = {
        .log = found.last->log, .offset = found.last->offset, .head = std::move(found.last_bytes)};
    log_end_ = job_->offset + header_.length();
  }
  // Nobody knows how old the logs' bytes are. They get the time that a busy store needs to
  // overwrite them.
  const Clock::time_point written = log_started_at_ - limits_.log_age;
  const std::array sizes{writer_.length(0), writer_.length(1)};
  written_[job_->log] = {{{0, log_end_}, written}};
  written_[1 - job_->log] = {{{0, sizes[1 - job_->log]}, written}};
  erase_in(limits_.log_erasure - limits_.log_age, kFileNames[job_->log],
           {log_end_, sizes[job_->log]});
  has_garbage_ = sizes[0] + sizes[1] + space_.end() > 0;
  retiring_ = has_garbage_ && !header_.checkpointing();
  // A store shows that it has a key from its first batch on.
  unsealed_ = has_garbage_ || cipher_.keys().current() != kNoKey;
  if (!found.last) return;
  const bool noted = writer_.has_noted(header_);
  if (found.followed && noted) return;  // Its writer was seen to sync it.

  // The page cache may show a batch that never reached the disk: its writer was killed ahead of
  // the sync, or the sync failed and left the pages clean. Only writing it again settles both.
  const phases::Spell on_disk(phases::Activity::disk);
  // That sync also carried the eraser's zeros, further on. All before the batch had been synced.
  if (!noted) writer_.drop_cached_pages(job_->log, job_->offset);
  job_->needed_lengths.fill(UINT64_MAX);
  writer_.start(job_);
  while (!poll_job()) {
    if (writer_.disk_full()) {
      throw std::system_error(ENOSPC, std::generic_category(), "write to the store");
    }
    pollfd event{.fd = writer_.event_fd(), .events = POLLIN};
    ::poll(&event, 1, -1);
  }
  job_->erasures.clear();
  if (found.lost_batches == 0) writer_.note_sync(header_);
}

void Store::add(SavedSession& session) {
  session.index = static_cast<std::uint32_t>(sessions_.size());
  sessions_.push_back(&session);
  if (session.has(kRowPage)) raise_format(kFormatWithPages);
  for (const Piece& piece : session.image.pieces) space_.keep(piece.in_file());
  if (session.shelf != 0) return shelves_->adopt(session);
  list_as_awake(session);
  if (session.image.sequence == 0) {
    changed(session);
  } else if (needs_image(session)) {
    unvisited_ = awake_.size();  // Recovered in the middle of a checkpoint.
  }
}

void Store::list_as_awake(SavedSession& session) {
  session.awake_index = static_cast<std::uint32_t>(awake_.size());
  awake_.push_back(&session);
}

void Store::unlist_as_awake(SavedSession& session) {
  unlist(awake_, session, &SavedSession::awake_index);
  unsorted_ = std::min(unsorted_, awake_.size());
  unvisited_ = std::min(unvisited_, awake_.size());
}

void Store::changed(SavedSession& session) {
  if (session.changed_index != SavedSession::kNowhere) return;
  session.changed_index = static_cast<std::uint32_t>(changed_.size());
  changed_.push_back(&session);
}

void Store::forget(SavedSession& session) {
  unlist(changed_, session, &SavedSession::changed_index);
  unlist(sessions_, session, &SavedSession::index);
  unlist_as_awake(session);
  if (session.shelf != 0) forgotten_pieces_.push_back(shelves_->take_off(session));
  if (session.image.sequence != 0) forgotten_.push_back(session.id);
  for (const Piece& piece : std::exchange(session.image.pieces, {})) {
    forgotten_pieces_.push_back(piece.in_file());
  }
}

bool Store::hasten_erasure() {
  if (!hastens_ && writer_.length(0) + writer_.length(1) <= kWorthHaste) return true;
  if (!std::exchange(hastens_, true)) {
    limits_.log_age = limits_.checkpoint_time = kHastyCheckpoints;
    limits_.seal_delay = {};
    unsealed_ = true;  // Only a batch tells the writer.
  }
  const bool is_idle = !has_garbage_ && !header_.checkpointing() && !retiring_ && !syncing_;
  // By the third, the writer knows of all that both logs held when the haste began.
  return (is_idle || hasty_retirements_ >= 3) &&
         writer_.unerased_bytes() <= kLittleToErase + (2 * image_bytes_);
}

bool Store::has_changes() const {
  return !changed_.empty() || !forgotten_.empty() || records_->appended_bytes() > 0;
}

Clock::time_point Store::due() const {
  auto due = Clock::time_point::max();
  if (syncing_) return due;
  if (has_changes()) return {};
  if (header_.checkpointing()) {
    if (unvisited_ > 0 || records_->released() >= old_records_end_) return {};
    due = log_started_at_ + limits_.checkpoint_time;
  } else if (has_garbage_) {
    due = log_started_at_ + limits_.log_age;
  }
  if (unsealed_ || records_->released() != header_.records_released ||
      records_->has_released_bytes()) {
    due = std::min(due, committed_at_ + limits_.seal_delay);
  }
  return records_->has_file_to_encrypt() ? std::min(due, encrypt_at_) : due;
}

bool Store::starts_checkpoint(Clock::time_point now) const {
  return !retiring_ && !header_.checkpointing() &&
         (log_is_full() || (has_garbage_ && now >= log_started_at_ + limits_.log_age));
}

void Store::commit(Clock::time_point now, bool last) {
  ++header_.sequence;
  if (starts_checkpoint(now)) start_checkpoint(now);
  // One batch after the checkpoint's last, since cutting that as a torn tail needs the old log.
  const bool retires = std::exchange(retiring_, false);
  if (retires) retire_other_log(now);
  batch_changes_ = has_changes();
  has_garbage_ |= batch_changes_ || records_->released() != header_.records_released;

  const std::size_t bytes = encode_changes() + records_->appended_bytes();
  // For the second time, so that the loss of one batch loses no shelf.
  if (retires) shelves_->name();
  if (header_.checkpointing()) advance_checkpoint(std::max(kImageSlice, bytes / 2), now);
  // The last two batches' records may have to be doubted, which only those in a log can be.
  const std::uint64_t confirmed_end =
      std::exchange(earlier_ends_[0], std::exchange(earlier_ends_[1], header_.records_end));
  // A checkpoint that has just been completed leaves the other log's records no home but a file.
  job_->spills = records_->plan_spills(
      std::max({retiring_ ? old_records_end_ : 0, records_->take_doubted_end(),
                records_->adds_to_backlog(confirmed_end) ? confirmed_end : 0}));
  if (records_->has_file_to_encrypt() && now >= encrypt_at_) {
    job_->spills.push_back(records_->plan_encryption());
    encrypt_at_ = now + limits_.encryption_pause;
  }
  if (writer_.awaits_job()) records_->rewind_released_bytes();
  if (records_->has_released_bytes()) {
    auto [file, range] = records_->take_released_bytes();
    erase_in(limits_.erase_delay, std::move(file), range);
  }
  job_->hastens = hastens_;
  job_->last = last;
  start_job(now);
}

void Store::start_job(Clock::time_point now) {
  job_->identity.reset();
  if (needed_format_ > declared_format_) {
    declared_format_ = needed_format_;
    job_->identity = identity_for(id(), declared_format_);
  }
  job_->pieces = space_.take_writes();
  space_.free(std::exchange(freeing_, {}));  // Only now, so that this batch overwrites none.
  job_->records = records_->seal();
  unsealed_ = !encoder_->empty() || job_->records || retiring_ || !job_->spills.empty();
  header_.flags = (header_.flags & kServedPlain) |
                  (records_->has_clear_runs() ? kClearRecords : 0) |
                  (writer_.is_mirrored() ? kMirrored : 0);
  header_.records_end = records_->end();
  header_.records_released = job_->released = records_->released();
  encoder_->encode(header_, job_->records ? std::string_view(*job_->records) : "", job_->head);
  job_->offset = log_end_;
  log_end_ += header_.length();

  std::vector<Stretch>& written = written_[job_->log];
  if (written.empty() || now > written.back().began + kStretchTime) {
    written.push_back({{job_->offset}, now});
  }
  written.back().range.end = log_end_;
  for (const unsigned log : {0, 1}) {
    job_->needed_lengths[log] = written_[log].empty() ? 0 : written_[log].back().range.end;
  }
  job_->needed_lengths[kPiecesFile] = space_.end();
  committed_at_ = now;
  syncing_ = true;
  if (writer_.awaits_job()) erase_all_that_is_dead();
  writer_.start(job_);
  if (writer_.awaits_job()) writer_.join(take_inventory(), job_);
}

// A copy that was given up in the middle of the job may still be reading it.
bool Store::poll_job() {
  if (!writer_.poll()) return false;
  if (std::exchange(failures_, failures()) != failures()) job_ = std::make_shared<WriteJob>(*job_);
  return true;
}

bool Store::finish(std::vector<Durable>& durable) {
  if (!poll_job()) return false;
  syncing_ = false;
  writer_.note_sync(header_);
  records_->prefer(writer_.working_directory());
  if (batch_changes_) last_change_ = header_.sequence;
  for (const Spill& spill : job_->spills) records_->spilled(spill);
  records_->synced();
  job_->spills.clear();
  job_->erasures.clear();
  job_->pieces = {};
  job_->records.reset();
  if (job_->head.capacity() > kKeptBuffer) std::string().swap(job_->head);
  durable.swap(in_flight_);
  in_flight_.clear();
  watch_disks();
  tend_proofreaders();
  tend_copies();
  return true;
}

std::size_t Store::encode_changes() {
  std::size_t bytes = 0;
  for (const std::uint64_t id : forgotten_) encoder_->add_forgotten(id);
  forgotten_.clear();
  for (const Range& place : forgotten_pieces_) space_.drop(place);
  forgotten_pieces_.clear();
  for (SavedSession* session : changed_) {
    session->changed_index = SavedSession::kNowhere;
    if (session->shelf != 0) wake(*session);
    session->changed_in = checkpoints_;
    // Large images wait for their slice, or all would land in the checkpoint's first batch.
    const bool small =
        session->input.size() + session->output.size() + session->state.size() <= kSmallSession;
    const bool lacks_origin =
        std::exchange(session->origin_changed, false) || !session->has_logged_image;
    bytes += encode(*session, lacks_origin || (small && needs_image(*session)));
    in_flight_.push_back({session->id, session->input.end(), session->output.end(), session->flags,
                          session->version});
  }
  changed_.clear();
  if (std::exchange(saves_trims_, false)) {
    for (SavedSession* session : sessions_) {
      if (session->output.begin() > session->logged_output.begin) bytes += encode(*session, false);
    }
  }
  return bytes;
}

bool Store::needs_image(const SavedSession& session) const {
  return session.image.sequence < header_.log_first;
}

std::size_t Store::encode(SavedSession& session, bool image) {
  if (!image) return encoder_->add_changes(session).logged;
  const bool first = session.image.sequence == 0;
  const BatchEncoder::Cost cost = encoder_->add_image(session, header_.sequence);
  if (!first) image_bytes_ += cost.logged;
  return cost.logged + cost.moved;
}

bool Store::log_is_full() const {
  return log_end_ >=
         std::max(limits_.log_bytes, std::min(8 * image_bytes_, limits_.most_log_bytes));
}

void Store::start_checkpoint(Clock::time_point now) {
  job_->log = 1 - job_->log;
  log_end_ = 0;
  log_started_at_ = now;
  header_.log_first = header_.sequence;
  ++checkpoints_;
  header_.format = wants_shelves() ? kFormatWithShelves : kFormat;
  has_planned_shelves_ = false;
  image_bytes_ = 0;
  old_records_end_ = header_.records_end;
  has_garbage_ = false;
}

void Store::advance_checkpoint(std::size_t budget, Clock::time_point now) {
  if (!std::exchange(has_planned_shelves_, true)) plan_shelves();
  // However slow the syncs, it keeps up with the clock.
  const Clock::duration time_left = log_started_at_ + limits_.checkpoint_time - now;
  const auto is_late = [&] {
    return static_cast<Clock::rep>(unvisited_) * limits_.checkpoint_time >
           static_cast<Clock::rep>(sessions_.size()) * time_left;
  };
  for (std::size_t bytes = 0; unvisited_ > 0 && (bytes < budget || is_late());) {
    if (unsorted_ > 0) {
      bytes += shelve_some();
    } else if (SavedSession& session = *awake_[--unvisited_]; needs_image(session)) {
      bytes += encode(session, true);
    }
  }
  if (unvisited_ > 0) return;
  if (records_->released() < old_records_end_ && time_left > 0s && !log_is_full()) return;
  shelves_->drop_empty();
  shelves_->name();
  header_.replay_from = header_.log_first;
  retiring_ = true;
}

// With it go the pieces that only earlier batches refer to.
void Store::retire_other_log(Clock::time_point now) {
  const unsigned other = 1 - job_->log;
  if (hastens_) ++hasty_retirements_;
  for (const Stretch& stretch : std::exchange(written_[other], {})) {
    erase_in(stretch.began + limits_.log_erasure - now, kFileNames[other], stretch.range);
  }
  const auto length = static_cast<double>(space_.end());
  for (const Range& place : freeing_ = space_.take_dropped()) {
    const auto spread = kPiecesSpread * (static_cast<double>(place.begin) / length);
    erase_in(limits_.erase_delay + std::chrono::duration_cast<Clock::duration>(spread),
             kFileNames[kPiecesFile], place);
  }
}

void Store::erase_in(Clock::duration delay, std::string file, Range range) {
  job_->erasures.push_back({std::move(file), range, Clock::now() + delay});
}

}  // namespace holdfast::store
