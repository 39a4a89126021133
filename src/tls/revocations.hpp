// The revocation lists in a file of authorities. OpenSSL's own check would want a current list for
// every issuer, and would miss a revoked authority above the first one that is trusted.
#pragma once

#include <vector>

#include "tls/openssl.hpp"

namespace holdfast::tls {

class Revocations {
 public:
  Revocations() = default;
  Revocations(std::vector<RevocationList> lists, std::vector<Certificate> trusted);

  [[nodiscard]] bool cover(X509* certificate) const;

 private:
  std::vector<RevocationList> lists_;
  // Those that are revoked or descend from one. A verified chain ends at its first trusted
  // certificate, so it need not have the one that a list names.
  std::vector<Certificate> authorities_;
};

}  // namespace holdfast::tls
