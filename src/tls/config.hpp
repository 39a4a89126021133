// One end's certificates and policy, as libssl takes them.
#pragma once

#include <openssl/ssl.h>

#include <string>

#include "holdfast/tls.hpp"
#include "tls/files.hpp"
#include "tls/openssl.hpp"
#include "tls/revocations.hpp"
#include "tls/state.hpp"

namespace holdfast::tls {

// A `server_name` that begins so may also be the common name of a certificate with no DNS names.
constexpr std::string_view kCommonName = "CN=";
// It ends a complaint about a weak key or signature.
constexpr const char* kOnlyLegacy = ", which only the policy `legacy` allows";

class Config {
 public:
  // With a `refusal`, every handshake fails for that reason. Throws std::invalid_argument.
  // REQUIRES: an ExitGate.
  Config(Role role, const TlsOptions& options, Files files = {}, std::string refusal = {});
  Config(const Config&) = delete;
  Config& operator=(const Config&) = delete;

  [[nodiscard]] Role role() const { return role_; }
  [[nodiscard]] SSL_CTX* context() const { return context_.get(); }
  [[nodiscard]] const TlsOptions& options() const { return options_; }
  [[nodiscard]] const Files& files() const { return files_; }
  [[nodiscard]] const std::string& refusal() const { return refusal_; }
  // Why it refuses the peers of an authority that no list names, if it does.
  [[nodiscard]] const std::string& doubt() const { return revocations_.doubt(); }
  [[nodiscard]] bool takes_common_name() const {
    return options_.server_name.starts_with(kCommonName);
  }
  // Without kCommonName.
  [[nodiscard]] const std::string& server_name() const { return server_name_; }

 private:
  static int verify(int good, X509_STORE_CTX* chain);
  void restrict_to_what_can_be_saved();
  void apply_policy(const std::string& name);
  void present(const std::filesystem::path& certificate, const std::filesystem::path& key);
  void trust(const std::filesystem::path& authorities);
  void expect_name(std::string_view name);

  Role role_;
  TlsOptions options_;
  Files files_;
  std::string refusal_;
  std::string server_name_;
  Revocations revocations_;
  Kept<SSL_CTX, SSL_CTX_free> context_;
};

}  // namespace holdfast::tls
