#include "base/cipher.hpp"

#include <openssl/evp.h>
#include <openssl/hmac.h>

#include <algorithm>
#include <cstring>
#include <stdexcept>

#include "base/random.hpp"
#include "base/secrets.hpp"

namespace holdfast {
namespace {

constexpr std::size_t kMostContexts = 64;
constexpr std::size_t kLongestCall = std::size_t{1} << 30;  // OpenSSL takes an int.

enum class Use : std::uint32_t { encryption, signature };

struct [[gnu::packed]] Nonce {
  std::uint64_t number;
  Use use;
};

struct [[gnu::packed]] Trailer {
  KeyId key;
  std::uint64_t salt;
  std::uint64_t counter;
  unsigned char tag[sizeof(Cipher::Tag)];
};
static_assert(sizeof(Trailer) == Cipher::kOverhead);

void require(bool succeeded) {
  if (!succeeded) throw std::runtime_error("OpenSSL cannot provide AES-256-GCM and HMAC-SHA-256");
}

const unsigned char* octets(const void* bytes) { return static_cast<const unsigned char*>(bytes); }

std::array<unsigned char, 32> derive(const Key& key, std::string_view label) {
  std::array<unsigned char, 32> derived{};
  require(HMAC(EVP_sha256(), key.bytes.data(), Key::kSize, octets(label.data()), label.size(),
               derived.data(), nullptr) != nullptr);
  return derived;
}

// With no `out`, the bytes are only authenticated.
void update(EVP_CIPHER_CTX* cipher, std::string_view in, char* out) {
  for (std::size_t at = 0; at < in.size(); at += kLongestCall) {
    int length = static_cast<int>(std::min(kLongestCall, in.size() - at));
    auto* const to = out == nullptr ? nullptr : reinterpret_cast<unsigned char*>(out + at);
    require(EVP_CipherUpdate(cipher, to, &length, octets(&in[at]), length) == 1);
  }
}

void run(EVP_CIPHER_CTX* cipher, bool encrypting, Nonce nonce, std::string_view context,
         std::string_view in, char* out) {
  require(EVP_CipherInit_ex(cipher, nullptr, nullptr, nullptr, octets(&nonce), encrypting) == 1);
  update(cipher, context, nullptr);
  update(cipher, in, out);
}

Cipher::Tag make_tag(EVP_CIPHER_CTX* cipher) {
  Cipher::Tag tag{};
  int length = 0;
  require(EVP_CipherFinal_ex(cipher, tag.data(), &length) == 1 &&
          EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_AEAD_GET_TAG, tag.size(), tag.data()) == 1);
  return tag;
}

bool check_tag(EVP_CIPHER_CTX* cipher, Cipher::Tag tag) {
  int length = 0;
  require(EVP_CIPHER_CTX_ctrl(cipher, EVP_CTRL_AEAD_SET_TAG, tag.size(), tag.data()) == 1);
  return EVP_CipherFinal_ex(cipher, tag.data(), &length) == 1;
}

Trailer trailer_of(std::string_view encrypted) {
  Trailer trailer{};
  if (encrypted.size() >= sizeof trailer) {
    std::memcpy(&trailer, &encrypted[encrypted.size() - sizeof trailer], sizeof trailer);
  }
  return trailer;
}

}  // namespace

std::uint64_t digest_of(std::string_view bytes) {
  std::array<std::uint64_t, 4> digest{};
  require(EVP_Digest(bytes.data(), bytes.size(), reinterpret_cast<unsigned char*>(digest.data()),
                     nullptr, EVP_sha256(), nullptr) == 1);
  return digest[0];
}

KeyId id_of(const Key& key) {
  KeyId id = kNoKey;
  std::memcpy(&id, derive(key, "holdfast key id").data(), sizeof id);
  return std::max(id, KeyId{1});
}

Keys::Keys(const std::optional<Key>& current, std::span<const Key> old) {
  if (current) keys_.emplace(current_ = id_of(*current), *current);
  for (const Key& key : old) keys_.emplace(id_of(key), key);
  if (keys_.empty()) return;
  forbid_core_dumps();
  forbid_swapping();
}

// The counter starts at random too, so that a nonce repeats only if 128 random bits do.
Cipher::Cipher(Keys keys, std::string purpose)
    : keys_(std::move(keys)),
      purpose_(std::move(purpose)),
      salt_(random_id()),
      counter_(random_id()) {}

EVP_CIPHER_CTX* Cipher::context_for(KeyId key, std::uint64_t salt) {
  if (const auto found = contexts_.find({key, salt}); found != contexts_.end()) {
    return found->second.get();
  }
  if (contexts_.size() == kMostContexts) contexts_.clear();
  auto derived = derive(keys_.at(key), fmt::format("holdfast {} salt {:016x}", purpose_, salt));
  Context context(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free);
  require(context && EVP_EncryptInit_ex(context.get(), EVP_aes_256_gcm(), nullptr, derived.data(),
                                        nullptr) == 1);
  explicit_bzero(derived.data(), derived.size());
  return contexts_.emplace(std::pair(key, salt), std::move(context)).first->second.get();
}

void Cipher::encrypt(std::string& buffer, std::size_t from, std::string_view context) {
  EVP_CIPHER_CTX* const cipher = context_for(keys_.current(), salt_);
  Trailer trailer{keys_.current(), salt_, counter_++};
  run(cipher, true, {trailer.counter, Use::encryption}, context,
      std::string_view(buffer).substr(from), &buffer[from]);
  std::ranges::copy(make_tag(cipher), trailer.tag);
  buffer.append(reinterpret_cast<const char*>(&trailer), sizeof trailer);
}

bool Cipher::decrypt(std::string_view encrypted, std::string_view context, std::string& out) {
  const Trailer trailer = trailer_of(encrypted);
  if (trailer.key == kNoKey || !keys_.can_read(trailer.key)) return false;
  encrypted.remove_suffix(sizeof trailer);
  EVP_CIPHER_CTX* const cipher = context_for(trailer.key, trailer.salt);
  const std::size_t from = out.size();
  out.resize(from + encrypted.size());
  run(cipher, false, {trailer.counter, Use::encryption}, context, encrypted, &out[from]);
  if (check_tag(cipher, std::to_array(trailer.tag))) return true;
  out.resize(from);
  return false;
}

KeyId Cipher::key_of(std::string_view encrypted) { return trailer_of(encrypted).key; }

Cipher::Tag Cipher::sign(std::uint64_t number, std::string_view bytes) {
  EVP_CIPHER_CTX* const cipher = context_for(keys_.current(), salt_);
  run(cipher, true, {number, Use::signature}, bytes, {}, nullptr);
  return make_tag(cipher);
}

bool Cipher::verify(KeyId key, std::uint64_t salt, std::uint64_t number, std::string_view bytes,
                    const Tag& tag) {
  if (key == kNoKey || !keys_.can_read(key)) return false;
  EVP_CIPHER_CTX* const cipher = context_for(key, salt);
  run(cipher, false, {number, Use::signature}, bytes, {}, nullptr);
  return check_tag(cipher, tag);
}

}  // namespace holdfast
