#pragma once

#include <filesystem>
#include <memory>
#include <string>

namespace holdfast {

namespace tls {
class Config;
}  // namespace tls

// All files are PEM.
struct TlsOptions {
  // This end's certificate, followed by its chain, and its private key. A server needs them. A
  // client presents them if it is asked to.
  std::filesystem::path certificate;
  std::filesystem::path private_key;
  // The authorities that may sign the peer's certificate. A server that has some requires a
  // certificate of every client. A client that has none trusts the system's. The file may also
  // have revocation lists, and a chain with a certificate that one of them names is refused.
  std::filesystem::path authorities;
  // For a client: the DNS name or IP address that the server's certificate must have. The default
  // is the IP address that was connected to.
  std::string server_name;
  // The name of one of s2n-tls's security policies. The default allows TLS 1.2 and 1.3, with ECDHE
  // and with AES-GCM or ChaCha20-Poly1305. No policy enables a version before 1.2.
  std::string policy;
};

// What handshakes need, read from its files once. Copies share it, on any thread.
class Tls {
 public:
  // Both throw std::invalid_argument for options or files that cannot work, and std::runtime_error
  // if the optional library that has TLS is not installed.
  static Tls server(const TlsOptions& options);
  static Tls client(const TlsOptions& options = {});

  [[nodiscard]] bool is_server() const;
  [[nodiscard]] const std::shared_ptr<const tls::Config>& config() const { return config_; }

 private:
  explicit Tls(std::shared_ptr<const tls::Config> config) : config_(std::move(config)) {}

  std::shared_ptr<const tls::Config> config_;
};

}  // namespace holdfast
