#include "tls/credentials.hpp"

#include <fmt/format.h>
#include <openssl/pem.h>
#include <openssl/pkcs12.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <iterator>
#include <sstream>
#include <stdexcept>

namespace holdfast::tls {
namespace {

constexpr std::string_view kDashes = "-----";

// Each of these takes one object in DER and moves `der` past it, or returns false.

template <auto Member, auto Parse>
bool take_one(Credentials& found, const std::uint8_t** der, long size) {
  auto* const object = Parse(nullptr, der, size);
  if (object != nullptr) (found.*Member).emplace_back(object);
  return object != nullptr;
}

bool take_pkcs7(Credentials& found, const std::uint8_t** der, long size) {
  const Owned<PKCS7, PKCS7_free> bundle(d2i_PKCS7(nullptr, der, size));
  if (!bundle || !PKCS7_type_is_signed(bundle) || bundle->d.sign == nullptr) return false;
  const PKCS7_SIGNED& parts = *bundle->d.sign;
  while (X509* const each = sk_X509_shift(parts.cert)) found.certificates.emplace_back(each);
  while (X509_CRL* const each = sk_X509_CRL_shift(parts.crl)) found.lists.emplace_back(each);
  return true;
}

bool take_pkcs12(Credentials& found, const std::uint8_t** der, long size) {
  const Owned<PKCS12, PKCS12_free> bundle(d2i_PKCS12(nullptr, der, size));
  if (!bundle) return false;
  EVP_PKEY* key = nullptr;
  X509* own = nullptr;
  STACK_OF(X509)* others = nullptr;
  if (PKCS12_parse(bundle.get(), "", &key, &own, &others) != 1) found.needs_password = true;
  if (key != nullptr) found.keys.emplace_back(key);
  if (own != nullptr) found.certificates.emplace_back(own);
  while (X509* const each = sk_X509_shift(others)) found.certificates.emplace_back(each);
  sk_X509_free(others);
  return true;
}

using Taker = bool (*)(Credentials&, const std::uint8_t**, long);
constexpr Taker kTakeCertificate = take_one<&Credentials::certificates, d2i_X509>;
// OpenSSL's "TRUSTED CERTIFICATE" is followed by what it is trusted for.
constexpr Taker kTakeTrusted = take_one<&Credentials::certificates, d2i_X509_AUX>;

// Takes objects of any kind, whatever their label, since Windows labels PKCS #7 as a certificate.
bool take_der(Credentials& found, const std::uint8_t* der, long size, Taker take_certificate) {
  const std::array<Taker, 5> takers{take_certificate, take_one<&Credentials::lists, d2i_X509_CRL>,
                                    take_pkcs7, take_pkcs12,
                                    take_one<&Credentials::keys, d2i_AutoPrivateKey>};
  const std::uint8_t* const end = der + size;
  const auto takes_next = [&](Taker take) {
    const std::uint8_t* next = der;
    if (!take(found, &next, end - der)) return false;
    der = next;
    return true;
  };
  while (der != end) {
    if (!std::ranges::any_of(takers, takes_next)) return false;
  }
  return true;
}

// The blocks of PEM, without what editors and shells add: byte order marks, UTF-16's zeros,
// indentation, blank lines and any kind of line end. A line that is commented out begins no block.
std::vector<std::string> pem_blocks_in(std::string text) {
  constexpr std::string_view kOfEncodings("\0\xef\xbb\xbf\xfe\xff", 6);
  std::erase_if(text, [&](char each) { return kOfEncodings.find(each) != std::string::npos; });
  std::ranges::replace(text, '\r', '\n');
  // `cat` makes this of a file that lacks its last line end.
  for (std::size_t at = 0; (at = text.find("----------BEGIN ", at)) != std::string::npos;) {
    text.insert(at + kDashes.size(), "\n");
  }
  std::vector<std::string> blocks;
  std::istringstream lines(text);
  bool inside = false;
  for (std::string line; std::getline(lines >> std::ws, line);) {
    line.erase(line.find_last_not_of(" \t") + 1);
    if (line.starts_with("-----BEGIN ")) {
      blocks.emplace_back();
      inside = true;
    }
    if (inside) blocks.back().append(line).push_back('\n');
    if (line.starts_with("-----END ")) inside = false;
  }
  return blocks;
}

// Nothing for a block that is of no use here, such as "EC PARAMETERS" or a certificate request.
std::string_view kind_of(std::string_view block) {
  const auto is = [label = block.substr(0, block.find('\n'))](std::string_view word) {
    return label.find(word) != std::string_view::npos;
  };
  if (is("PRIVATE KEY")) return "private key";
  if (is("CRL")) return "revocation list";
  return (is("CERTIFICATE") && !is("REQUEST")) || is("PKCS") ? "certificate" : "";
}

bool take_pem(Credentials& found, const std::string& block) {
  if (block.starts_with("-----BEGIN ENCRYPTED") || block.find("DEK-Info:") != std::string::npos) {
    found.needs_password = true;
    return true;
  }
  const Owned<BIO, BIO_free> source(BIO_new_mem_buf(block.data(), static_cast<int>(block.size())));
  char* label = nullptr;
  char* headers = nullptr;
  std::uint8_t* der = nullptr;
  long size = 0;
  if (PEM_read_bio(source.get(), &label, &headers, &der, &size) != 1) return false;
  const bool trusted = std::string_view(label) == PEM_STRING_X509_TRUSTED;
  const bool taken = take_der(found, der, size, trusted ? kTakeTrusted : kTakeCertificate);
  OPENSSL_free(label);
  OPENSSL_free(headers);
  OPENSSL_clear_free(der, size);
  return taken;
}

}  // namespace

Credentials Credentials::read(const std::filesystem::path& path) {
  std::ifstream file(path);
  if (!file || std::filesystem::is_directory(path)) {
    const std::error_code cause(file ? EISDIR : errno, std::generic_category());
    throw std::invalid_argument(
        fmt::format("TLS: cannot read {}: {}", path.string(), cause.message()));
  }
  const std::string bytes{std::istreambuf_iterator<char>(file), {}};
  const auto require = [&](bool holds, const std::string& otherwise) {
    ERR_clear_error();
    if (holds) return;
    throw std::invalid_argument(fmt::format("TLS: cannot use {}: {}", path.string(), otherwise));
  };

  Credentials found;
  const std::vector<std::string> blocks = pem_blocks_in(bytes);
  for (const std::string& block : blocks) {
    const std::string_view kind = kind_of(block);
    require(kind.empty() || take_pem(found, block), fmt::format("it has a damaged {}", kind));
  }
  constexpr char kDerSequence = 0x30;
  if (blocks.empty() && bytes.starts_with(kDerSequence)) {
    const auto* const der = reinterpret_cast<const std::uint8_t*>(bytes.data());
    require(take_der(found, der, std::ssize(bytes), kTakeCertificate), "it has damaged DER");
  }
  return found;
}

}  // namespace holdfast::tls
