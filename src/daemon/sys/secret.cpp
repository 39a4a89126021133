#include "daemon/sys/secret.hpp"

#include <sys/mman.h>

#include <cstring>

#include "base/check.hpp"

namespace holdfast::daemon {

SecretBuffer::SecretBuffer(std::size_t size)
    : size_(size),
      place_(mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0)) {
  check(place_ == MAP_FAILED ? -1 : madvise(place_, size, MADV_DONTDUMP),
        "making room for the input copy");
  is_locked_ = mlock(place_, size) == 0;
}

SecretBuffer::~SecretBuffer() {
  explicit_bzero(place_, size_);
  munmap(place_, size_);
}

}  // namespace holdfast::daemon
