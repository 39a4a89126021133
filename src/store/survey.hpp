// What each copy of a store holds, and which of them counts. Nothing here changes a file.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <exception>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "holdfast/unique_fd.hpp"
#include "store/copies.hpp"
#include "store/directory.hpp"
#include "store/mend.hpp"

namespace holdfast::store {

struct Copy {
  [[nodiscard]] bool is_readable() const { return heads.used && !failure && !lacked_key; }
  // It has had a batch of this number.
  [[nodiscard]] std::uint64_t reach() const { return std::max(note.sequence, heads.sequence); }
  // Whether a file of that run in this copy would have the chosen copy's records.
  [[nodiscard]] bool shares(const RecordRun& run) const { return in_step || run.end <= shared_end; }

  std::filesystem::path path;
  UniqueFd directory;  // None if it is missing.
  Heads heads;
  SyncNote note;
  std::exception_ptr failure;     // Its disk cannot be read.
  std::exception_ptr lacked_key;  // It needs a key that was not given.
  std::uint64_t shared_end = 0;   // Its records below this are seen to be of the chosen history.
  bool half_made = false;         // A repair that was making it from its twin was cut short.
  bool in_step = false;           // The chosen copy is this one, or is seen to continue it.
  bool sound = false;             // It differs from that by no more than a crash leaves.
};

// The directory's copy comes first, and then the mirror. The last may be an inner mirror that is no
// longer wanted, which still counts until it has been erased.
struct Copies {
  // Looks only at the heads of the files. Throws as read_store_id().
  Copies(const Places& places, const Keys& keys);

  // Runs `read`, and notes in `copy` an error that another copy could make up for.
  static void attempt(Copy& copy, const std::function<void()>& read);
  // Throws the error of a copy that could not be read, unless another has got as far.
  void require_cover() const;

  std::vector<Copy> all;
  std::optional<std::uint64_t> store_id;
};

// A record that this file should hold, and does not in any copy.
struct RecordPatch {
  std::string file;
  std::uint64_t offset = 0;
  std::string bytes;
};

struct Survey {
  Recovered found;
  std::size_t chosen = 0;
  std::deque<Patch> patches;  // What `found` has from other copies, because the chosen lacks it.
  std::vector<RecordPatch> record_patches;
  bool same_up_to_last_batch = false;  // In the logs of all copies.
};

// Throws Unusable and std::system_error.
Survey survey(Copies& copies, std::uint64_t store_id, const Keys& keys, const Assessor& assess,
              Follower* follower = nullptr);

}  // namespace holdfast::store
