#include "tls/record_cipher.hpp"

#include <openssl/core_names.h>
#include <openssl/prov_ssl.h>
#include <openssl/rand.h>

#include <algorithm>
#include <stdexcept>

#include "tls/leaky_failure.hpp"

namespace holdfast::tls {
namespace {

constexpr std::size_t kTagSize = 16;
constexpr std::size_t kSequenceSize = 8;
constexpr const char* kNotAuthentic = "a record is not authentic";

// TLS 1.3 gives its records the version 1.2 too.
std::array<std::uint8_t, kHeaderSize> header_of(ContentType type, std::size_t size) {
  std::array<std::uint8_t, kHeaderSize> header{static_cast<std::uint8_t>(type), 3, 3};
  set_number(Bytes(header).last(2), size);
  return header;
}

// What TLS 1.2 authenticates beside the content: RFC 5246, sections 6.2.3.1 and 6.2.3.3.
auto pseudo_header_of(std::uint64_t sequence, ContentType type, std::size_t size) {
  std::array<std::uint8_t, kSequenceSize + kHeaderSize> header{};
  set_number(Bytes(header).first(kSequenceSize), sequence);
  std::ranges::copy(header_of(type, size), &header[kSequenceSize]);
  return header;
}

// RFC 8446, section 5.2: the content is followed by its type, and then by any number of zeros.
Content content_of_tls13(std::string_view text) {
  const std::size_t type_at = text.find_last_not_of('\0');
  if (type_at == std::string_view::npos) throw std::runtime_error("a record has only padding");
  return {static_cast<ContentType>(text[type_at]), text.substr(0, type_at)};
}

}  // namespace

// NOLINTNEXTLINE(*-member-init): each record fills its part of the buffer.
RecordCipher::RecordCipher(State& state) : state_(state), suite_(*state.suite) {}

void RecordCipher::seal(Content content, StreamWindow& output) {
  const std::uint64_t sequence = begin_record(kSeal);
  const Bytes body =
      suite_.mode == Suite::Mode::cbc ? seal_cbc(sequence, content) : seal_aead(sequence, content);
  output.append(text_of(header_of(state_.tls13 ? ContentType::data : content.type, body.size())));
  output.append(text_of(body));
}

Content RecordCipher::open(std::string_view record) {
  const auto type = state_.tls13 ? ContentType::data : static_cast<ContentType>(record.front());
  const std::string_view given = record.substr(kHeaderSize);
  if (!record.starts_with(text_of(header_of(type, given.size())))) {
    throw std::runtime_error("a record is not protected");
  }
  if (given.size() > kLongestBody) throw std::runtime_error("a record is too long");
  const Bytes body = room(given.size());
  std::memcpy(body.data(), given.data(), given.size());

  const std::uint64_t sequence = begin_record(kOpen);
  const Bytes text = suite_.mode == Suite::Mode::cbc ? open_cbc(sequence, type, body)
                                                     : open_aead(sequence, type, body);
  if (text.size() > kLongestPlaintext + (state_.tls13 ? 1U : 0U)) {
    throw std::runtime_error("a record is too long");
  }
  return state_.tls13 ? content_of_tls13(text_of(text)) : Content{type, text_of(text)};
}

void RecordCipher::update_key() {
  state_.update_secret();
  cipher_.reset();
}

// Gives each sequence number once.
std::uint64_t RecordCipher::begin_record(Use use) {
  if (state_.sequence == UINT64_MAX) throw std::runtime_error("the sequence numbers are used up");
  if (!cipher_) set_key(use);
  return state_.sequence++;
}

void RecordCipher::set_key(Use use) {
  // With these, libcrypto's provider adds CBC's padding. It also checks and removes the padding,
  // and finds the MAC, in constant time. libssl has it do the same.
  int version = TLS1_2_VERSION;
  std::size_t mac_size = suite_.mac.size;
  const std::array for_cbc{OSSL_PARAM_construct_int(OSSL_CIPHER_PARAM_TLS_VERSION, &version),
                           OSSL_PARAM_construct_size_t(OSSL_CIPHER_PARAM_TLS_MAC_SIZE, &mac_size),
                           OSSL_PARAM_construct_end()};
  const RecordKeys& keys = state_.keys();
  const bool cbc = suite_.mode == Suite::Mode::cbc;
  const std::array<std::uint8_t, EVP_MAX_IV_LENGTH> mask{};  // See seal_cbc().
  cipher_.reset(EVP_CIPHER_CTX_new());
  must(cipher_ &&
           EVP_CipherInit_ex2(cipher_.get(), suite_.cipher, keys.cipher.data(),
                              cbc ? mask.data() : nullptr, use, nullptr) == 1 &&
           (!cbc || EVP_CIPHER_CTX_set_params(cipher_.get(), for_cbc.data()) == 1),
       "set a TLS key");
}

Bytes RecordCipher::room(std::size_t size) {
  used_ = std::max(used_, size);
  return Bytes(buffer_).first(size);
}

// AES-GCM in TLS 1.2 sends the changing part of its nonce: RFC 5288, section 3.
std::size_t RecordCipher::explicit_nonce_size() const {
  return !state_.tls13 && suite_.mode == Suite::Mode::gcm ? kSequenceSize : 0;
}

Bytes RecordCipher::seal_aead(std::uint64_t sequence, Content content) {
  const std::size_t text_at = explicit_nonce_size();
  const std::size_t text_end = text_at + content.bytes.size();
  const Bytes body = room(text_end + (state_.tls13 ? 1 : 0) + kTagSize);
  set_number(body.first(text_at), sequence);
  std::ranges::copy(content.bytes, reinterpret_cast<char*>(&body[text_at]));
  if (state_.tls13) body[text_end] = static_cast<std::uint8_t>(content.type);
  must(run_aead(kSeal, sequence, content.type, body), "encrypt a TLS record");
  return body;
}

Bytes RecordCipher::open_aead(std::uint64_t sequence, ContentType type, Bytes body) {
  if (body.size() < explicit_nonce_size() + kTagSize || !run_aead(kOpen, sequence, type, body)) {
    ERR_clear_error();
    throw std::runtime_error(kNotAuthentic);
  }
  return body.first(body.size() - kTagSize).subspan(explicit_nonce_size());
}

// Works in place on the explicit nonce, the text and the tag. False if the tag is wrong.
bool RecordCipher::run_aead(Use use, std::uint64_t sequence, ContentType type, Bytes body) {
  const Bytes sent_nonce = body.first(explicit_nonce_size());
  const Bytes text = body.first(body.size() - kTagSize).subspan(sent_nonce.size());

  // RFC 8446, section 5.3, and RFC 7905. Where the nonce is sent, the IV ends in eight zeros.
  const auto& iv = state_.keys().iv;
  decltype(RecordKeys::iv) nonce{};
  set_number(nonce, sent_nonce.empty() ? sequence : number_in(text_of(sent_nonce)));
  for (std::size_t i = 0; i < nonce.size(); ++i) nonce[i] ^= iv[i];

  EVP_CIPHER_CTX* const cipher = cipher_.get();
  int count = 0;
  const auto feed = [&](std::span<const std::uint8_t> in, std::uint8_t* out) {
    return EVP_CipherUpdate(cipher, out, &count, in.data(), static_cast<int>(in.size())) == 1;
  };
  std::uint8_t* const tag_at = body.last(kTagSize).data();
  std::array tag{OSSL_PARAM_construct_octet_string(OSSL_CIPHER_PARAM_AEAD_TAG, tag_at, kTagSize),
                 OSSL_PARAM_construct_end()};
  must(EVP_CipherInit_ex2(cipher, nullptr, nullptr, nonce.data(), use, nullptr) == 1 &&
           (state_.tls13 ? feed(header_of(ContentType::data, body.size()), nullptr)
                         : feed(pseudo_header_of(sequence, type, text.size()), nullptr)) &&
           feed(text, text.data()) &&
           (use == kSeal || EVP_CIPHER_CTX_set_params(cipher, tag.data()) == 1),
       "run a TLS cipher");
  return EVP_CipherFinal_ex(cipher, tag_at, &count) == 1 &&
         (use == kOpen || EVP_CIPHER_CTX_get_params(cipher, tag.data()) == 1);
}

// A random first block, encrypted under a fixed mask or the last record's residue, becomes the IV:
// RFC 4346, section 6.2.3.2, method 2b.
Bytes RecordCipher::seal_cbc(std::uint64_t sequence, Content content) {
  const std::size_t mac_at = suite_.block_size + content.bytes.size();
  const std::size_t unpadded = mac_at + suite_.mac.size;
  const Bytes body = room(unpadded + suite_.block_size);
  std::ranges::copy(content.bytes, reinterpret_cast<char*>(&body[suite_.block_size]));
  compute_mac(sequence, content, 0, body.subspan(mac_at, suite_.mac.size));
  int size = static_cast<int>(unpadded);
  must(RAND_bytes(body.data(), static_cast<int>(suite_.block_size)) == 1 &&
           EVP_CipherUpdate(cipher_.get(), body.data(), &size, body.data(), size) == 1,
       "encrypt a TLS record");
  return body.first(size);
}

// Bad padding makes the provider give a random MAC, so it fails exactly as a bad MAC does. Nothing
// here may branch on `size` before the MACs have been compared.
Bytes RecordCipher::open_cbc(std::uint64_t sequence, ContentType type, Bytes body) {
  int size = static_cast<int>(body.size());
  if (body.size() <= suite_.block_size + suite_.mac.size || body.size() % suite_.block_size != 0) {
    throw LeakyFailure(kNotAuthentic);
  }
  void* given = nullptr;
  std::array mac{OSSL_PARAM_construct_octet_ptr(OSSL_CIPHER_PARAM_TLS_MAC, &given, suite_.mac.size),
                 OSSL_PARAM_construct_end()};
  must(EVP_CipherUpdate(cipher_.get(), body.data(), &size, body.data(), size) == 1 &&
           EVP_CIPHER_CTX_get_params(cipher_.get(), mac.data()) == 1 && given != nullptr,
       "decrypt a TLS record");
  const Bytes padded = body.subspan(suite_.block_size);
  const Bytes text(padded.data(), size);
  std::array<std::uint8_t, EVP_MAX_MD_SIZE> expected{};
  compute_mac(sequence, {type, text_of(text)}, padded.size(), expected);
  if (CRYPTO_memcmp(given, expected.data(), suite_.mac.size) != 0) {
    throw LeakyFailure(kNotAuthentic);
  }
  return text;
}

// With a `padded_size`, the provider's time depends on that alone, and not on the content's size.
void RecordCipher::compute_mac(std::uint64_t sequence, Content content, std::size_t padded_size,
                               Bytes out) {
  static EVP_MAC* const hmac = EVP_MAC_fetch(nullptr, OSSL_MAC_NAME_HMAC, nullptr);
  must(hmac != nullptr, "find HMAC");
  auto* const digest = const_cast<char*>(suite_.mac.name);
  const std::array parameters{
      OSSL_PARAM_construct_utf8_string(OSSL_MAC_PARAM_DIGEST, digest, 0),
      OSSL_PARAM_construct_size_t(OSSL_MAC_PARAM_TLS_DATA_SIZE, &padded_size),
      OSSL_PARAM_construct_end()};
  const auto header = pseudo_header_of(sequence, content.type, content.bytes.size());
  const auto* const text = reinterpret_cast<const std::uint8_t*>(content.bytes.data());
  const std::uint8_t* const key = state_.keys().mac.data();
  const Owned<EVP_MAC_CTX, EVP_MAC_CTX_free> mac(EVP_MAC_CTX_new(hmac));
  std::size_t size = 0;
  must(mac && EVP_MAC_init(mac.get(), key, suite_.mac.size, parameters.data()) == 1 &&
           EVP_MAC_update(mac.get(), header.data(), header.size()) == 1 &&
           EVP_MAC_update(mac.get(), text, content.bytes.size()) == 1 &&
           EVP_MAC_final(mac.get(), out.data(), &size, out.size()) == 1,
       "compute a TLS record's MAC");
}

}  // namespace holdfast::tls
