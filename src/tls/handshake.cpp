#include "tls/handshake.hpp"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <fmt/ranges.h>

#include <stdexcept>

#include "tls/leaky_failure.hpp"
#include "tls/record_cipher.hpp"

namespace holdfast::tls {
namespace {

// The application has yet to see this connection, so any failure may cost it and nothing more.
void require(bool holds, const char* what) {
  if (!holds) throw std::runtime_error(fmt::format("cannot {}: {}", what, take_openssl_error()));
}

std::string ip_of(const Address& address) {
  constexpr std::size_t kIpv4At = 12;
  std::array<char, INET6_ADDRSTRLEN> text{};
  const std::size_t at = address.family() == AF_INET ? kIpv4At : 0;
  return inet_ntop(address.family(), &address.ip[at], text.data(), text.size());
}

std::string_view contents_of(BIO* memory) {
  char* bytes = nullptr;
  const auto size = static_cast<std::size_t>(BIO_get_mem_data(memory, &bytes));
  return {bytes, size};
}

std::string take_handshake_error() {
  const int reason = ERR_GET_REASON(ERR_peek_error());
  std::string failure = take_openssl_error();
  if (reason == SSL_R_NO_SHARED_CIPHER) {
    failure += ". An old client may need the policy `cbc` or `legacy`";
  }
  if (reason == SSL_R_NO_SHARED_SIGNATURE_ALGORITHMS || reason == SSL_R_WRONG_SIGNATURE_TYPE) {
    failure += ". SHA-1 needs the policy `legacy`, and a host whose openssl.cnf allows it";
  }
  if (reason == SSL_R_UNSAFE_LEGACY_RENEGOTIATION_DISABLED) {
    failure += ". A server without RFC 5746 needs the policy `legacy`";
  }
  return failure;
}

bool is_tls13(const SSL* ssl) { return SSL_version(ssl) == TLS1_3_VERSION; }

// Null until the server has chosen one.
const SSL_CIPHER* suite_of(const SSL* ssl) {
  const SSL_CIPHER* const pending = SSL_get_pending_cipher(ssl);
  return pending != nullptr ? pending : SSL_get_current_cipher(ssl);
}

}  // namespace

Handshake::Handshake(std::shared_ptr<const Config> config, const Address& peer)
    : config_(std::move(config)), ssl_(SSL_new(config_->context())) {
  if (!config_->refusal().empty()) throw std::runtime_error(config_->refusal());
  SSL* const ssl = ssl_.get();
  require(ssl != nullptr && SSL_set_app_data(ssl, this) == 1, "begin a TLS handshake");
  SSL_set_bio(ssl, BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
  require(SSL_get_rbio(ssl) != nullptr && SSL_get_wbio(ssl) != nullptr, "begin a TLS handshake");
  sending_.sender = config_->role();
  receiving_.sender = peer_of(config_->role());
  if (config_->role() == Role::server) {
    SSL_set_accept_state(ssl);
  } else {
    SSL_set_connect_state(ssl);
    expect_server(peer);
    const auto note_request = [](SSL*, void* self) {
      static_cast<Handshake*>(self)->certificate_requested_ = true;
      return 1;
    };
    SSL_set_cert_cb(ssl, note_request, this);
  }
}

void Handshake::expect_server(const Address& peer) {
  server_ = config_->server_name().empty() ? ip_of(peer) : config_->server_name();
  X509_VERIFY_PARAM* const checks = SSL_get0_param(ssl_.get());
  // RFC 6066 lets a client send a name, and no address.
  require(X509_VERIFY_PARAM_set1_ip_asc(checks, server_.c_str()) == 1 ||
              (X509_VERIFY_PARAM_set1_host(checks, server_.data(), server_.size()) == 1 &&
               SSL_set_tlsext_host_name(ssl_.get(), server_.c_str()) == 1),
          "set a TLS server's name");
}

void Handshake::take_secret(const SSL* ssl, const char* line) {
  const std::string_view text = line;
  const bool clients = text.starts_with("CLIENT_TRAFFIC_SECRET_0 ");
  if (!clients && !text.starts_with("SERVER_TRAFFIC_SECRET_0 ")) return;
  auto& self = *static_cast<Handshake*>(SSL_get_app_data(ssl));
  auto& secret =
      (clients == (self.sending_.sender == Role::client) ? self.sending_ : self.receiving_).secret;
  const char* const digits = line + text.rfind(' ') + 1;
  self.secrets_taken_ += OPENSSL_hexstr2buf_ex(secret.data(), secret.size(), nullptr, digits, 0);
}

bool Handshake::advance(std::string_view& input, StreamWindow& output) {
  SSL* const ssl = ssl_.get();
  ERR_clear_error();
  const int size = static_cast<int>(input.size());
  require(size == 0 || BIO_write(SSL_get_rbio(ssl), input.data(), size) == size,
          "buffer a handshake");
  const int result = SSL_do_handshake(ssl);
  if (result != 1 && SSL_get_error(ssl, result) != SSL_ERROR_WANT_READ) fail();
  // libssl does not read ahead, so what it has left begins with a record.
  input = input.substr(input.size() - BIO_ctrl_pending(SSL_get_rbio(ssl)));
  send_flight(output);
  if (result != 1) return false;

  describe(receiving_);
  if (receiving_.tls13) {
    describe(sending_);
  } else {
    receiving_.sequence = 1;  // The peer's Finished was its first record.
  }
  require(receiving_.tls13 ? secrets_taken_ == 2 : sending_.sequence == 1,
          "take over a TLS session");
  return true;
}

// In TLS 1.2, Finished is under the same key as the data, and libssl gives it a random nonce, which
// a later sequence number could equal. So its record is dropped, and made again with the number 0.
void Handshake::send_flight(StreamWindow& output) {
  SSL* const ssl = ssl_.get();
  std::string_view flight = contents_of(SSL_get_wbio(ssl));
  // Once the sending state is in use, nothing more of libssl's may leave.
  while (sending_.sequence == 0 && !flight.empty()) {
    const std::string_view record = first_record(flight);
    require(!record.empty(), "read a TLS flight");
    output.append(record);
    flight.remove_prefix(record.size());
    if (record.front() != SSL3_RT_CHANGE_CIPHER_SPEC || is_tls13(ssl)) continue;
    constexpr std::uint8_t kSize = 12;
    std::array<std::uint8_t, 4 + kSize> finished{SSL3_MT_FINISHED, 0, 0, kSize};
    require(SSL_get_finished(ssl, &finished[4], kSize) == kSize, "take a TLS Finished");
    describe(sending_);
    RecordCipher(sending_).seal({ContentType::handshake, text_of(finished)}, output);
  }
  BIO_reset(SSL_get_wbio(ssl));
}

void Handshake::describe(State& state) const {
  const SSL* const ssl = ssl_.get();
  const SSL_SESSION* const session = SSL_get_session(ssl);
  state.suite = &Suite::of(SSL_CIPHER_get_protocol_id(suite_of(ssl)));
  state.tls13 = is_tls13(ssl);
  // RFC 6066, section 4.
  const int shorter = SSL_SESSION_get_max_fragment_length(session);
  if (shorter >= TLSEXT_max_fragment_length_512 && shorter <= TLSEXT_max_fragment_length_4096) {
    state.longest_plaintext = 256 << shorter;
  }
  if (state.tls13) return;
  constexpr std::size_t kMaster = State::kMasterSize;
  constexpr std::size_t kRandom = State::kRandomSize;
  require(SSL_SESSION_get_master_key(session, state.secret.data(), kMaster) == kMaster &&
              SSL_get_client_random(ssl, &state.secret[kMaster], kRandom) == kRandom &&
              SSL_get_server_random(ssl, &state.secret[kMaster + kRandom], kRandom) == kRandom,
          "take a TLS session's secret");
}

void Handshake::fail() const {
  const bool by_alert = (SSL_get_shutdown(ssl_.get()) & SSL_RECEIVED_SHUTDOWN) != 0;
  const std::string failure = take_handshake_error();
  if (const long verdict = SSL_get_verify_result(ssl_.get()); verdict != X509_V_OK) {
    throw std::runtime_error(complaint_about_certificate(verdict));
  }
  const SSL_CIPHER* const suite = suite_of(ssl_.get());
  if (!by_alert && suite != nullptr &&
      (SSL_CIPHER_is_aead(suite) == 0 || SSL_CIPHER_get_kx_nid(suite) == NID_kx_rsa)) {
    throw LeakyFailure(failure);
  }
  throw std::runtime_error(failure);
}

std::string Handshake::complaint_about_certificate(long verdict) const {
  if (verdict == X509_V_ERR_IP_ADDRESS_MISMATCH) {
    return "the peer's certificate is not for " + server_;
  }
  if (verdict == X509_V_ERR_HOSTNAME_MISMATCH && config_->takes_common_name()) {
    return fmt::format(
        "the peer's certificate is not for {}. If it has DNS names, give one of those", server_);
  }
  if (verdict == X509_V_ERR_HOSTNAME_MISMATCH) {
    return fmt::format(
        "the peer's certificate is not for {0}. If it has that only as its common name, give the "
        "server's name as {1}{0}",
        server_, kCommonName);
  }
  const bool weak = verdict == X509_V_ERR_EE_KEY_TOO_SMALL ||
                    verdict == X509_V_ERR_CA_KEY_TOO_SMALL || verdict == X509_V_ERR_CA_MD_TOO_WEAK;
  return fmt::format("the peer's certificate is refused: {}{}",
                     X509_verify_cert_error_string(verdict), weak ? kOnlyLegacy : "");
}

// In TLS 1.2 the server's Finished shows that it has read our flight.
Verdict Handshake::verdict() const {
  if (!certificate_requested_ || config_->options().assume_acceptance) return Verdict::none_due;
  return sending_.tls13 ? Verdict::flight_unread : Verdict::awaits_data;
}

std::string Handshake::client_certificate() const {
  const X509* const certificate = SSL_get0_peer_certificate(ssl_.get());
  if (config_->role() != Role::server || certificate == nullptr) return {};
  constexpr unsigned long kInUtf8 = XN_FLAG_RFC2253 & ~ASN1_STRFLGS_ESC_MSB;
  std::array<std::uint8_t, SHA256_DIGEST_LENGTH> digest{};
  const Owned<BIO, BIO_free> subject(BIO_new(BIO_s_mem()));
  require(subject && X509_digest(certificate, EVP_sha256(), digest.data(), nullptr) == 1,
          "take a certificate's fingerprint");
  if (X509_NAME_print_ex(subject.get(), X509_get_subject_name(certificate), 0, kInUtf8) < 0) {
    throw std::runtime_error("the subject of the peer's certificate cannot be read");
  }
  return fmt::format("{:02x}{}", fmt::join(digest, ""), contents_of(subject.get()));
}

}  // namespace holdfast::tls
