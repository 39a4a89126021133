#pragma once

#include <cstdint>
#include <filesystem>
#include <map>
#include <memory>
#include <optional>
#include <tuple>
#include <utility>

#include "holdfast/unique_fd.hpp"
#include "tls/credentials.hpp"

namespace holdfast::tls {

// One end's files, as they were last read. A process that has since given up root can thus take new
// authorities, although it can no longer read its key. REQUIRES: an ExitGate around each call.
class Files {
 public:
  // Only the first call for a path reads it. Both throw as Credentials::read().
  const Credentials& at(const std::filesystem::path& path);
  // Reads it again, and returns true, if it is seen to have changed.
  bool renew(const std::filesystem::path& path);
  // So that this process can still read a file of root's once it has given up root, unless another
  // file takes its name. REQUIRES: at() has read it.
  void keep_open(const std::filesystem::path& path);

 private:
  struct Stamp {
    friend bool operator==(const Stamp&, const Stamp&) = default;

    // The inode, the size, and the time of the last write in seconds and nanoseconds.
    std::tuple<std::uint64_t, std::int64_t, std::int64_t, std::int64_t> contents;
    // Of the inode's last change, which no copying program can set back.
    std::pair<std::int64_t, std::int64_t> changed_at;
  };
  struct File {
    std::filesystem::path absolute;
    std::optional<Stamp> stamp;
    std::shared_ptr<const Credentials> contents;
    std::shared_ptr<const UniqueFd> kept;
  };

  static std::optional<Stamp> stamp_of(const std::filesystem::path& path);
  static File read(const std::filesystem::path& path);

  std::map<std::filesystem::path, File> files_;
};

}  // namespace holdfast::tls
