#include "tls/config.hpp"

#include <fmt/format.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <set>
#include <stdexcept>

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
                 fmt::format("cannot use {}: {}", path.string(), kNeedsPassword));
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
void order_as_chain(std::vector<X509*>& certificates) {
  for (auto next = certificates.begin() + 1; next != certificates.end(); ++next) {
    const auto issuer = std::find_if(next, certificates.end(), [&](X509* each) {
      return X509_check_issued(each, next[-1]) == X509_V_OK;
    });
    if (issuer != certificates.end()) std::rotate(next, issuer, issuer + 1);
  }
}

// `legacy` needs OpenSSL's lowest level for SHA-1, and that level takes any hash.
bool has_forgeable_signature(X509* certificate) {
  int hash = NID_undef;
  X509_get_signature_info(certificate, &hash, nullptr, nullptr, nullptr);
  return hash == NID_md2 || hash == NID_md4 || hash == NID_md5 || hash == NID_mdc2;
}

}  // namespace

Config::Config(Role role, const TlsOptions& options, Files files, std::string refusal)
    : role_(role),
      options_(options),
      files_(std::move(files)),
      refusal_(std::move(refusal)),
      context_(SSL_CTX_new(role == Role::server ? TLS_server_method() : TLS_client_method())) {
  require_usable(context_ != nullptr, "OpenSSL");
  require_option(options.certificate.empty() == options.private_key.empty(),
                 "a certificate and its private key go together");
  require_option(role == Role::client || !options.certificate.empty(),
                 "a server needs a certificate");
  require_option(role == Role::client || options.server_name.empty(),
                 "only a client takes a server's name");
  require_option(role == Role::client || !options.assume_acceptance,
                 "only a client can assume that it is accepted");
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
  SSL_CTX_set_options(context(), SSL_OP_CIPHER_SERVER_PREFERENCE);
  // The host's openssl.cnf may make a policy stricter, and never weaker.
  SSL_CTX_clear_options(context(), SSL_OP_LEGACY_SERVER_CONNECT | SSL_OP_NO_EXTENDED_MASTER_SECRET |
                                       SSL_OP_ALLOW_UNSAFE_LEGACY_RENEGOTIATION);
  if (policy == Policy::legacy) {
    // A server without RFC 5746 may take our first handshake for an attacker's second one.
    SSL_CTX_set_options(context(), SSL_OP_LEGACY_SERVER_CONNECT);
  } else {
    SSL_CTX_set_security_level(context(), std::max(2, SSL_CTX_get_security_level(context())));
  }
}

void Config::present(const std::filesystem::path& certificate, const std::filesystem::path& key) {
  const Credentials& presented = files_.at(certificate);
  std::vector<X509*> chain = pointers_to(presented.certificates);
  require_in(presented, certificate, !chain.empty(), "certificate");
  const Credentials& secret = files_.at(key);
  require_in(secret, key, !secret.keys.empty() && !secret.needs_password, "private key");
  EVP_PKEY* const private_key = secret.keys.front().get();
  for (const PrivateKey& each : secret.keys) {
    require_option(
        EVP_PKEY_eq(each.get(), private_key) == 1,
        fmt::format("cannot use {}: it has several private keys. Keep one", key.string()));
  }

  const std::string what = certificate.string() + " with " + key.string();
  const auto own = std::ranges::find_if(
      chain, [&](const X509* each) { return X509_check_private_key(each, private_key) == 1; });
  ERR_clear_error();
  require_option(own != chain.end(), "cannot use " + what + ": the key is another certificate's");
  std::rotate(chain.begin(), own, own + 1);
  order_as_chain(chain);

  require_usable(SSL_CTX_use_cert_and_key(context(), chain[0], private_key, nullptr, 1) == 1, what);
  for (std::size_t i = 1; i < chain.size(); ++i) {
    require_usable(SSL_CTX_add1_chain_cert(context(), chain[i]) == 1, what);
  }
  SSL_CTX_set_mode(context(), SSL_MODE_NO_AUTO_CHAIN);
}

void Config::trust(const std::filesystem::path& authorities) {
  std::vector<X509*> trusted;
  if (authorities.empty()) {
    require_usable(SSL_CTX_set_default_verify_paths(context()) == 1, "the system's authorities");
  } else {
    trusted = pointers_to(files_.at(authorities).certificates);
    require_in(files_.at(authorities), authorities, !trusted.empty(), "certificate");
    files_.keep_open(authorities);
  }
  for (X509* const each : trusted) {
    require_usable(X509_STORE_add_cert(SSL_CTX_get_cert_store(context()), each) == 1,
                   authorities.string());
  }
  std::vector<X509_CRL*> lists;
  for (const auto& path : std::set{authorities, options_.certificate, options_.private_key}) {
    if (!path.empty()) std::ranges::copy(pointers_to(files_.at(path).lists), back_inserter(lists));
  }
  revocations_ = Revocations(std::move(lists), std::move(trusted));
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
  X509* const certificate = X509_STORE_CTX_get_current_cert(chain);
  if (good == 0) {
    // libssl looks for an address only among the alternative names.
    const std::string& name = self->server_name_;
    if (X509_STORE_CTX_get_error(chain) != X509_V_ERR_IP_ADDRESS_MISMATCH ||
        !self->takes_common_name() ||
        X509_get_ext_by_NID(certificate, NID_subject_alt_name, -1) >= 0 ||
        X509_check_host(certificate, name.data(), name.size(), X509_CHECK_FLAG_NO_WILDCARDS,
                        nullptr) != 1) {
      return 0;
    }
    X509_STORE_CTX_set_error(chain, X509_V_OK);
  }
  // The last one is trusted for being in the file, whatever its signature.
  const bool is_last =
      X509_STORE_CTX_get_error_depth(chain) + 1 == sk_X509_num(X509_STORE_CTX_get0_chain(chain));
  const bool is_revoked = self->revocations_.cover(certificate);
  if (!is_revoked && (is_last || !has_forgeable_signature(certificate))) return 1;
  X509_STORE_CTX_set_error(
      chain, is_revoked ? X509_V_ERR_CERT_REVOKED : X509_V_ERR_UNSUPPORTED_SIGNATURE_ALGORITHM);
  return 0;
}

// RFC 9525, section 2: a common name is free text, and does not name a server.
void Config::expect_name(std::string_view name) {
  unsigned flags = X509_CHECK_FLAG_NO_PARTIAL_WILDCARDS;  // Section 6.3.
  if (takes_common_name()) {
    name.remove_prefix(kCommonName.size());
    require_option(!name.empty(), "the server's common name is empty");
  } else {
    flags |= X509_CHECK_FLAG_NEVER_CHECK_SUBJECT;
  }
  X509_VERIFY_PARAM_set_hostflags(SSL_CTX_get0_param(context()), flags);
  // OpenSSL would take any name that ends so.
  require_option(!name.starts_with('.'), "the server's name begins with a dot: give all of it");
  require_option(name.size() <= UINT8_MAX, "the server's name is too long");
  require_option(name.find('\0') == std::string_view::npos, "the server's name has a zero byte");
  server_name_ = name;
}

}  // namespace holdfast::tls
