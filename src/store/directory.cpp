#include "store/directory.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <charconv>
#include <cstdio>

#include "base/check.hpp"
#include "base/file.hpp"
#include "base/random.hpp"
#include "store/disk_reader.hpp"
#include "store/lease.hpp"

namespace holdfast::store {
namespace {

void require_format(std::uint32_t format) {
  if (format >= 1 && format <= kLatestFormat) return;
  throw Unusable(
      fmt::format("the store has format version {}, and this program reads versions 1 to {}",
                  format, kLatestFormat));
}

std::string head_of(int directory, const std::string& name, std::uint64_t length = kBlock) {
  std::string bytes;
  if (const UniqueFd file = open_if_present(directory, name)) {
    DiskReader(directory).read(file.get(), {0, length}, bytes);
  }
  return bytes;
}

std::optional<Identity> parse_identity(std::string_view bytes) {
  if (bytes.size() < sizeof(Identity)) return std::nullopt;
  const auto identity = load<Identity>(bytes);
  if (bytes_of(identity) != bytes_of(identity_for(identity.store_id, identity.format))) {
    return std::nullopt;
  }
  require_format(identity.format);
  return identity;
}

// The hexadecimal numbers that follow the first three dashes of `name`, or zeros.
std::array<std::uint64_t, 3> numbers_in(std::string_view name) {
  std::array<std::uint64_t, 3> numbers{};
  for (std::uint64_t& number : numbers) {
    if (name.find('-') == std::string_view::npos) break;
    name.remove_prefix(name.find('-') + 1);
    std::from_chars(name.data(), name.data() + name.size(), number, 16);
  }
  return numbers;
}

std::optional<BatchHeader> header_at(const UniqueFd& log, std::uint64_t offset) {
  std::string bytes;
  if (log) try_to_read(log.get(), {offset, offset + sizeof(BatchHeader)}, bytes);
  return parse_header(bytes);
}

dev_t device_of(int directory) {
  struct stat status{};
  check(fstat(directory, &status), "examine a store's directory");
  return status.st_dev;
}

}  // namespace

Identity identity_for(std::uint64_t store_id, std::uint32_t format) {
  return {.format = format,
          .checksum = checksum(bytes_of(store_id), checksum(bytes_of(format))),
          .store_id = store_id};
}

Heads read_heads(int directory) {
  Heads heads;
  if (const auto identity = parse_identity(head_of(directory, kIdentityName))) {
    heads = {.store_id = identity->store_id, .of_worker = identity->format == kFormatOfWorker};
  }
  for (const unsigned log : {0, 1}) {
    // Only a log's first block is sure not to hold bytes that a peer chose.
    const std::string head = head_of(directory, kFileNames[log]);
    heads.used |= !head.empty();
    const auto header = parse_header(head);
    if (!header) continue;
    require_format(header->format);
    heads.store_id = heads.store_id.value_or(header->store_id);
    if (header->store_id != heads.store_id) continue;
    heads.keys.push_back(header->key);
    heads.sequence = std::max(heads.sequence, header->sequence);
  }
  return heads;
}

BatchHeader read_last_header(int directory, const std::filesystem::path& folder) {
  BatchHeader last;
  UniqueFd newer;
  for (const unsigned log : {0, 1}) {
    UniqueFd file = open_if_present(directory, folder / kFileNames[log]);
    if (const auto first = header_at(file, 0); first && first->sequence > last.sequence) {
      last = *first;
      newer = std::move(file);
    }
  }
  for (std::uint64_t offset = last.length();; offset += last.length()) {
    const auto next = header_at(newer, offset);
    if (!next || next->sequence != last.sequence + 1) return last;
    last = *next;
  }
}

std::optional<std::uint64_t> read_store_id(int directory, const Keys& keys) {
  const Heads heads = read_heads(directory);
  require_usable(directory, heads, keys);
  return heads.store_id;
}

void require_usable(int directory, const Heads& heads, const Keys& keys) {
  for (const KeyId key : heads.keys) require_key(keys, key);
  if (!heads.keys.empty() && std::ranges::count(heads.keys, kNoKey) == std::ssize(heads.keys)) {
    admit_clear_store(keys);
  }
  for (const std::string& name : list_directory(directory)) {
    if (const auto run = parse_records_name(name)) require_key(keys, run->key);
  }
  for (const unsigned log : {0, 1}) {
    if (!heads.store_id &&
        head_of(directory, kFileNames[log], UINT64_MAX).find_first_not_of('\0') !=
            std::string::npos) {
      throw Unusable("the store's identity file and the heads of its logs are damaged");
    }
  }
}

std::uint64_t prepare_directory(const Lease& lease, const Keys& keys, std::uint64_t new_id) {
  const std::uint64_t store_id = read_store_id(lease.directory(), keys).value_or(new_id);
  give_identity(lease, store_id, kFormat);
  return store_id;
}

void give_identity(const Lease& lease, std::uint64_t store_id, std::uint32_t format) {
  const int directory = lease.directory();
  const Identity identity = identity_for(store_id, format);
  bool whole = head_of(directory, kIdentityName) == bytes_of(identity);
  for (const char* name : kFileNames) {
    if (faccessat(directory, name, F_OK, 0) == 0) continue;
    open_file(directory, name, O_WRONLY | O_CREAT);
    whole = false;
  }
  if (!whole) lease.publish(kIdentityName, std::array{bytes_of(identity)});
}

std::uint64_t births_of(int directory) {
  return birth_time(directory, kFileNames[0]) + birth_time(directory, kFileNames[1]);
}

bool is_one_file(int directory, int other, const std::string& name) {
  struct stat one{};
  struct stat two{};
  return fstatat(directory, name.c_str(), &one, 0) == 0 &&
         fstatat(other, name.c_str(), &two, 0) == 0 && one.st_dev == two.st_dev &&
         one.st_ino == two.st_ino;
}

bool share_a_disk(int directory, int other) { return device_of(directory) == device_of(other); }

UniqueFd open_if_present(int directory, const std::string& name) {
  UniqueFd file(openat(directory, name.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file && errno != ENOENT) check(-1, "open {}", name);
  return file;
}

void sync_directory(int directory) {
  for (const char* name : kFileNames) {
    if (const UniqueFd file = open_if_present(directory, name)) sync_data(file.get(), name);
  }
  check(fsync(directory), "sync the store's directory");
}

bool means_full(const std::system_error& error) {
  return error.code() == std::errc::no_space_on_device || error.code().value() == EDQUOT;
}

std::string records_name(const RecordRun& run) {
  const std::string name = fmt::format("records-{:016x}-{:016x}", run.first, run.end);
  return run.format == 1 ? name : fmt::format("{}-{:08x}", name, run.key);
}

std::optional<RecordRun> parse_records_name(const std::string& name) {
  const auto [first, end, key] = numbers_in(name);
  RecordRun run{
      .first = first, .end = end, .key = static_cast<KeyId>(key), .verify = true, .file = name};
  if (name != records_name(run)) run.format = 1;
  return name == records_name(run) ? std::optional(run) : std::nullopt;
}

std::string spent_name(std::uint64_t released) {
  return fmt::format("spent-{:016x}-{:016x}", released, random_id());
}

std::optional<std::uint64_t> parse_spent_name(const std::string& name) {
  const auto [released, random, unused] = numbers_in(name);
  if (name != fmt::format("spent-{:016x}-{:016x}", released, random)) return std::nullopt;
  return released;
}

void rename_as_spent(int directory, const std::string& name, const std::string& spent) {
  if (renameat(directory, name.c_str(), directory, spent.c_str()) < 0 && errno != ENOENT) {
    check(-1, "rename {}", name);
  }
}

std::string draft_name(std::uint64_t holder) { return fmt::format("draft-{:016x}", holder); }

bool is_draft_name(const std::string& name) { return name == draft_name(numbers_in(name)[0]); }

bool is_data_file(const std::string& name) {
  return name == kIdentityName || std::ranges::count(kFileNames, name) > 0 ||
         parse_records_name(name) || parse_spent_name(name) || is_draft_name(name);
}

}  // namespace holdfast::store
