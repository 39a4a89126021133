#pragma once

#include <filesystem>

#include "holdfast/unique_fd.hpp"

namespace holdfast::cli {

// A directory whose owner may have put a link in place of any file. So while this lives, a thread
// of root's has only that user's access to files. If the path is itself a link, the link's owner
// counts.
class OwnersDirectory {
 public:
  explicit OwnersDirectory(const std::filesystem::path& path);

  // It leads to the same directory whatever is renamed, and needs no access to the parents.
  [[nodiscard]] std::filesystem::path path() const;

 private:
  struct Access {
    Access() = default;
    Access(const Access&) = delete;
    Access& operator=(const Access&) = delete;
    ~Access();

    void narrow_to_owner_of(int file);

    bool is_narrowed = false;
  };

  Access access_;
  UniqueFd directory_;
};

}  // namespace holdfast::cli
