#include "host/row_pages.hpp"

#include <algorithm>
#include <utility>

#include "host/row_format.hpp"

namespace holdfast::host {
namespace {

constexpr std::size_t kPageSize = std::size_t{16} << 10;
// A page has no more than this share of the rows that there were when it was begun.
constexpr std::size_t kShare = 1024;
// A smaller table gets no pages, so that release 0.4.0 can still read its store.
constexpr std::size_t kSmallTable = 4096;

}  // namespace

RowPages::RowPages(store::Store& store) : store_(store), next_id_(first_row_id()) {}

void RowPages::load(store::SavedSession saved, const Boot& boot,
                    std::vector<ports::StoredRow*>& rows) {
  for (const auto& row : add(std::move(saved), boot)->rows) rows.push_back(row.get());
}

RowPages::Place RowPages::add(store::SavedSession saved, const Boot& boot) {
  const auto page = pages_.insert(pages_.end(), Page{.saved = std::move(saved)});
  store_.add(page->saved);
  for_each_row(page->saved, boot, [&](const ports::StoredRow& row) {
    page->rows.push_back(std::make_unique<Row>(Row{row, page}));
    page->live_bytes += head_of(row).row_size();
  });
  page->rows.shrink_to_fit();
  count_ += page->rows.size();
  return page;
}

ports::StoredRow& RowPages::put(const ports::StoredRow& row, const Boot& boot) {
  if (count_ < kSmallTable || head_of(row).row_size() > kPageSize / 2) {
    store::SavedSession saved = SingleRow{KeySpace::application, row.key, row.value}.entry(row.id);
    describe_single_row(saved, row, boot);
    Row& kept = *add(std::move(saved), boot)->rows.front();
    kept.due = row.due;  // The store has it only to the millisecond.
    return kept;
  }
  bytes_.clear();
  append_row_head(bytes_, row, boot);
  bytes_.append(row.key).append(row.value);
  const auto page = page_with_room(bytes_.size());
  store::SavedState& state = page->saved.state;
  const bool has_moved = state.append(bytes_);
  Row& kept = *page->rows.emplace_back(std::make_unique<Row>(Row{row, page}));
  kept.value = state.view().substr(state.size() - row.value.size());
  kept.key = {kept.value.data() - row.key.size(), row.key.size()};
  if (has_moved) find_rows_again(*page);
  store_.changed(page->saved);
  page->live_bytes += bytes_.size();
  ++count_;
  return kept;
}

void RowPages::changed(ports::StoredRow& row, const Boot& boot) {
  Page& page = *page_of(row);
  store_.changed(page.saved);
  if (!page.saved.has(store::kRowPage)) return describe_single_row(page.saved, row, boot);
  bytes_.clear();
  append_row_head(bytes_, row, boot);
  page.saved.state.overwrite(range_of(page, row).begin, bytes_);
}

void RowPages::erase(ports::StoredRow& row) {
  const auto page = page_of(row);
  --count_;
  if (page->rows.size() == 1) {
    store_.forget(page->saved);
    if (open_ == page) open_ = pages_.end();
    pages_.erase(page);
    return;
  }
  const store::Range range = range_of(*page, row);
  std::erase_if(page->rows, [&](const auto& each) { return each.get() == &row; });
  page->live_bytes -= range.size();
  store_.changed(page->saved);
  if (2 * page->live_bytes < page->saved.state.size()) return compact(*page);
  const RowHead gap{.value_size = static_cast<std::uint32_t>(range.size() - sizeof gap)};
  bytes_.assign(store::bytes_of(gap)).resize(range.size());
  page->saved.state.overwrite(range.begin, bytes_);
}

std::uint16_t RowPages::rows_in_a_page() const {
  if (count_ < kSmallTable) return 1;
  return static_cast<std::uint16_t>(std::min(count_ / kShare, kPageSize / sizeof(RowHead)));
}

RowPages::Place RowPages::page_of(ports::StoredRow& row) {
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-static-cast-downcast): every row was made here.
  return static_cast<Row&>(row).page;
}

store::Range RowPages::range_of(const Page& page, const ports::StoredRow& row) {
  const RowHead head = head_of(row);
  const std::size_t begin = row.key.data() - page.saved.state.view().data() - head.key_offset();
  return {begin, begin + head.row_size()};
}

void RowPages::find_rows_again(Page& page) {
  std::string_view rest = page.saved.state.view();
  for (auto row = page.rows.begin(); const auto found = take_row(rest, {}); ++row) {
    (*row)->key = found->key;
    (*row)->value = found->value;
  }
}

RowPages::Place RowPages::page_with_room(std::size_t size) {
  if (open_ != pages_.end()) {
    const store::SavedSession& saved = open_->saved;
    if (open_->rows.size() < saved.origin.most_rows && saved.state.size() + size <= kPageSize) {
      return open_;
    }
    open_->saved.state.shrink_to_fit();
    find_rows_again(*open_);
  }
  open_ = add({.id = next_id_++,
               .flags = store::kRow | store::kRowPage,
               .origin = {.most_rows = rows_in_a_page()}},
              {});
  return open_;
}

void RowPages::compact(Page& page) {
  bytes_.clear();
  for (const auto& row : page.rows) {
    const store::Range range = range_of(page, *row);
    bytes_.append(page.saved.state.view().substr(range.begin, range.size()));
  }
  page.saved.state.assign(bytes_);
  page.saved.state.shrink_to_fit();
  find_rows_again(page);
}

}  // namespace holdfast::host
