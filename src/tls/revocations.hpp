// The revocation lists in a file of authorities. OpenSSL's own check would want a current list for
// every issuer, and would miss a revoked authority above the first one that is trusted.
#pragma once

#include <string>
#include <vector>

#include "tls/openssl.hpp"

namespace holdfast::tls {

class Revocations {
 public:
  Revocations() = default;
  // It does not own them.
  Revocations(std::vector<X509_CRL*> lists, std::vector<X509*> trusted);

  [[nodiscard]] bool cover(X509* certificate) const;
  // Says what is missing if a list may revoke a trusted authority by way of a certificate that the
  // file lacks, and which a peer need not present. Such an authority counts as revoked.
  [[nodiscard]] const std::string& doubt() const { return doubt_; }

 private:
  // Those trusted authorities that a list names, or that descend from a revoked one.
  void withdraw_revoked();
  [[nodiscard]] std::string doubt_about(X509* authority) const;
  [[nodiscard]] bool may_be_far_above(const X509_NAME* name, X509* authority) const;

  std::vector<X509_CRL*> lists_;
  std::vector<X509*> trusted_;
  // The authorities that a list names, and their descendants. A verified chain ends at its first
  // trusted certificate, so it need not have the one that is named.
  std::vector<X509*> revoked_;
  std::string doubt_;
};

}  // namespace holdfast::tls
