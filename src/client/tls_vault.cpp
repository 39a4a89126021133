#include "client/tls_vault.hpp"

#include <fmt/format.h>

#include "tls/numbers.hpp"

namespace holdfast::client {
namespace {

// docs/ticket-format.md has the layout. Format 1 is a bare state, beside output that is bare too.
constexpr std::uint8_t kFormat = 2;

std::string_view take_sized(std::string_view& bytes) {
  const auto size = tls::take<std::uint32_t>(bytes);
  return tls::take(bytes, size);
}

// The version record vouches for the version alone. An older state beside it would repeat nonces.
std::string context_of(const Snapshot& snapshot) {
  return fmt::format("{:016x}{:016x}", snapshot.ticket.id(), snapshot.version);
}

}  // namespace

TlsVault::TlsVault(std::span<const Key> keys) {
  if (!keys.empty()) cipher_ = std::make_unique<Cipher>(Keys(keys[0], keys.subspan(1)), "tls");
}

TlsVault::Secrets TlsVault::open(const Snapshot& saved, StreamWindow& output) {
  if (saved.tls.empty()) return {};
  if (const KeyId key = Cipher::key_of(saved.tls); !cipher_->keys().can_read(key)) {
    throw std::system_error(Errc::wrong_key,
                            fmt::format("the TLS state is encrypted with the key {:08x}", key));
  }
  const auto decrypt = [&](std::string_view encrypted, std::string_view context, std::string& out) {
    if (cipher_->decrypt(encrypted, context, out)) return;
    throw std::system_error(Errc::damaged_ticket, "the TLS state is not that of this snapshot");
  };
  Secrets whole;
  decrypt(saved.tls, context_of(saved), whole.state);
  std::string_view rest = whole.state;
  if (tls::take<std::uint8_t>(rest) != kFormat) return whole;

  const std::string_view certificate = take_sized(rest);
  std::string records;
  decrypt(std::string(output.view()).append(take_sized(rest)), {}, records);
  std::string unsent = records.substr(std::min(output.size(), records.size()));
  records.resize(records.size() - unsent.size());
  output = StreamWindow(output.begin(), std::move(records), Dropped::zeroed);
  return {std::string(rest), std::string(certificate), std::move(unsent)};
}

Snapshot TlsVault::close(const StreamCore& core, Snapshot snapshot) {
  if (!cipher_) return snapshot;
  // The output keeps its length, which is part of the session's position. So what could not be
  // sealed ends up in the trailer.
  const std::size_t length = snapshot.output.size();
  cipher_->encrypt(snapshot.output.append(core.unsent()), 0, {});
  const std::string trailer = snapshot.output.substr(length);
  snapshot.output.resize(length);

  tls::put(snapshot.tls, kFormat);
  for (const std::string* const part : {&core.certificate_to_save(), &trailer}) {
    tls::put<std::uint32_t>(snapshot.tls, part->size());
    snapshot.tls += *part;
  }
  Secrets secrets;
  core.save_tls(secrets.state);
  // With room to be encrypted in place, so that no copy is left behind.
  snapshot.tls.reserve(snapshot.tls.size() + secrets.state.size() + Cipher::kOverhead);
  cipher_->encrypt(snapshot.tls.append(secrets.state), 0, context_of(snapshot));
  return snapshot;
}

}  // namespace holdfast::client
