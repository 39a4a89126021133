#include "tls/suite.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>
#include <vector>

#include "tls/openssl.hpp"

namespace holdfast::tls {
namespace {

constexpr Hash kSha1{"SHA1", 20};
constexpr Hash kSha256{"SHA256", 32};
constexpr Hash kSha384{"SHA384", 48};

// No policy offers DHE or 3DES, but a session that 0.4.0 stored may have them.
std::vector<Suite> available_suites() {
  std::vector<Suite> suites;
  const auto add = [&](const char* name, Suite::Mode mode, Hash hash, Hash mac,
                       std::initializer_list<std::uint16_t> ids) {
    const EVP_CIPHER* const cipher = EVP_CIPHER_fetch(nullptr, name, nullptr);
    if (cipher == nullptr) return ERR_clear_error();
    const auto key_size = static_cast<std::size_t>(EVP_CIPHER_get_key_length(cipher));
    const auto block_size = static_cast<std::size_t>(EVP_CIPHER_get_block_size(cipher));
    for (const auto id : ids) suites.push_back({id, mode, cipher, key_size, block_size, hash, mac});
  };
  using Mode = Suite::Mode;
  add("AES-128-GCM", Mode::gcm, kSha256, {}, {0x1301, 0xc02b, 0xc02f, 0x009c, 0x009e});
  add("AES-256-GCM", Mode::gcm, kSha384, {}, {0x1302, 0xc02c, 0xc030, 0x009d, 0x009f});
  add("ChaCha20-Poly1305", Mode::chacha20, kSha256, {}, {0x1303, 0xcca8, 0xcca9, 0xccaa});
  add("AES-128-CBC", Mode::cbc, kSha256, kSha256, {0xc023, 0xc027, 0x003c, 0x0067});
  add("AES-256-CBC", Mode::cbc, kSha384, kSha384, {0xc024, 0xc028});
  add("AES-256-CBC", Mode::cbc, kSha256, kSha256, {0x003d, 0x006b});
  add("AES-128-CBC", Mode::cbc, kSha256, kSha1, {0xc009, 0xc013, 0x002f, 0x0033});
  add("AES-256-CBC", Mode::cbc, kSha256, kSha1, {0xc00a, 0xc014, 0x0035, 0x0039});
  add("DES-EDE3-CBC", Mode::cbc, kSha256, kSha1, {0xc012, 0x000a, 0x0016});
  return suites;
}

}  // namespace

const Suite& Suite::of(std::uint16_t id) {
  // Never freed, since other threads may still have sessions while the process exits.
  static const auto& suites = *new std::vector<Suite>(available_suites());
  const auto found = std::ranges::find(suites, id, &Suite::id);
  if (found != suites.end()) return *found;
  throw std::runtime_error(
      fmt::format("a session has the TLS cipher suite {:#06x}, which is not available here", id));
}

}  // namespace holdfast::tls
