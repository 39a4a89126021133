#include "store/survey.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "base/phases.hpp"
#include "store/copy_choice.hpp"
#include "store/directory.hpp"
#include "store/disk_reader.hpp"
#include "store/record_survey.hpp"

namespace holdfast::store {
namespace {

constexpr std::uint64_t kCompareStep = std::uint64_t{128} << 10;

std::uint64_t damage_in(const Recovered& found) {
  return found.lost_batches + found.damaged_entries + found.doubted.size() + found.vanished.size();
}

bool have_same_bytes(const Copy& one, const Copy& other, unsigned file, Range part) {
  const std::array files{open_if_present(one.directory.get(), kFileNames[file]),
                         open_if_present(other.directory.get(), kFileNames[file])};
  if (!files[0] || !files[1]) return false;
  std::array<std::string, 2> bytes;
  for (std::uint64_t at = part.begin; at < part.end; at += kCompareStep) {
    const Range range{at, std::min(part.end, at + kCompareStep)};
    for (const unsigned i : {0, 1}) {
      bytes[i].clear();
      if (!try_to_read(files[i].get(), range, bytes[i]).empty()) return false;
    }
    if (bytes[0] != bytes[1]) return false;
  }
  return true;
}

bool goes_beyond(const Copy& copy, const PlacedBatch& last) {
  return std::ranges::any_of(last.next_places(), [&](const auto& place) {
    const auto [log, offset] = place;
    const UniqueFd file = open_if_present(copy.directory.get(), kFileNames[log]);
    std::string bytes;
    if (!try_to_read(file.get(), {offset, offset + kBlock}, bytes).empty()) return true;
    const auto header = parse_header(bytes);
    return header && header->sequence > last.header.sequence;
  });
}

// Whether `twin` has every batch that `own` is known to have synced, and nothing
// further that can have been acknowledged.
bool adds_nothing(const Copy& twin, const Copy& own, const Recovered& found,
                  const Assessor& assess) {
  if (!twin.is_readable() || !found.last) return false;
  const PlacedBatch& last = *found.last;
  const bool noted = twin.note.header_checksum == last.header.checksum;
  if (!noted && twin.note.header_checksum != last.header.predecessor) return false;
  std::array ends = found.log_ends;
  // Recovery has checked all of a last batch that was not noted.
  if (own.note.header_checksum != last.header.checksum) ends[last.log] = last.offset;
  std::array parts{Range{0, ends[0]}, Range{0, ends[1]}};
  // The notes show that the last writer synced both until now. A standby carries on from there, and
  // the next checkpoint renews the earlier batches, as it would have under that writer.
  if (found.stood_by) {
    parts[1 - last.log] = {};
    parts[last.log].begin = last.offset;
  }
  // A kill often leaves the twin a batch ahead. After a power failure that may have been
  // acknowledged.
  return have_same_bytes(own, twin, 0, parts[0]) && have_same_bytes(own, twin, 1, parts[1]) &&
         (!goes_beyond(twin, last) || (found.followed && assess(found).vouched));
}

// For a store that has one copy, or two as a stop or a crash leaves them. It recovers only one.
std::optional<Survey> survey_quickly(Copies& copies, std::uint64_t store_id, Cipher& cipher,
                                     const Assessor& assess, Follower* follower) {
  Copy& own = copies.all.front();
  const auto twins = std::span(copies.all).subspan(1);
  const bool alone = std::ranges::none_of(twins, &Copy::is_readable);
  Survey result;
  const auto read = [&] {
    {
      const phases::Spell on_disk(phases::Activity::disk);
      result.found = read_store(own.directory.get(), store_id, cipher, follower);
    }
    phases::reach(phases::Phase::read);
  };
  if (alone) {
    if (own.directory) read();
    own.in_step = own.sound = true;
    return result;
  }
  if (std::ranges::any_of(copies.all, &Copy::half_made)) return std::nullopt;
  if (own.is_readable()) Copies::attempt(own, read);
  if (!own.is_readable() || damage_in(result.found) > 0) return std::nullopt;
  const phases::Spell on_disk(phases::Activity::disk);
  for (Copy& twin : twins) {
    bool needless = false;
    Copies::attempt(twin, [&] { needless = adds_nothing(twin, own, result.found, assess); });
    if (!needless) return std::nullopt;
  }
  for (Copy& copy : copies.all) copy.in_step = copy.sound = true;
  result.same_up_to_last_batch = true;
  return result;
}

// A copy whose logs can be put in memory, whole. Only one has them there at a time.
class LoadedCopy {
 public:
  LoadedCopy(Copy& copy, std::uint64_t store_id, Cipher& cipher)
      : copy_(copy),
        store_id_(store_id),
        cipher_(cipher),
        disk_(copy.directory.get()),
        files_{open_if_present(disk_.directory(), kFileNames[0]),
               open_if_present(disk_.directory(), kFileNames[1])},
        pieces_(open_if_present(disk_.directory(), kFileNames[kPiecesFile])) {}

