// Ownership and errors, for the calls of libssl and libcrypto.
#pragma once

#include <openssl/err.h>
#include <openssl/evp.h>
#include <openssl/x509.h>

#include <memory>
#include <string>
#include <vector>

#include "base/process_failure.hpp"
#include "tls/exit_gate.hpp"

namespace holdfast::tls {

template <auto Free>
struct Freer {
  void operator()(auto* object) const { Free(object); }
};
// For an object that lives no longer than an ExitGate.
template <typename T, auto Free>
using Owned = std::unique_ptr<T, Freer<Free>>;

template <auto Free>
struct GatedFreer {
  void operator()(auto* object) const {
    ExitGate::unless_exiting([&] { Free(object); });
  }
};
// For one that may outlive libcrypto's clean-up.
template <typename T, auto Free>
using Kept = std::unique_ptr<T, GatedFreer<Free>>;

using Certificate = Kept<X509, X509_free>;
using RevocationList = Kept<X509_CRL, X509_CRL_free>;
using PrivateKey = Kept<EVP_PKEY, EVP_PKEY_free>;

template <typename Owner>
auto pointers_to(const std::vector<Owner>& owners) {
  std::vector<typename Owner::pointer> pointers;
  pointers.reserve(owners.size());
  for (const Owner& each : owners) pointers.push_back(each.get());
  return pointers;
}

// Describes the first of this thread's errors, and forgets them all.
inline std::string take_openssl_error() {
  const char* const reason = ERR_reason_error_string(ERR_peek_error());
  ERR_clear_error();
  return reason != nullptr ? reason : "OpenSSL gave no reason";
}

// For a call whose failure no peer can cause, so that no session is blamed for it.
inline void must(bool succeeded, const char* what) {
  if (!succeeded) throw ProcessFailure(std::string(what) + ": " + take_openssl_error());
}

}  // namespace holdfast::tls
