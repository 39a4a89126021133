// What a cipher suite means for the records. How its keys were agreed no longer matters by then.
#pragma once

#include <openssl/types.h>

#include <cstddef>
#include <cstdint>

namespace holdfast::tls {

struct Hash {
  const char* name = nullptr;  // As libcrypto has it.
  std::size_t size = 0;
};

struct Suite {
  enum class Mode : std::uint8_t { gcm, chacha20, cbc };

  // Takes IANA's number. Throws std::runtime_error if Holdfast or this host's OpenSSL lacks it.
  static const Suite& of(std::uint16_t id);

  std::uint16_t id = 0;
  Mode mode = Mode::gcm;
  const EVP_CIPHER* cipher = nullptr;
  std::size_t key_size = 0;
  std::size_t block_size = 0;
  Hash hash;  // It derives the keys.
  Hash mac;   // Only CBC has one.
};

}  // namespace holdfast::tls
