// Certificates, and the handshakes that use them.
#include <arpa/inet.h>

#include <fstream>
#include <iterator>
#include <optional>
#include <stdexcept>

#include "tls/s2n/certificates.hpp"
#include "tls/s2n/connection.hpp"

namespace holdfast::tls {
namespace {

// Of the policies with both versions, the only one with no CBC suite and with the usual curves.
constexpr const char* kDefaultPolicy = "CloudFront-TLS-1-2-2021";

// Nothing if the name is no address.
std::optional<Address> address_in(const std::string& name) {
  Address address;
  const std::string as_ipv6 = name.find(':') == std::string::npos ? "::ffff:" + name : name;
  if (inet_pton(AF_INET6, as_ipv6.c_str(), address.ip.data()) != 1) return std::nullopt;
  return address;
}

std::string ip_of(const Address& address) {
  constexpr std::size_t kIpv4At = 12;
  std::array<char, INET6_ADDRSTRLEN> text{};
  const std::size_t at = address.family() == AF_INET ? kIpv4At : 0;
  return inet_ntop(address.family(), &address.ip[at], text.data(), text.size());
}

// s2n-tls offers these each name of a certificate, and verifies its chain itself.
std::uint8_t is_any_name(const char* /*name*/, std::size_t /*size*/, void* /*context*/) {
  return 1;
}

void require_option(bool holds, const std::string& otherwise) {
  if (!holds) throw std::invalid_argument("TLS: " + otherwise);
}

void require_usable(int result, const std::string& what) {
  if (result < 0) require_option(false, "cannot use " + what + ": " + s2n_failure());
}

std::string read_pem(const std::filesystem::path& path) {
  std::ifstream file(path);
  require_option(file && !std::filesystem::is_directory(path), "cannot read " + path.string());
  return {std::istreambuf_iterator<char>(file), {}};
}

std::string take_certificates(const std::string& text, const std::filesystem::path& path) {
  const std::optional<std::string> found = certificates_in(text);
  require_option(found.has_value(),
                 "cannot use " + path.string() + ": it has a damaged certificate");
  std::string pem = found.value_or("");
  require_option(!pem.empty(), "cannot use " + path.string() + ": it has no certificate");
  return pem;
}

class S2nHandshake final : public Handshake {
 public:
  S2nHandshake(std::shared_ptr<const Config> owner, s2n_config* config,
               const Revocations& revocations)
      : owner_(std::move(owner)), revocations_(revocations), connection_(owner_->role(), config) {
    require(s2n_connection_prefer_throughput(connection_.get()));
  }

  void expect_server(const std::string& name, const Address& peer) {
    const std::optional<Address> address = name.empty() ? peer : address_in(name);
    server_ = address ? ip_of(*address) : name;
    // s2n-tls checks the name that it sends, and RFC 6066 lets it send no address.
    if (!address) return require(s2n_set_server_name(connection_.get(), name.c_str()));
    require(s2n_connection_set_verify_host_callback(connection_.get(), is_any_name, nullptr));
  }

  bool advance(std::string_view& input, StreamWindow& output, State& established) override {
    connection_.attach(input, &output);
    s2n_blocked_status blocked{};
    if (!connection_.completed(s2n_negotiate(connection_.get(), &blocked))) return false;
    // Earlier versions chain their records through state that is not serialized.
    if (s2n_connection_get_actual_protocol_version(connection_.get()) < S2N_TLS12) {
      throw std::runtime_error("the peer has no version from TLS 1.2 on");
    }
    check_chain(connection_.get(), owner_->role(), revocations_);
    if (owner_->role() == Role::client) check_identity(connection_.get(), server_);
    connection_.serialize(established);
    return true;
  }

 private:
  std::shared_ptr<const Config> owner_;
  const Revocations& revocations_;  // The owner's.
  std::string server_;
  S2nConnection connection_;
};

class S2nSettings final : public Config {
 public:
  S2nSettings(Role role, const TlsOptions& options) : role_(role), name_(options.server_name) {
    require_option(options.certificate.empty() == options.private_key.empty(),
                   "a certificate and its private key go together");
    require_option(role == Role::client || !options.certificate.empty(),
                   "a server needs a certificate");
    require_option(role == Role::client || name_.empty(), "only a client takes a server's name");
    require_option(name_.size() <= UINT8_MAX, "the server's name is too long");
    const std::string policy = options.policy.empty() ? kDefaultPolicy : options.policy;
    require_usable(s2n_config_set_cipher_preferences(config_.get(), policy.c_str()),
                   "the policy " + policy);
    require(s2n_config_accept_max_fragment_length(config_.get()));
    if (!options.certificate.empty()) present(options.certificate, options.private_key);
    trust(options.authorities);
  }

  [[nodiscard]] Role role() const override { return role_; }

  [[nodiscard]] std::unique_ptr<Handshake> begin(const Address& peer) const override {
    auto handshake =
        std::make_unique<S2nHandshake>(shared_from_this(), config_.get(), revocations_);
    if (role_ == Role::client) handshake->expect_server(name_, peer);
    return handshake;
  }

 private:
  void present(const std::filesystem::path& certificate, const std::filesystem::path& key) {
    const std::string what = certificate.string() + " with " + key.string();
    const std::string chain = take_certificates(read_pem(certificate), certificate);
    std::string secret = read_pem(key);
    chain_.reset(s2n_cert_chain_and_key_new());
    const int result = s2n_cert_chain_and_key_load_pem(chain_.get(), chain.c_str(), secret.c_str());
    explicit_bzero(secret.data(), secret.size());
    require_usable(result, what);
    require_usable(s2n_config_add_cert_chain_and_key_to_store(config_.get(), chain_.get()), what);
  }

  void trust(const std::filesystem::path& authorities) {
    s2n_config* const config = config_.get();
    if (!authorities.empty()) {
      const std::string text = read_pem(authorities);
      const std::string pem = take_certificates(text, authorities);
      std::optional<Revocations> lists = revocations_in(text);
      require_option(lists.has_value(),
                     "cannot use " + authorities.string() + ": it has a damaged revocation list");
      revocations_ = std::move(lists).value_or(Revocations());
      require_usable(s2n_config_add_pem_to_trust_store(config, pem.c_str()), authorities.string());
    }
    if (role_ == Role::client) {
      if (authorities.empty()) {
        require_usable(s2n_config_load_system_certs(config), "the system's authorities");
      }
      require(s2n_config_set_client_auth_type(config, S2N_CERT_AUTH_OPTIONAL));
    } else if (!authorities.empty()) {
      require(s2n_config_set_client_auth_type(config, S2N_CERT_AUTH_REQUIRED));
      require(s2n_config_set_verify_host_callback(config, is_any_name, nullptr));
    }
  }

  Role role_;
  std::string name_;
  Revocations revocations_;
  std::unique_ptr<s2n_cert_chain_and_key, decltype(&s2n_cert_chain_and_key_free)> chain_{
      nullptr, s2n_cert_chain_and_key_free};
  S2nConfig config_ = new_config();
};

}  // namespace

std::shared_ptr<const Config> make_config(Role role, const TlsOptions& options) {
  return std::make_shared<S2nSettings>(role, options);
}

}  // namespace holdfast::tls
