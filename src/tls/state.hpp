// One direction of an established session: its secret, its keys and its next sequence number.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>

namespace holdfast::tls {

struct Suite;

enum class Role : std::uint8_t { server, client };
constexpr Role peer_of(Role role) { return role == Role::server ? Role::client : Role::server; }

constexpr std::uint16_t kLongestPlaintext = 1 << 14;

template <std::size_t Size>
struct Secret : std::array<std::uint8_t, Size> {
  ~Secret() { explicit_bzero(this->data(), Size); }
};

struct RecordKeys {
  Secret<32> cipher{};
  Secret<12> iv{};
  Secret<48> mac{};
};

struct State {
  static constexpr std::size_t kMasterSize = 48;
  static constexpr std::size_t kRandomSize = 32;

  // Takes what save() wrote from the front. Throws std::runtime_error if it cannot be continued.
  static State load(std::string_view& saved, Role sender);
  // Appends. docs/ticket-format.md has the layout.
  void save(std::string& saved) const;

  // After close_notify, nothing is left to keep.
  [[nodiscard]] bool closed() const { return suite == nullptr; }
  // They are derived at the first call, so an idle session costs a successor no cryptography.
  const RecordKeys& keys();
  // RFC 8446, section 7.2. Nothing else ever lowers `sequence`.
  void update_secret();

  const Suite* suite = nullptr;
  std::uint64_t sequence = 0;
  std::uint16_t longest_plaintext = kLongestPlaintext;  // The client may have asked for less.
  Role sender = Role::server;
  bool tls13 = false;
  // In TLS 1.3 it begins with the sender's traffic secret. In TLS 1.2 it is the master secret, the
  // client's random and the server's random.
  Secret<kMasterSize + (2 * kRandomSize)> secret{};
  std::optional<RecordKeys> derived;
};

}  // namespace holdfast::tls
