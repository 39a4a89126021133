#include "tls/revocations.hpp"

#include <fmt/format.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <array>

namespace holdfast::tls {
namespace {

bool is_named_by(X509* issuer, X509* subject) {
  return X509_check_issued(issuer, subject) == X509_V_OK;
}

// Without key identifiers, only the signature tells an issuer from its namesake.
X509* signer_in(const std::vector<X509*>& authorities, X509* subject) {
  const auto found = std::ranges::find_if(authorities, [&](X509* each) {
    return is_named_by(each, subject) && X509_verify(subject, X509_get0_pubkey(each)) == 1;
  });
  ERR_clear_error();
  return found != authorities.end() ? *found : nullptr;
}

std::string in_words(const X509_NAME* name) {
  std::array<char, 256> text{};
  X509_NAME_oneline(name, text.data(), text.size());
  return text.data();
}

}  // namespace

Revocations::Revocations(std::vector<X509_CRL*> lists, std::vector<X509*> trusted)
    : lists_(std::move(lists)), trusted_(std::move(trusted)) {
  withdraw_revoked();
  std::vector<X509*> doubted;
  for (X509* const each : trusted_) {
    std::string doubt = doubt_about(each);
    if (doubt.empty()) continue;
    doubted.push_back(each);
    if (doubt_.empty()) doubt_ = std::move(doubt);
  }
  revoked_.insert(revoked_.end(), doubted.begin(), doubted.end());
  withdraw_revoked();
}

void Revocations::withdraw_revoked() {
  // An issuer may have a second certificate that is not revoked, and then its subjects stand.
  const auto is_revoked = [&](X509* subject) {
    const auto issued_it = [&](X509* each) { return is_named_by(each, subject); };
    return cover(subject) ||
           (std::ranges::any_of(revoked_, issued_it) && signer_in(trusted_, subject) == nullptr);
  };
  for (auto found = std::ranges::find_if(trusted_, is_revoked); found != trusted_.end();
       found = std::ranges::find_if(trusted_, is_revoked)) {
    revoked_.push_back(*found);
    trusted_.erase(found);
  }
}

bool Revocations::cover(X509* certificate) const {
  const auto names_it = [&](X509_CRL* list) {
    return X509_CRL_get0_by_cert(list, nullptr, certificate) == 1;
  };
  const auto is_it = [&](const X509* each) { return X509_cmp(each, certificate) == 0; };
  return std::ranges::any_of(lists_, names_it) || std::ranges::any_of(revoked_, is_it);
}

std::string Revocations::doubt_about(X509* authority) const {
  for (X509_CRL* const list : lists_) {
    if (sk_X509_REVOKED_num(X509_CRL_get_REVOKED(list)) <= 0) continue;
    const X509_NAME* const author = X509_CRL_get_issuer(list);
    if (X509_check_ca(authority) == 0 || X509_self_signed(authority, 0) == 1 ||
        signer_in(trusted_, authority) != nullptr || !may_be_far_above(author, authority)) {
      continue;
    }
    return fmt::format(
        "the revocation list of {} may name {}, which issued {}. Add the certificates of both, "
        "even if they are revoked. Pass one that is not to be trusted through `openssl x509 "
        "-addreject anyExtendedKeyUsage`",
        in_words(author), in_words(X509_get_issuer_name(authority)),
        in_words(X509_get_subject_name(authority)));
  }
  return {};
}

// Whether the bearer of that name may be above the authority's issuer.
bool Revocations::may_be_far_above(const X509_NAME* name, X509* authority) const {
  std::vector<X509*> others = trusted_;
  others.insert(others.end(), revoked_.begin(), revoked_.end());
  // It is not if it is that issuer or descends from it, or if it may not have two levels below it.
  while (X509_NAME_cmp(name, X509_get_issuer_name(authority)) != 0) {
    const auto bearer = std::ranges::find_if(others, [&](const X509* each) {
      return X509_NAME_cmp(name, X509_get_subject_name(each)) == 0;
    });
    if (bearer == others.end()) return true;
    if (const long levels = X509_get_pathlen(*bearer); levels == 0 || levels == 1) return false;
    name = X509_get_issuer_name(*bearer);
    others.erase(bearer);
  }
  return false;
}

}  // namespace holdfast::tls
