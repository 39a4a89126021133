// Room for the peers' input, which may be card data. It stays out of core files, and is erased
// before it is given back.
#pragma once

#include <cstddef>

namespace holdfast::daemon {

class SecretBuffer {
 public:
  explicit SecretBuffer(std::size_t size);  // All zero.
  ~SecretBuffer();
  SecretBuffer(const SecretBuffer&) = delete;
  SecretBuffer& operator=(const SecretBuffer&) = delete;

  [[nodiscard]] std::byte* data() const { return static_cast<std::byte*>(place_); }
  // Whether it also stays out of the swap space, which RLIMIT_MEMLOCK may not allow.
  [[nodiscard]] bool is_locked() const { return is_locked_; }

 private:
  std::size_t size_;
  void* place_;
  bool is_locked_ = false;
};

}  // namespace holdfast::daemon