  void load() {
    if (is_loaded_) return;
    for (const unsigned log : {0, 1}) {
      bytes_[log].clear();
      if (files_[log]) disk_.read(files_[log].get(), {0, UINT64_MAX}, bytes_[log]);
      logs_.bytes[log] = bytes_[log];
    }
    as_twin_.batches = logs_.batches = find_batches(store_id_, logs_.bytes, cipher_);
    headers_.clear();
    for (FoundBatch& batch : as_twin_.batches) {
      batch.bytes = headers_.emplace_back(batch.bytes.substr(0, sizeof(BatchHeader)));
    }
    is_loaded_ = true;
  }

  void unload() {
    is_loaded_ = false;
    logs_ = {};
    for (std::string& bytes : bytes_) std::string().swap(bytes);
  }

  [[nodiscard]] Copy& copy() const { return copy_; }

  // Recovers it into `result`, with whatever `all` can supply of what damage has taken.
  Candidate recover(std::deque<LoadedCopy>& all, Survey& result) {
    for (LoadedCopy& twin : all) {
      if (&twin != this) twin.unload();
    }
    load();
    FoundLogs logs = logs_;
    for (const LoadedCopy& twin : all) {
      if (&twin != this) mend_batches(logs, twin.as_twin_, result.patches);
    }
    const auto read_pieces = [&](const Place& place, std::string& out) {
      read_piece(place, all, out, result.patches);
    };
    result.found = Recovery(cipher_).finish(
        logs.batches, {.store_id = store_id_, .pieces = {read_pieces}, .note = copy_.note});
    complete_from_directory(disk_.directory(), store_id_, cipher_.keys(), result.found);

    Candidate candidate{.damage = damage_in(result.found), .half_made = copy_.half_made};
    if (result.found.last) candidate.last = result.found.last->header;
    for (const FoundBatch& batch : logs.batches) candidate.history.push_back(batch.header);
    return candidate;
  }

 private:
  void read_piece(const Place& place, const std::deque<LoadedCopy>& all, std::string& out,
                  std::deque<Patch>& patches) {
    const Range range{place.offset, place.offset + place.length};
    if (pieces_) disk_.read(pieces_.get(), range, out);
    if (is_piece(place, out)) return;
    for (const LoadedCopy& twin : all) {
      if (&twin == this || !twin.pieces_) continue;
      out.clear();
      try_to_read(twin.pieces_.get(), range, out);
      if (is_piece(place, out)) return patches.push_back({kPiecesFile, place.offset, out});
    }
  }

