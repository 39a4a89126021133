// The application's rows. In a small table each is an entry of its own, which counts here as a page
// of one. A large table packs them, and a checkpoint does not rewrite a page that has not changed.
// See journal/row-pages.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <list>
#include <memory>
#include <string>
#include <vector>

#include "host/boot.hpp"
#include "ports/journal.hpp"
#include "store/store.hpp"

namespace holdfast::host {

// A row stays where it is until erase(). Its key and value lie in its page, and move with any call.
class RowPages {
 public:
  explicit RowPages(store::Store& store);

  // Adds the page's rows to `rows`. Throws store::Unusable.
  void load(store::SavedSession saved, const Boot& boot, std::vector<ports::StoredRow*>& rows);
  ports::StoredRow& put(const ports::StoredRow& row, const Boot& boot);
  // Its flags have changed, or the due time that it had has moved.
  void changed(ports::StoredRow& row, const Boot& boot);
  void erase(ports::StoredRow& row);

  // How many rows a new page may get. Damage takes a whole page, so this grows with the table.
  [[nodiscard]] std::uint16_t rows_in_a_page() const;

 private:
  struct Page;
  using Place = std::list<Page>::iterator;
  struct Row : ports::StoredRow {
    Place page;
  };
  struct Page {
    store::SavedSession saved;
    std::vector<std::unique_ptr<Row>> rows;  // In the order of their bytes.
    std::size_t live_bytes = 0;
  };

  static Place page_of(ports::StoredRow& row);
  static store::Range range_of(const Page& page, const ports::StoredRow& row);
  static void find_rows_again(Page& page);
  Place add(store::SavedSession saved, const Boot& boot);
  Place page_with_room(std::size_t size);
  void compact(Page& page);

  store::Store& store_;
  std::uint64_t next_id_;
  std::list<Page> pages_;
  Place open_ = pages_.end();  // New rows go here.
  std::size_t count_ = 0;
  std::string bytes_;
};

}  // namespace holdfast::host
