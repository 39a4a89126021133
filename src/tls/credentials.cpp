#include "tls/credentials.hpp"

#include <fmt/format.h>
#include <openssl/pem.h>

#include <algorithm>
#include <array>
#include <fstream>
#include <iterator>
#include <sstream>
#include <stdexcept>

#include "tls/numbers.hpp"
#include "tls/pkcs12.hpp"

namespace holdfast::tls {
namespace {

constexpr std::string_view kDashes = "-----";

void require(bool holds, const std::string& otherwise) {
  if (!holds) throw std::runtime_error(otherwise);
}

bool has(std::string_view text, std::string_view part) {
  return text.find(part) != std::string_view::npos;
}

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

using Taker = bool (*)(Credentials&, const std::uint8_t**, long);
constexpr Taker kTakeCertificate = take_one<&Credentials::certificates, d2i_X509>;
// OpenSSL's "TRUSTED CERTIFICATE" is followed by what it is trusted for.
constexpr Taker kTakeTrusted = take_one<&Credentials::certificates, d2i_X509_AUX>;

// Takes an object of any kind from the front, whatever its label, since Windows labels PKCS #7 as a
// certificate.
bool take_object(Credentials& found, std::string_view& der, Taker take_certificate) {
  const std::array<Taker, 5> takers{take_certificate, take_one<&Credentials::lists, d2i_X509_CRL>,
                                    take_pkcs7, take_pkcs12,
                                    take_one<&Credentials::keys, d2i_AutoPrivateKey>};
  const auto* const begin = reinterpret_cast<const std::uint8_t*>(der.data());
  return std::ranges::any_of(takers, [&](Taker take) {
    const std::uint8_t* next = begin;
    if (!take(found, &next, std::ssize(der))) return false;
    der.remove_prefix(next - begin);
    return true;
  });
}

// A SEQUENCE that is long, or else begins with an INTEGER, as a short key does.
bool may_begin_der(std::string_view bytes) {
  if (bytes.size() < 3 || bytes[0] != 0x30) return false;
  const auto length = static_cast<std::uint8_t>(bytes[1]);
  return length < 0x80 ? bytes[2] == V_ASN1_INTEGER : length <= 0x84;
}

// Takes the objects in DER, wherever `cat` has put them, and returns what lies between them.
std::string take_der(Credentials& found, std::string_view bytes) {
  std::string text;
  while (!bytes.empty()) {
    const bool taken = may_begin_der(bytes) && take_object(found, bytes, kTakeCertificate);
    text += taken ? "\n" : take(bytes, 1);
  }
  return text;
}

// UTF-16 may have any byte. DER that a shell has turned into it still has the OIDs of its names.
bool has_binary_data(std::string text) {
  const bool has_utf16 = has(text, std::string_view("-\0-\0-\0-\0-", 9));
  std::erase(text, '\0');
  if (has_utf16) return has(text, "\x06\x03\x55\x04");
  // `openssl pkcs12` prints the low byte of each of a name's letters.
  for (std::size_t at = 0; (at = text.find("friendlyName:", at)) != std::string::npos;) {
    text.erase(at, text.find('\n', at) - at);
  }
  return std::ranges::any_of(text, [](std::uint8_t each) { return each < '\a'; });
}

// Tools and people put all sorts of remarks between the blocks, but none that looks like a block.
void require_remark(std::string_view line) {
  if (line.starts_with('#') || line.starts_with(';') || line.starts_with("//")) return;
  const auto is_base64 = [](std::uint8_t each) {
    return std::isalnum(each) != 0 || each == '+' || each == '/' || each == '=';
  };
  constexpr std::size_t kShortestLine = 60;
  const bool begins_der = line.starts_with("MI") && line.size() >= kShortestLine &&
                          std::ranges::all_of(line, is_base64);
  require(!begins_der && !has(line, "---BEGIN ") && !has(line, "---END "),
          "it has a block whose -----BEGIN is missing, or is not at the start of a line");
}

// The blocks of PEM, without what editors and shells add: byte order marks, UTF-16's zeros, Ctrl-Z,
// indentation, blank lines and any kind of line end. A line that is commented out begins no block.
std::vector<std::string> pem_blocks_in(std::string text) {
  require(!has_binary_data(text), "it has damaged DER, or other binary data");
  constexpr std::string_view kOfEncodings("\0\x1a\xef\xbb\xbf\xfe\xff", 7);
  std::erase_if(text, [&](char each) { return kOfEncodings.find(each) != std::string::npos; });
  std::ranges::replace(text, '\r', '\n');
  // `cat` makes this of a file that lacks its last line end.
  for (std::size_t at = 0; (at = text.find("----------BEGIN ", at)) != std::string::npos;) {
    text.insert(at + kDashes.size(), "\n");
  }
  // A list may thus follow a remark. Trust is never inferred so, since it may have been withdrawn.
  constexpr std::string_view kList = "-----BEGIN X509 CRL-----\n";
  for (std::size_t at = 0; (at = text.find(kList, at)) != std::string::npos; at += kList.size()) {
    const std::size_t body = text.find_first_not_of('\n', at + kList.size());
    if (body != std::string::npos && text[body] == 'M') text.insert(at, "\n");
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
    inside ? blocks.back().append(line).push_back('\n') : require_remark(line);
    if (line.starts_with("-----END ")) inside = false;
  }
  return blocks;
}

// Nothing for a block that is known to be of no use here.
std::string_view kind_of(std::string_view block) {
  const std::string_view label = block.substr(0, block.find('\n'));
  if (has(label, "PARAMETERS") || has(label, "REQUEST") || has(label, "PUBLIC KEY")) return "";
  if (has(label, "PRIVATE KEY")) return "private key";
  if (has(label, "CRL")) return "revocation list";
  return has(label, "CERTIFICATE") || has(label, "PKCS") ? "certificate" : "or unknown block";
}

bool take_pem(Credentials& found, const std::string& block) {
  if (block.starts_with("-----BEGIN ENCRYPTED") || has(block, "DEK-Info:")) {
    found.needs_password = true;
    return true;
  }
  const Owned<BIO, BIO_free> source(BIO_new_mem_buf(block.data(), static_cast<int>(block.size())));
  char* label = nullptr;
  char* headers = nullptr;
  std::uint8_t* der = nullptr;
  long size = 0;
  if (PEM_read_bio(source.get(), &label, &headers, &der, &size) != 1) return false;
  const Taker take_certificate =
      std::string_view(label) == PEM_STRING_X509_TRUSTED ? kTakeTrusted : kTakeCertificate;
  OPENSSL_free(label);
  OPENSSL_free(headers);
  const auto wipe = [size](std::uint8_t* bytes) { OPENSSL_clear_free(bytes, size); };
  const std::unique_ptr<std::uint8_t, decltype(wipe)> owner(der, wipe);
  for (std::string_view rest = text_of(Bytes(der, size)); !rest.empty();) {
    if (!take_object(found, rest, take_certificate)) return false;
  }
  return true;
}

}  // namespace

Credentials Credentials::read(const std::filesystem::path& path) {
  std::ifstream file(path);
  if (!file || std::filesystem::is_directory(path)) {
    const std::error_code cause(file ? EISDIR : errno, std::generic_category());
    throw std::invalid_argument(
        fmt::format("TLS: cannot read {}: {}", path.string(), cause.message()));
  }
  return parse({std::istreambuf_iterator<char>(file), {}}, path);
}

Credentials Credentials::parse(const std::string& bytes, const std::filesystem::path& path) {
  Credentials found;
  try {
    for (const std::string& block : pem_blocks_in(take_der(found, bytes))) {
      const std::string_view kind = kind_of(block);
      require(kind.empty() || take_pem(found, block), fmt::format("it has a damaged {}", kind));
    }
  } catch (const std::runtime_error& flaw) {
    ERR_clear_error();
    throw std::invalid_argument(fmt::format("TLS: cannot use {}: {}", path.string(), flaw.what()));
  }
  ERR_clear_error();
  return found;
}

}  // namespace holdfast::tls
