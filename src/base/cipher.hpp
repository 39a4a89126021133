// AES-256-GCM for data at rest. docs/store-format.md gives the derivations and the layout.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "holdfast/key.hpp"

struct evp_cipher_ctx_st;

namespace holdfast {

// Names a key without giving it away.
using KeyId = std::uint32_t;
constexpr KeyId kNoKey = 0;
KeyId id_of(const Key& key);
// The first eight bytes of their SHA-256.
std::uint64_t digest_of(std::string_view bytes);

// The key for what is written, if any, and keys that older data may still need.
class Keys {
 public:
  Keys() = default;
  explicit Keys(const std::optional<Key>& current, std::span<const Key> old = {});

  [[nodiscard]] KeyId current() const { return current_; }
  [[nodiscard]] bool can_read(KeyId id) const { return id == kNoKey || keys_.contains(id); }
  [[nodiscard]] const Key& at(KeyId id) const { return keys_.at(id); }

  // Whoever can write a store's files can forge a clear store, so it takes leave to encrypt one.
  void refuse_clear_stores() { refuses_clear_ = current_ != kNoKey; }
  [[nodiscard]] bool refuses_clear_stores() const { return refuses_clear_; }

 private:
  bool refuses_clear_ = false;
  KeyId current_ = kNoKey;
  std::map<KeyId, Key> keys_;
};

// Each Cipher draws a random salt, and encrypts under a key that is derived from it. So no nonce
// depends on anything that was read from a disk, which may have been torn or restored.
// It is for one thread, and must not be used on both sides of a fork.
class Cipher {
 public:
  using Tag = std::array<unsigned char, 16>;
  // What encrypt() appends.
  static constexpr std::size_t kOverhead = 36;

  // Data that was encrypted for one `purpose` cannot be decrypted for another.
  Cipher(Keys keys, std::string purpose);

  [[nodiscard]] const Keys& keys() const { return keys_; }
  // Never zero.
  [[nodiscard]] std::uint64_t salt() const { return salt_; }

  // Encrypts what `buffer` holds from `from` on, and binds it to `context`, which may be an
  // earlier part of `buffer`. REQUIRES: a current key.
  void encrypt(std::string& buffer, std::size_t from, std::string_view context);
  // Appends the clear text to `out`. False, with `out` as it was, if it is not authentic.
  [[nodiscard]] bool decrypt(std::string_view encrypted, std::string_view context,
                             std::string& out);
  // The key that encrypt() used, or kNoKey if `encrypted` is too short.
  static KeyId key_of(std::string_view encrypted);

  // Authenticates `bytes`. REQUIRES: a current key, and a `number` not given to it before.
  Tag sign(std::uint64_t number, std::string_view bytes);
  [[nodiscard]] bool verify(KeyId key, std::uint64_t salt, std::uint64_t number,
                            std::string_view bytes, const Tag& tag);

 private:
  using Context = std::unique_ptr<evp_cipher_ctx_st, void (*)(evp_cipher_ctx_st*)>;

  evp_cipher_ctx_st* context_for(KeyId key, std::uint64_t salt);

  Keys keys_;
  std::string purpose_;
  std::uint64_t salt_;
  std::uint64_t counter_;
  std::map<std::pair<KeyId, std::uint64_t>, Context> contexts_;
};

}  // namespace holdfast
