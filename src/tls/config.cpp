#include "tls/config.hpp"

#include <fmt/format.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <stdexcept>

#include "tls/credentials.hpp"
#include "tls/handshake.hpp"

namespace holdfast::tls {
namespace {

// Each allows all that those before it do.
enum class Policy : std::uint8_t { tls13, modern, cbc, legacy };

void require_option(bool holds, const std::string& otherwise) {
  if (!holds) throw std::invalid_argument("TLS: " + otherwise);
}

void require_usable(bool succeeded, const std::string& what) {
  if (succeeded) return;
  const int reason = ERR_GET_REASON(ERR_peek_error());
  const bool weak = reason == SSL_R_EE_KEY_TOO_SMALL || reason == SSL_R_CA_KEY_TOO_SMALL ||
                    reason == SSL_R_CA_MD_TOO_WEAK;
  require_option(false, fmt::format("cannot use {}: {}{}", what, take_openssl_error(),
                                    weak ? kOnlyLegacy : ""));
}

void require_in(const Credentials& file, const std::filesystem::path& path, bool has,
                std::string_view what) {
  require_option(has || !file.needs_password,
                 fmt::format("cannot use {}: it needs a password. Save a copy without one, with "
                             "`openssl pkey` or `openssl pkcs12 -nodes`",
                             path.string()));
  require_option(has, fmt::format("cannot use {}: it has no {}", path.string(), what));
}

// The second names are those that the manuals of 0.3.0 and 0.4.0 gave.
Policy policy_of(const std::string& name) {
  if (name.empty() || name == "modern") return Policy::modern;
  if (name == "tls13" || name == "AWS-CRT-SDK-TLSv1.3") return Policy::tls13;
  if (name == "cbc" || name == "20240503" || name == "default_tls13") return Policy::cbc;
  require_option(name == "legacy",
                 fmt::format("cannot use the policy {}: choose tls13, modern, cbc or legacy, which "
                             "have replaced s2n-tls's names",
                             name));
  return Policy::legacy;
}

// Puts each certificate's issuer after it, starting from the first.
void order_as_chain(std::vector<Certificate>& certificates) {
  for (auto next = certificates.begin() + 1; next != certificates.end(); ++next) {
    const auto issuer = std::find_if(next, certificates.end(), [&](const Certificate& each) {
      return X509_check_issued(each.get(), next[-1].get()) == X509_V_OK;
    });
    if (issuer != certificates.end()) std::rotate(next, issuer, issuer + 1);
  }
}

}  // namespace

Config::Config(Role role, const TlsOptions& options)
    : role_(role),
      context_(SSL_CTX_new(role == Role::server ? TLS_server_method() : TLS_client_method())) {
  require_usable(context_ != nullptr, "OpenSSL");
  require_option(options.certificate.empty() == options.private_key.empty(),
                 "a certificate and its private key go together");
  require_option(role == Role::client || !options.certificate.empty(),
                 "a server needs a certificate");
  require_option(role == Role::client || options.server_name.empty(),
                 "only a client takes a server's name");
  restrict_to_what_can_be_saved();
  apply_policy(options.policy);
  if (!options.certificate.empty()) present(options.certificate, options.private_key);
  if (role == Role::client || !options.authorities.empty()) trust(options.authorities);
  expect_name(options.server_name);
}

// These override the host's openssl.cnf.
void Config::restrict_to_what_can_be_saved() {
  SSL_CTX_set_options(context(), SSL_OP_NO_TICKET | SSL_OP_NO_RENEGOTIATION |
                                     SSL_OP_NO_COMPRESSION | SSL_OP_NO_ENCRYPT_THEN_MAC);
  SSL_CTX_set_session_cache_mode(context(), SSL_SESS_CACHE_OFF);
  // A ticket would use the first nonce of the secret that libssl hands over.
  SSL_CTX_set_num_tickets(context(), 0);
  SSL_CTX_set_keylog_callback(context(), Handshake::take_secret);
}

void Config::apply_policy(const std::string& name) {
  const Policy policy = policy_of(name);
  std::string suites = "ECDHE+AES128+AESGCM:ECDHE+AESGCM:ECDHE+CHACHA20";
  if (policy >= Policy::cbc) suites += ":ECDHE+AES256+SHA384:ECDHE+AES128+SHA256";
  // OpenSSL allows signatures with SHA-1 only at its lowest level.
  if (policy >= Policy::legacy) suites += ":ECDHE+AES:kRSA+AESGCM:kRSA+AES:!AESCCM:@SECLEVEL=0";
  const int oldest = policy == Policy::tls13 ? TLS1_3_VERSION : TLS1_2_VERSION;
  // The groups leave out finite fields, with which any client could keep the loop busy.
  require_usable(SSL_CTX_set_min_proto_version(context(), oldest) == 1 &&
                     SSL_CTX_set_cipher_list(context(), suites.c_str()) == 1 &&
                     SSL_CTX_set_ciphersuites(context(),
                                              "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:"
                                              "TLS_CHACHA20_POLY1305_SHA256") == 1 &&
                     SSL_CTX_set1_groups_list(context(), "X25519:P-256:P-384:P-521") == 1,
                 "the policy");
  // An upstream need not know of RFC 5746, since no session is ever renegotiated.
  SSL_CTX_set_options(context(), SSL_OP_CIPHER_SERVER_PREFERENCE | SSL_OP_LEGACY_SERVER_CONNECT);
}

void Config::present(const std::filesystem::path& certificate, const std::filesystem::path& key) {
  Credentials presented = Credentials::read(certificate);
  std::vector<Certificate>& chain = presented.certificates;
  require_in(presented, certificate, !chain.empty(), "certificate");
  const Credentials secret = Credentials::read(key);
  require_in(secret, key, !secret.keys.empty(), "private key");
  EVP_PKEY* const private_key = secret.keys.front().get();

  const std::string what = certificate.string() + " with " + key.string();
  const auto own = std::ranges::find_if(chain, [&](const Certificate& each) {
    return X509_check_private_key(each.get(), private_key) == 1;
  });
  ERR_clear_error();
  require_option(own != chain.end(), "cannot use " + what + ": the key is another certificate's");
  std::rotate(chain.begin(), own, own + 1);
  order_as_chain(chain);

  require_usable(SSL_CTX_use_cert_and_key(context(), chain[0].get(), private_key, nullptr, 1) == 1,
                 what);
  for (std::size_t i = 1; i < chain.size(); ++i) {
    require_usable(SSL_CTX_add1_chain_cert(context(), chain[i].get()) == 1, what);
  }
  SSL_CTX_set_mode(context(), SSL_MODE_NO_AUTO_CHAIN);
}

void Config::trust(const std::filesystem::path& authorities) {
  if (authorities.empty()) {
    require_usable(SSL_CTX_set_default_verify_paths(context()) == 1, "the system's authorities");
  } else {
    Credentials trusted = Credentials::read(authorities);
    require_in(trusted, authorities, !trusted.certificates.empty(), "certificate");
    for (const Certificate& each : trusted.certificates) {
      require_usable(X509_STORE_add_cert(SSL_CTX_get_cert_store(context()), each.get()) == 1,
                     authorities.string());
    }
    revocations_ = Revocations(std::move(trusted.lists), std::move(trusted.certificates));
  }
  // An authority need not be a root.
  X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context()), X509_V_FLAG_PARTIAL_CHAIN);
  require_usable(SSL_CTX_set_app_data(context(), this) == 1, "OpenSSL");
  SSL_CTX_set_verify(context(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, verify);
}

