#include "tls/state.hpp"

#include <openssl/core_names.h>
#include <openssl/kdf.h>

#include <algorithm>

#include "tls/numbers.hpp"
#include "tls/openssl.hpp"
#include "tls/suite.hpp"

namespace holdfast::tls {
namespace {

// The layout has room for both directions and for a resumption secret. What a State does not need
// is saved as zeros. So 0.4.0, which used that layout, can continue these sessions too.
constexpr std::uint64_t kLayout = 1;
constexpr std::uint16_t kTls12 = 0x0303;
constexpr std::uint16_t kTls13 = 0x0304;
constexpr std::array kInSavedOrder{Role::client, Role::server};

OSSL_PARAM bytes_parameter(const char* name, std::string_view bytes) {
  return OSSL_PARAM_construct_octet_string(name, const_cast<char*>(bytes.data()), bytes.size());
}

void derive(EVP_KDF* function, Hash hash, Bytes out, auto... inputs) {
  const std::array parameters{
      OSSL_PARAM_construct_utf8_string(OSSL_KDF_PARAM_DIGEST, const_cast<char*>(hash.name), 0),
      inputs..., OSSL_PARAM_construct_end()};
  const Owned<EVP_KDF_CTX, EVP_KDF_CTX_free> context(EVP_KDF_CTX_new(function));
  must(EVP_KDF_derive(context.get(), out.data(), out.size(), parameters.data()) == 1,
       "derive a TLS key");
}

// HKDF-Expand-Label with no context: RFC 8446, section 7.1.
void expand(const State& state, std::string_view label, Bytes out) {
  static EVP_KDF* const hkdf = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_HKDF, nullptr);
  constexpr std::string_view kPrefix = "tls13 ";
  std::string info;
  put<std::uint16_t>(info, out.size());
  put<std::uint8_t>(info, kPrefix.size() + label.size());
  info.append(kPrefix).append(label).push_back(0);
  int mode = EVP_KDF_HKDF_MODE_EXPAND_ONLY;
  const Hash hash = state.suite->hash;
  derive(hkdf, hash, out, OSSL_PARAM_construct_int(OSSL_KDF_PARAM_MODE, &mode),
         bytes_parameter(OSSL_KDF_PARAM_KEY, text_of(state.secret).substr(0, hash.size)),
         bytes_parameter(OSSL_KDF_PARAM_INFO, info));
}

// RFC 8446, section 7.3.
RecordKeys keys_of_tls13(const State& state) {
  RecordKeys keys;
  expand(state, "key", Bytes(keys.cipher).first(state.suite->key_size));
  expand(state, "iv", keys.iv);
  return keys;
}

// RFC 5246, section 6.3.
RecordKeys keys_of_tls12(const State& state) {
  static EVP_KDF* const prf = EVP_KDF_fetch(nullptr, OSSL_KDF_NAME_TLS1_PRF, nullptr);
  constexpr std::size_t kGcmSalt = 4;
  const Suite& suite = *state.suite;
  RecordKeys keys;
  const std::size_t aead_iv = suite.mode == Suite::Mode::gcm ? kGcmSalt : keys.iv.size();
  const std::size_t iv_size = suite.mode == Suite::Mode::cbc ? 0 : aead_iv;

  std::string_view secret = text_of(state.secret);
  const std::string_view master = take(secret, State::kMasterSize);
  const std::string_view client_random = take(secret, State::kRandomSize);
  const std::string_view server_random = take(secret, State::kRandomSize);
  const std::string seed = std::string("key expansion").append(server_random).append(client_random);
  Secret<2 * sizeof(RecordKeys)> block{};
  derive(prf, suite.hash, Bytes(block).first(2 * (suite.mac.size + suite.key_size + iv_size)),
         bytes_parameter(OSSL_KDF_PARAM_SECRET, master),
         bytes_parameter(OSSL_KDF_PARAM_SEED, seed));

  std::string_view rest = text_of(block);
  const auto take_senders = [&](std::size_t size, std::uint8_t* out) {
    const std::string_view both = take(rest, 2 * size);
    std::ranges::copy(both.substr(state.sender == Role::client ? 0 : size, size), out);
  };
  take_senders(suite.mac.size, keys.mac.data());
  take_senders(suite.key_size, keys.cipher.data());
  take_senders(iv_size, keys.iv.data());
  return keys;
}

}  // namespace

const RecordKeys& State::keys() {
  if (!derived) derived = tls13 ? keys_of_tls13(*this) : keys_of_tls12(*this);
  return *derived;
}

void State::update_secret() {
  decltype(secret) next{};
  expand(*this, "traffic upd", Bytes(next).first(suite->hash.size));
  secret = next;
  derived.reset();
  sequence = 0;
}

void State::save(std::string& saved) const {
  const std::size_t size_at = saved.size();
  put<std::uint8_t>(saved, 0);
  if (closed()) return;
  put(saved, kLayout);
  put(saved, tls13 ? kTls13 : kTls12);
  put(saved, suite->id);
  for (const Role each : kInSavedOrder) put(saved, each == sender ? sequence : 0);
  put(saved, longest_plaintext);
  if (tls13) {
    const std::string_view own = text_of(secret).substr(0, suite->hash.size);
    for (const Role each : kInSavedOrder) {
      each == sender ? saved.append(own) : saved.append(own.size(), 0);
    }
    saved.append(own.size(), 0);
  } else {
    saved.append(text_of(secret));
  }
  saved[size_at] = static_cast<char>(saved.size() - size_at - 1);
}

State State::load(std::string_view& saved, Role sender) {
  const auto size = take<std::uint8_t>(saved);
  std::string_view fields = take(saved, size);
  State state;
  if (fields.empty()) return state;
  require_known(take<std::uint64_t>(fields) == kLayout);
  const auto version = take<std::uint16_t>(fields);
  require_known(version == kTls12 || version == kTls13);
  state.sender = sender;
  state.tls13 = version == kTls13;
  state.suite = &Suite::of(take<std::uint16_t>(fields));
  require_known(state.tls13 == (state.suite->id >> 8 == 0x13));
  for (const Role each : kInSavedOrder) {
    const auto number = take<std::uint64_t>(fields);
    if (each == sender) state.sequence = number;
  }
  state.longest_plaintext = std::min(take<std::uint16_t>(fields), kLongestPlaintext);
  require_known(state.longest_plaintext > 0);
  const std::size_t hash_size = state.suite->hash.size;
  require_known(fields.size() == (state.tls13 ? 3 * hash_size : state.secret.size()));
  if (state.tls13) fields = fields.substr(sender == Role::client ? 0 : hash_size, hash_size);
  std::ranges::copy(fields, state.secret.begin());
  return state;
}

}  // namespace holdfast::tls
