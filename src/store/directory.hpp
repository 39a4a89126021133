// The files of a store's directory, and their names.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <system_error>
#include <vector>

#include "base/random.hpp"
#include "holdfast/unique_fd.hpp"
#include "store/format.hpp"
#include "store/ranges.hpp"
#include "store/run_reader.hpp"

namespace holdfast::store {

constexpr const char* kIdentityName = "identity";
// The holder maps it, and writes to it without asking whether it is fenced.
constexpr const char* kBlameName = "blame";
// An empty file, which a copy has while it is being made from its twin.
constexpr const char* kHalfMadeName = "half-made";

class Lease;

// What the first blocks of a store's files say, which needs no key.
struct Heads {
  std::optional<std::uint64_t> store_id;
  std::vector<KeyId> keys;     // Of each log's first batch.
  std::uint64_t sequence = 0;  // Of the later of those.
  bool used = false;           // A log is not empty.
  bool of_worker = false;      // Its identity has that format.
};
// Throws Unusable for a later format.
Heads read_heads(int directory);
// Throws Unusable if the store needs a key that is not among `keys`, or has lost its id.
void require_usable(int directory, const Heads& heads, const Keys& keys);

// Of the batches that follow one another from the head of the newer log. Zeros if there are none.
BatchHeader read_last_header(int directory, const std::filesystem::path& folder = {});

// Gives nothing for a store that has not been created. Changes nothing. Throws Unusable, also for
// a store that needs a key that is not among `keys`.
std::optional<std::uint64_t> read_store_id(int directory, const Keys& keys);

// Creates what is missing, brings the identity file up to date, and returns the id.
std::uint64_t prepare_directory(const Lease& lease, const Keys& keys,
                                std::uint64_t new_id = random_id());

// The same, whatever store the directory has held.
void give_identity(const Lease& lease, std::uint64_t store_id, std::uint32_t format);
Identity identity_for(std::uint64_t store_id, std::uint32_t format);

// The sum of the logs' birth times, which no copy of their bytes keeps.
std::uint64_t births_of(int directory);

// Whether that name leads to one and the same file in both directories.
bool is_one_file(int directory, int other, const std::string& name);

bool share_a_disk(int directory, int other);

// Opens it for reading. Gives no descriptor if there is no such file.
UniqueFd open_if_present(int directory, const std::string& name);

// Makes durable whatever a reader has seen of the store, erasures included.
void sync_directory(int directory);

bool means_full(const std::system_error& error);

std::string records_name(const RecordRun& run);
// The run that a records file of this name holds, but for its size.
std::optional<RecordRun> parse_records_name(const std::string& name);

// A file that is no longer needed is renamed, erased and then removed. Until then its name shows
// that all records below `released` were released.
std::string spent_name(std::uint64_t released);
std::optional<std::uint64_t> parse_spent_name(const std::string& name);
// Does nothing if there is no such file.
void rename_as_spent(int directory, const std::string& name, const std::string& spent);

// A file is written under a name of this form, and renamed once it is whole.
std::string draft_name(std::uint64_t holder);
bool is_draft_name(const std::string& name);

// Whether it is one of the files above, which a store writes and syncs.
bool is_data_file(const std::string& name);

}  // namespace holdfast::store