  Copy& copy_;
  std::uint64_t store_id_;
  Cipher& cipher_;
  DiskReader disk_;
  std::array<UniqueFd, 2> files_;
  UniqueFd pieces_;
  bool is_loaded_ = false;
  std::array<std::string, 2> bytes_;
  FoundLogs logs_;
  std::deque<std::string> headers_;
  TwinLogs as_twin_{.read = [this](unsigned log, Range range) {
    std::string bytes;
    if (files_[log]) try_to_read(files_[log].get(), range, bytes);
    return bytes;
  }};
};

Survey survey_fully(Copies& copies, std::uint64_t store_id, Cipher& cipher,
                    const Assessor& assess) {
  const phases::Spell on_disk(phases::Activity::disk);
  std::deque<LoadedCopy> loaded;
  for (Copy& copy : copies.all) {
    if (!copy.is_readable()) continue;
    if (!loaded.empty()) loaded.back().unload();
    Copies::attempt(copy, [&] { loaded.emplace_back(copy, store_id, cipher).load(); });
    if (!copy.is_readable() && !loaded.empty() && &loaded.back().copy() == &copy) loaded.pop_back();
  }
  std::deque<Survey> results;
  std::vector<Candidate> candidates;
  // The last is still in memory, and the first is the likeliest to be chosen.
  for (LoadedCopy& each : std::views::reverse(loaded)) {
    Survey result{.chosen = static_cast<std::size_t>(&each.copy() - copies.all.data())};
    Copies::attempt(each.copy(), [&] { candidates.push_back(each.recover(loaded, result)); });
    if (!each.copy().is_readable()) continue;
    candidates.back().standing = assess(result.found);
    // Only one copy's sessions are in memory at a time.
    if (&each != &loaded.front()) result.found = {};
    results.push_front(std::move(result));
  }
  std::ranges::reverse(candidates);
  copies.require_cover();

  const auto best = choose_copy(candidates);
  if (!best) {
    throw Unusable(fmt::format(
        "{} and {} have each served without the other, so each may have data that the other lacks. "
        "Nothing was changed. Move away the one that is not wanted",
        copies.all[results[0].chosen].path.string(), copies.all[results[1].chosen].path.string()));
  }
  for (std::size_t i = 0; i < results.size(); ++i) {
    Copy& copy = copies.all[results[i].chosen];
    copy.in_step = i == best || candidates[*best].continues(candidates[i]);
    const bool lacks_nothing =
        candidates[i].damage == 0 && candidates[i].sequence() + 1 >= candidates[*best].sequence() &&
        candidates[i].sequence() >= copies.all[results[*best].chosen].note.sequence;
    copy.sound = copy.in_step && !copy.half_made && results[i].patches.empty() &&
                 (i == best || lacks_nothing);
  }
  const auto chosen = std::ranges::find(loaded, &copies.all[results[*best].chosen],
                                        [](const LoadedCopy& each) { return &each.copy(); });
  if (&*chosen == &loaded.front()) return std::move(results[*best]);
  Survey result{.chosen = results[*best].chosen};
  results.clear();
  chosen->recover(loaded, result);
  return result;
}

}  // namespace

Survey survey(Copies& copies, std::uint64_t store_id, const Keys& keys, const Assessor& assess,
              Follower* follower) {
  Cipher cipher = cipher_for(keys, store_id);
  std::optional<Survey> quick = survey_quickly(copies, store_id, cipher, assess, follower);
  Survey result = quick ? std::move(*quick) : survey_fully(copies, store_id, cipher, assess);
  const Copy& chosen = copies.all[result.chosen];
  for (const Copy& copy : copies.all) {
    if (!copy.half_made || (&copy != &chosen && chosen.heads.used)) continue;
    throw Unusable(fmt::format(
        "{} was being made from its twin, which is missing. Nothing was changed. Put the twin "
        "back, or remove the file {} to use what is left",
        copy.path.string(), kHalfMadeName));
  }
  for (Copy& twin : copies.all) {
    if (&twin == &chosen || !twin.is_readable()) continue;
    Copies::attempt(twin, [&] {
      if (twin.in_step) return add_records_files(twin.directory.get(), keys, result.found);
      twin.shared_end = find_shared_end(twin, copies, result.found.records, store_id);
      add_records_files(twin.directory.get(), keys, result.found, twin.shared_end);
    });
    if (twin.sound) result.found.twin_births = births_of(twin.directory.get());
  }
  result.record_patches = reconcile_runs(result.found.records, copies, store_id, cipher);
  phases::reach(phases::Phase::mirror);
  return result;
}

}  // namespace holdfast::store
