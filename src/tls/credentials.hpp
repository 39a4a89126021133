// Reads certificates, revocation lists and private keys, in the forms in which people have them.
#pragma once

#include <filesystem>
#include <vector>

#include "tls/openssl.hpp"

namespace holdfast::tls {

constexpr const char* kNeedsPassword =
    "it needs a password. Save a copy without one, with `openssl pkey` or `openssl pkcs12 -nodes`";

struct Credentials {
  // The file is PEM, DER, PKCS #7 or PKCS #12. Throws std::invalid_argument if it cannot be read or
  // any part is damaged, so that nothing is passed over in silence.
  static Credentials read(const std::filesystem::path& path);
  // The same for the contents of that file.
  static Credentials parse(const std::string& bytes, const std::filesystem::path& path);

  std::vector<Certificate> certificates;
  std::vector<RevocationList> lists;
  std::vector<PrivateKey> keys;
  bool needs_password = false;  // A private key is encrypted, and was left out.
};

}  // namespace holdfast::tls
