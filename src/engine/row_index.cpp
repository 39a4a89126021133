#include "engine/row_index.hpp"

#include <endian.h>

#include <algorithm>
#include <cstdint>
#include <span>

namespace holdfast::engine {
namespace {

using Row = RowIndex::Row;

// A block is split at twice this size.
constexpr std::ptrdiff_t kBlockRows = 256;

struct Sorted {
  std::uint64_t word;  // Eight bytes of the key, so that a comparison need not visit the row.
  Row* row;
};

// Gives those whose key an earlier one has, and puts null in their places.
std::vector<Row*> sort_by_key(std::span<Sorted> all) {
  std::vector<Row*> twins;
  std::vector<std::pair<std::span<Sorted>, std::size_t>> groups{{all, 0}};
  while (!groups.empty()) {
    const auto [group, offset] = groups.back();
    groups.pop_back();
    std::size_t copied = 0;
    for (auto& [word, row] : group) {
      word = 0;
      copied += row->key.copy(reinterpret_cast<char*>(&word), sizeof word,
                              std::min(offset, row->key.size()));
      word = be64toh(word);
    }
    // Keys that have all ended can still differ in their number of trailing zeros.
    if (copied == 0) {
      for (auto& [word, row] : group) word = row->key.size();
    }
    if (!std::ranges::is_sorted(group, {}, &Sorted::word)) {
      std::ranges::sort(group, {}, &Sorted::word);
    }
    for (auto first = group.begin(), last = first; first != group.end(); first = last) {
      while (last != group.end() && last->word == first->word) ++last;
      if (copied == 0) {
        while (++first != last) twins.push_back(std::exchange(first->row, nullptr));
      } else if (last - first > 1) {
        groups.emplace_back(std::span(first, last), offset + sizeof(std::uint64_t));
      }
    }
  }
  return twins;
}

}  // namespace

RowIndex::RowIndex(const std::vector<Row*>& rows) {
  std::vector<Sorted> sorted;
  sorted.reserve(rows.size());
  for (Row* const row : rows) sorted.push_back({0, row});
  twins_ = sort_by_key(sorted);
  for (const Sorted& each : sorted) {
    if (each.row == nullptr) continue;
    if (size_++ % kBlockRows == 0) blocks_.emplace_back().reserve(kBlockRows);
    blocks_.back().push_back(each.row);
  }
}

std::pair<std::ptrdiff_t, std::ptrdiff_t> RowIndex::place_of(std::string_view key) const {
  const auto block = std::ranges::lower_bound(blocks_.begin(), blocks_.end() - 1, key, {},
                                              [](const Block& each) { return each.back()->key; });
  return {block - blocks_.begin(),
          std::ranges::lower_bound(*block, key, {}, &Row::key) - block->begin()};
}

Row* RowIndex::find(std::string_view key) const {
  if (blocks_.empty()) return nullptr;
  const auto [number, at] = place_of(key);
  const Block& block = blocks_[number];
  return at < std::ssize(block) && block[at]->key == key ? block[at] : nullptr;
}

std::vector<Row*> RowIndex::list(std::string_view prefix) const {
  std::vector<Row*> rows;
  visit(prefix, {}, [&](Row& row) {
    rows.push_back(&row);
    return true;
  });
  return rows;
}

void RowIndex::visit(std::string_view prefix, std::string_view start,
                     const std::function<bool(Row&)>& wants_more) const {
  if (blocks_.empty()) return;
  for (auto [number, at] = place_of(std::max(prefix, start)); number < std::ssize(blocks_);
       ++number, at = 0) {
    for (Row* const row : std::span(blocks_[number]).subspan(at)) {
      if (!row->key.starts_with(prefix) || !wants_more(*row)) return;
    }
  }
}

std::size_t RowIndex::count(std::string_view prefix, std::size_t enough) const {
  if (blocks_.empty()) return 0;
  const auto has_prefix = [&](const Row* row) { return row->key.starts_with(prefix); };
  std::size_t count = 0;
  for (auto [number, at] = place_of(prefix); number < std::ssize(blocks_) && count < enough;
       ++number, at = 0) {
    const auto rest = std::span(blocks_[number]).subspan(at);
    if (rest.empty() || !has_prefix(rest.back())) {
      count += std::ranges::partition_point(rest, has_prefix) - rest.begin();
      break;
    }
    count += rest.size();
  }
  return std::min(count, enough);
}

void RowIndex::insert(Row& row) {
  ++size_;
  if (blocks_.empty()) return blocks_.push_back({&row});
  const auto [number, at] = place_of(row.key);
  Block& block = blocks_[number];
  block.insert(block.begin() + at, &row);
  if (std::ssize(block) < 2 * kBlockRows) return;
  Block upper(block.begin() + kBlockRows, block.end());
  block.resize(kBlockRows);
  block.shrink_to_fit();
  blocks_.insert(blocks_.begin() + number + 1, std::move(upper));
}

Row* RowIndex::take(std::string_view key) {
  if (blocks_.empty()) return nullptr;
  const auto [number, at] = place_of(key);
  Block& block = blocks_[number];
  if (at == std::ssize(block) || block[at]->key != key) return nullptr;
  Row* const row = block[at];
  --size_;
  block.erase(block.begin() + at);
  if (block.empty()) blocks_.erase(blocks_.begin() + number);
  return row;
}

}  // namespace holdfast::engine
