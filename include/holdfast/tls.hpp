#pragma once

#include <filesystem>
#include <memory>
#include <string>

namespace holdfast {

namespace tls {
class Config;
struct Renewal;
}  // namespace tls

// Each file is PEM, DER, PKCS #7 or PKCS #12, with no password. One file may serve several options.
struct TlsOptions {
  // This end's certificate with its chain, in any order, and its private key. A server needs them.
  // A client presents them if it is asked to.
  std::filesystem::path certificate;
  std::filesystem::path private_key;
  // The authorities that may sign the peer's certificate. A server that has some requires a
  // certificate of every client. A client that has none trusts the system's. The file may also
  // have revocation lists, and a chain with a certificate that one of them names is refused.
  std::filesystem::path authorities;
  // For a client: the DNS name or IP address that the server's certificate must have. The default
  // is the IP address that was connected to. Write "CN=name" for a certificate that has the name
  // only as its common name.
  std::string server_name;
  // The versions and suites: "tls13", "modern" (the default), "cbc" or "legacy". See docs/tls.md.
  std::string policy;
  // For a client: takes the handshake as proof that the server has accepted its certificate, so no
  // acknowledged message is kept for the closed step. It is off because a later refusal then loses
  // messages without a trace. Set it for an upstream that never sends data, or that sends
  // neither tickets nor KeyUpdates. See journal/bugs/GR1-ticket-passes-for-acceptance.md.
  bool assume_acceptance = false;
};

// What a client has proved in its handshake. It is stored with the session.
struct ClientCertificate {
  std::string subject;      // As in RFC 4514, in UTF-8, such as "CN=till-7,O=Example".
  std::string fingerprint;  // The SHA-256 of the certificate, as 64 lowercase hexadecimal digits.

  friend bool operator==(const ClientCertificate&, const ClientCertificate&) = default;
};

// What handshakes need, read from its files. Copies share it, on any thread. A Server or Steps
// reads the files that have changed again whenever it begins to serve, as when a standby takes
// over.
class Tls {
 public:
  // Both throw std::invalid_argument for options or files that cannot work.
  static Tls server(const TlsOptions& options);
  static Tls client(const TlsOptions& options = {});

  [[nodiscard]] bool is_server() const;
  [[nodiscard]] const std::shared_ptr<const tls::Config>& config() const { return config_; }

 private:
  friend struct tls::Renewal;

  explicit Tls(std::shared_ptr<const tls::Config> config) : config_(std::move(config)) {}

  std::shared_ptr<const tls::Config> config_;
};

}  // namespace holdfast
