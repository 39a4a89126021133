// A descriptor number that is kept for duplicates, for when the process has no other.
#pragma once

#include <fcntl.h>
#include <sys/eventfd.h>
#include <unistd.h>

#include <mutex>

#include "base/check.hpp"
#include "holdfast/unique_fd.hpp"

namespace holdfast::client {

// Safe from any thread.
class SpareDescriptor {
 public:
  // Runs `use` on a duplicate of `fd`, or on -1 if that is closed. It must not block or throw.
  template <typename Use>
  auto with_duplicate(int fd, Use use) {
    const std::scoped_lock lock(mutex_);
    const auto result = use(dup3(fd, number_.get(), O_CLOEXEC));
    dup3(filler_.get(), number_.get(), O_CLOEXEC);
    return result;
  }

 private:
  std::mutex mutex_;
  // It stands under the number between uses, since another thread could take a closed one.
  const UniqueFd filler_{check(eventfd(0, EFD_CLOEXEC), "keep a spare descriptor")};
  const UniqueFd number_{check(eventfd(0, EFD_CLOEXEC), "keep a spare descriptor")};
};

}  // namespace holdfast::client
