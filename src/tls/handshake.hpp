// A handshake, which libssl makes in memory. It ends by handing over the session's secrets.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "base/stream_window.hpp"
#include "holdfast/address.hpp"
#include "tls/config.hpp"
#include "tls/state.hpp"
#include "tls/verdict.hpp"

namespace holdfast::tls {

// REQUIRES: an ExitGate around each call.
class Handshake {
 public:
  Handshake(std::shared_ptr<const Config> config, const Address& peer);
  Handshake(const Handshake&) = delete;
  Handshake& operator=(const Handshake&) = delete;

  // Takes what it needs from the front of `input`, and returns true once it is complete. Throws
  // std::runtime_error if it fails, and sends no alert.
  bool advance(std::string_view& input, StreamWindow& output);

  // These need a complete handshake.
  [[nodiscard]] const State& receiving() const { return receiving_; }
  [[nodiscard]] const State& sending() const { return sending_; }
  // As Channel::certificate().
  [[nodiscard]] std::string client_certificate() const;
  [[nodiscard]] Verdict verdict() const;

  // For Config. libssl gives the secrets of TLS 1.3 only as the lines of a key log.
  static void take_secret(const SSL* ssl, const char* line);

 private:
  void expect_server(const Address& peer);
  void send_flight(StreamWindow& output);
  void describe(State& state) const;
  [[noreturn]] void fail() const;
  [[nodiscard]] std::string complaint_about_certificate(long verdict) const;

  std::shared_ptr<const Config> config_;
  Kept<SSL, SSL_free> ssl_;
  std::string server_;  // The name or address that a client expects.
  State receiving_;
  State sending_;
  int secrets_taken_ = 0;
  bool certificate_requested_ = false;
};

}  // namespace holdfast::tls
