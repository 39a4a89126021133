#include "tls/s2n/certificates.hpp"

#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <memory>
#include <stdexcept>
#include <vector>

#include "tls/s2n/connection.hpp"

namespace holdfast::tls {
namespace {

using Bio = std::unique_ptr<BIO, decltype(&BIO_free)>;

// The peer's own comes first.
std::vector<Certificate> chain_of_peer(s2n_connection* connection) {
  const std::unique_ptr<s2n_cert_chain_and_key, decltype(&s2n_cert_chain_and_key_free)> chain(
      s2n_cert_chain_and_key_new(), s2n_cert_chain_and_key_free);
  std::uint32_t length = 0;
  require(s2n_connection_get_peer_cert_chain(connection, chain.get()));
  require(s2n_cert_chain_get_length(chain.get(), &length));
  std::vector<Certificate> certificates;
  for (std::uint32_t i = 0; i < length; ++i) {
    s2n_cert* each = nullptr;
    const std::uint8_t* der = nullptr;
    std::uint32_t size = 0;
    require(s2n_cert_chain_get_cert(chain.get(), &each, i));
    require(s2n_cert_get_der(each, &der, &size));
    if (!certificates.emplace_back(d2i_X509(nullptr, &der, size), X509_free)) {
      throw std::runtime_error("the peer's certificate cannot be read");
    }
  }
  return certificates;
}

Bio source_of(const std::string& pem) {
  return {BIO_new_mem_buf(pem.data(), static_cast<int>(pem.size())), BIO_free};
}

// Whether the read that has just failed found the end of the text, and not damage.
bool met_the_end() {
  const bool at_end = ERR_GET_REASON(ERR_peek_last_error()) == PEM_R_NO_START_LINE;
  ERR_clear_error();
  return at_end;
}

// Nothing if any is damaged.
std::optional<std::vector<Certificate>> read_certificates(const std::string& pem) {
  const Bio source = source_of(pem);
  std::vector<Certificate> certificates;
  while (X509* const each = PEM_read_bio_X509(source.get(), nullptr, nullptr, nullptr)) {
    certificates.emplace_back(each, X509_free);
  }
  if (!met_the_end()) return std::nullopt;
  return certificates;
}

bool has_issuer_in(const std::vector<Certificate>& authorities, X509* subject) {
  return std::ranges::any_of(authorities, [&](const Certificate& each) {
    return X509_check_issued(each.get(), subject) == X509_V_OK;
  });
}

// An issuer may have a second certificate that is not revoked, and then its subjects stand.
void take_revoked(std::vector<Certificate>& trusted, Revocations& revocations) {
  const auto is_revoked = [&](const Certificate& each) {
    return revocations.cover(each.get()) || (has_issuer_in(revocations.authorities, each.get()) &&
                                             !has_issuer_in(trusted, each.get()));
  };
  for (auto found = std::ranges::find_if(trusted, is_revoked); found != trusted.end();
       found = std::ranges::find_if(trusted, is_revoked)) {
    revocations.authorities.push_back(std::move(*found));
    trusted.erase(found);
  }
}

}  // namespace

bool Revocations::cover(X509* certificate) const {
  const auto names_it = [&](const auto& list) {
    return X509_CRL_get0_by_cert(list.get(), nullptr, certificate) == 1;
  };
  const auto is_it = [&](const Certificate& each) {
    return X509_cmp(each.get(), certificate) == 0;
  };
  return std::ranges::any_of(lists, names_it) || std::ranges::any_of(authorities, is_it);
}

std::optional<std::string> certificates_in(const std::string& pem) {
  const auto certificates = read_certificates(pem);
  if (!certificates) return std::nullopt;
  const Bio copy(BIO_new(BIO_s_mem()), BIO_free);
  for (const Certificate& each : *certificates) PEM_write_bio_X509(copy.get(), each.get());
  std::string text(BIO_ctrl_pending(copy.get()), 0);
  BIO_read(copy.get(), text.data(), static_cast<int>(text.size()));
  return text;
}

std::optional<Revocations> revocations_in(const std::string& pem) {
  const Bio source = source_of(pem);
  Revocations revocations;
  while (X509_CRL* const each = PEM_read_bio_X509_CRL(source.get(), nullptr, nullptr, nullptr)) {
    revocations.lists.emplace_back(each, X509_CRL_free);
  }
  if (!met_the_end()) return std::nullopt;
  if (auto trusted = read_certificates(pem)) take_revoked(*trusted, revocations);
  return revocations;
}

void check_chain(s2n_connection* connection, Role own_role, const Revocations& revocations) {
  if (own_role == Role::server && s2n_connection_client_cert_used(connection) != 1) return;
  const int purpose = own_role == Role::server ? X509_PURPOSE_SSL_CLIENT : X509_PURPOSE_SSL_SERVER;
  const std::vector<Certificate> chain = chain_of_peer(connection);
  for (const Certificate& each : chain) {
    if (X509_check_purpose(each.get(), purpose, &each == chain.data() ? 0 : 1) <= 0) {
      throw std::runtime_error("the peer's certificate is for another purpose");
    }
    if (revocations.cover(each.get())) {
      throw std::runtime_error("the peer's certificate has been revoked");
    }
  }
}

void check_identity(s2n_connection* connection, const std::string& name_or_address) {
  constexpr int kNoAddress = -2;
  const std::vector<Certificate> chain = chain_of_peer(connection);
  X509* const own = chain.at(0).get();
  int found = X509_check_ip_asc(own, name_or_address.c_str(), 0);
  if (found == kNoAddress) found = X509_check_host(own, name_or_address.c_str(), 0, 0, nullptr);
  if (found != 1) throw std::runtime_error("the peer's certificate is not for " + name_or_address);
}

}  // namespace holdfast::tls
