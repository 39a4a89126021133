#include "tls/revocations.hpp"

#include <openssl/x509v3.h>

#include <algorithm>

namespace holdfast::tls {
namespace {

bool has_issuer_in(const std::vector<Certificate>& authorities, X509* subject) {
  return std::ranges::any_of(authorities, [&](const Certificate& each) {
    return X509_check_issued(each.get(), subject) == X509_V_OK;
  });
}

}  // namespace

Revocations::Revocations(std::vector<RevocationList> lists, std::vector<Certificate> trusted)
    : lists_(std::move(lists)) {
  // An issuer may have a second certificate that is not revoked, and then its subjects stand.
  const auto is_revoked = [&](const Certificate& each) {
    return cover(each.get()) ||
           (has_issuer_in(authorities_, each.get()) && !has_issuer_in(trusted, each.get()));
  };
  for (auto found = std::ranges::find_if(trusted, is_revoked); found != trusted.end();
       found = std::ranges::find_if(trusted, is_revoked)) {
    authorities_.push_back(std::move(*found));
    trusted.erase(found);
  }
}

bool Revocations::cover(X509* certificate) const {
  const auto names_it = [&](const RevocationList& list) {
    return X509_CRL_get0_by_cert(list.get(), nullptr, certificate) == 1;
  };
  const auto is_it = [&](const Certificate& each) {
    return X509_cmp(each.get(), certificate) == 0;
  };
  return std::ranges::any_of(lists_, names_it) || std::ranges::any_of(authorities_, is_it);
}

}  // namespace holdfast::tls
