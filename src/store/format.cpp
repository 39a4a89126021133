#include "store/format.hpp"

#include <fmt/format.h>
#include <isa-l/crc.h>

#include <algorithm>

namespace holdfast::store {

std::uint32_t checksum(std::string_view bytes, std::uint32_t so_far) {
  constexpr std::size_t kLongestCall = std::size_t{1} << 30;  // ISA-L takes an int.
  std::uint32_t crc = ~so_far;
  while (!bytes.empty()) {
    const std::size_t length = std::min(bytes.size(), kLongestCall);
    // NOLINTNEXTLINE(cppcoreguidelines-pro-type-const-cast): ISA-L only reads it.
    auto* data = reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data()));
    crc = crc32_iscsi(data, static_cast<int>(length), crc);
    bytes.remove_prefix(length);
  }
  return ~crc;
}

std::uint32_t checksum_of(const BatchHeader& header) {
  return checksum(bytes_of(header).substr(offsetof(BatchHeader, format)));
}

std::uint32_t checksum_of(const Entry& entry, std::string_view payload) {
  return checksum(payload, checksum(bytes_of(entry).substr(sizeof entry.checksum)));
}

std::uint32_t checksum_of(const SyncNote& note) {
  return checksum(bytes_of(note).substr(0, offsetof(SyncNote, checksum)));
}

bool is_piece(const Place& place, std::string_view bytes) {
  return bytes.size() == place.length && checksum(bytes) == place.checksum;
}

// Starting from the store's id keeps a peer's bytes from passing for a record after damage.
std::uint32_t record_checksum(std::string_view record, std::uint64_t store_id) {
  return checksum(record.substr(sizeof(std::uint32_t)), static_cast<std::uint32_t>(store_id));
}

std::optional<BatchHeader> parse_header(std::string_view bytes) {
  constexpr std::uint64_t kBeyondAnyFile = std::uint64_t{1} << 56;
  if (bytes.size() < sizeof(BatchHeader) || load<Magic>(bytes) != kBatchMagic) return std::nullopt;
  auto header = load<BatchHeader>(bytes);
  const std::uint64_t tables_end = sizeof header + (header.entry_count * sizeof(Entry)) +
                                   (header.previous_count * sizeof(std::uint64_t));
  const bool parts_fit = tables_end <= header.records_offset &&
                         std::max(header.records_offset, header.records_length) < kBeyondAnyFile;
  const bool in_order = header.replay_from <= header.log_first &&
                        header.log_first <= header.sequence &&
                        header.records_released <= header.records_end;
  if (header.checksum != checksum_of(header) || !parts_fit || !in_order) return std::nullopt;
  if (header.format == 1) header.opening = header.store_id;
  return header;
}

std::string_view signed_part(const BatchHeader& header) {
  constexpr std::size_t kFrom = offsetof(BatchHeader, format);
  return bytes_of(header).substr(kFrom, offsetof(BatchHeader, tag) - kFrom);
}

EntryContext entry_context(const BatchHeader& header, Entry entry, std::string_view origin) {
  entry.checksum = 0;
  entry.payload_length = 0;
  EntryContext context{};
  auto* at = context.begin();
  for (const std::string_view part :
       {bytes_of(header.sequence), bytes_of(header.opening), bytes_of(entry), origin}) {
    at = std::ranges::copy(part, at).out;
  }
  return context;
}

Cipher cipher_for(const Keys& keys, std::uint64_t store_id) {
  return {keys, fmt::format("store {:016x}", store_id)};
}

void admit_clear_store(const Keys& keys) {
  if (!keys.refuses_clear_stores()) return;
  throw WrongKey(
      "the store is not encrypted, although a key was given. If this is its first key, start once "
      "with encrypt_clear_store (--encrypt-clear-store); if not, the store has been replaced");
}

void require_key(const Keys& keys, KeyId key) {
  if (keys.can_read(key)) return;
  throw WrongKey(fmt::format(
      "the store is encrypted with the key {:08x}, and {}", key,
      keys.current() == kNoKey
          ? "no key was given"
          : fmt::format("the key that was given is {:08x}; to change keys, give the old one too",
                        keys.current())));
}

}  // namespace holdfast::store
