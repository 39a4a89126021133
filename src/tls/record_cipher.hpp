// Protects single records. This is the only place where a nonce is made: journal/tls-nonces.md.
#pragma once

#include <string_view>

#include "base/stream_window.hpp"
#include "tls/numbers.hpp"
#include "tls/openssl.hpp"
#include "tls/records.hpp"
#include "tls/state.hpp"
#include "tls/suite.hpp"

namespace holdfast::tls {

enum class ContentType : std::uint8_t { alert = 21, handshake, data };

struct Content {
  ContentType type{};
  std::string_view bytes;
};

// Each record moves the state on by one sequence number. A cipher either seals or opens.
class RecordCipher {
 public:
  explicit RecordCipher(State& state);
  RecordCipher(const RecordCipher&) = delete;
  RecordCipher& operator=(const RecordCipher&) = delete;
  ~RecordCipher() { explicit_bzero(buffer_.data(), used_); }

  // REQUIRES: at most kLongestPlaintext bytes.
  void seal(Content content, StreamWindow& output);
  // Takes one whole record. The result lasts until the next call. Throws std::runtime_error if the
  // record is bad, and the state is then of no further use.
  Content open(std::string_view record);
  // For the records that follow a KeyUpdate.
  void update_key();

 private:
  // RFC 5246, section 6.2.3.
  static constexpr std::size_t kLongestBody = kLongestPlaintext + 2048;
  enum Use : std::uint8_t { kOpen, kSeal };  // As libcrypto numbers them.

  std::uint64_t begin_record(Use use);
  void set_key(Use use);
  Bytes room(std::size_t size);

  [[nodiscard]] std::size_t explicit_nonce_size() const;
  Bytes seal_aead(std::uint64_t sequence, Content content);
  Bytes open_aead(std::uint64_t sequence, ContentType type, Bytes body);
  bool run_aead(Use use, std::uint64_t sequence, ContentType type, Bytes body);

  Bytes seal_cbc(std::uint64_t sequence, Content content);
  Bytes open_cbc(std::uint64_t sequence, ContentType type, Bytes body);
  void compute_mac(std::uint64_t sequence, Content content, std::size_t padded_size, Bytes out);

  State& state_;
  const Suite& suite_;
  Owned<EVP_CIPHER_CTX, EVP_CIPHER_CTX_free> cipher_;  // Null until a record needs the key.
  std::size_t used_ = 0;
  std::array<std::uint8_t, kLongestBody> buffer_;
};

}  // namespace holdfast::tls