// libssl calls it for each certificate of the peer's chain, with its own verdict.
int Config::verify(int good, X509_STORE_CTX* chain) {
  const auto* const ssl =
      static_cast<SSL*>(X509_STORE_CTX_get_ex_data(chain, SSL_get_ex_data_X509_STORE_CTX_idx()));
  const auto* const self = static_cast<Config*>(SSL_CTX_get_app_data(SSL_get_SSL_CTX(ssl)));
  if (good == 0 || !self->revocations_.cover(X509_STORE_CTX_get_current_cert(chain))) return good;
  X509_STORE_CTX_set_error(chain, X509_V_ERR_CERT_REVOKED);
  return 0;
}

// RFC 9525, section 2: a common name is free text, and does not name a server.
void Config::expect_name(std::string_view name) {
  if (name.starts_with(kCommonName)) {
    name.remove_prefix(kCommonName.size());
    require_option(!name.empty(), "the server's common name is empty");
  } else {
    X509_VERIFY_PARAM_set_hostflags(SSL_CTX_get0_param(context()),
                                    X509_CHECK_FLAG_NEVER_CHECK_SUBJECT);
  }
  require_option(name.size() <= UINT8_MAX, "the server's name is too long");
  require_option(name.find('\0') == std::string_view::npos, "the server's name has a zero byte");
  server_name_ = name;
}

}  // namespace holdfast::tls
