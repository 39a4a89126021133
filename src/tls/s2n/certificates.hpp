// The checks on certificates that s2n-tls leaves out, made by libcrypto.
#pragma once

#include <openssl/x509.h>
#include <s2n.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "tls/engine.hpp"

namespace holdfast::tls {

// The certificates of a PEM text, and nothing else of it. s2n-tls itself would take one that is
// commented out, and stop without a word at one that is damaged. Nothing if any is damaged.
std::optional<std::string> certificates_in(const std::string& pem);

using Certificate = std::unique_ptr<X509, decltype(&X509_free)>;

struct Revocations {
  [[nodiscard]] bool cover(X509* certificate) const;

  std::vector<std::unique_ptr<X509_CRL, decltype(&X509_CRL_free)>> lists;
  // Those that are revoked or descend from one. A verified chain ends at its first trusted
  // certificate, so it need not have the one that a list names.
  std::vector<Certificate> authorities;
};

// The certificate revocation lists of a PEM text of authorities. Nothing if any is damaged.
std::optional<Revocations> revocations_in(const std::string& pem);

// For a chain that s2n-tls has verified, if the peer has presented one. Both throw
// std::runtime_error. The first wants the key usages of the peer's role (RFC 5280, section
// 4.2.1.12), and no revoked certificate. The second wants an address as an iPAddress, and a name as
// a dNSName, or as the common name if there is none (RFC 6125).
void check_chain(s2n_connection* connection, Role own_role, const Revocations& revocations);
void check_identity(s2n_connection* connection, const std::string& name_or_address);

}  // namespace holdfast::tls
