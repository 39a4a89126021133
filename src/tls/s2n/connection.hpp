// An s2n-tls connection that reads from memory and writes to memory.
#pragma once

#include <s2n.h>

#include <memory>
#include <string_view>

#include "tls/engine.hpp"

namespace holdfast::tls {

// Describes this thread's last error.
std::string s2n_failure();
// Throws that as a std::runtime_error if `result` is negative.
void require(ssize_t result);

using S2nConfig = std::unique_ptr<s2n_config, decltype(&s2n_config_free)>;
// It has no certificate, trusts nobody, and lets its connections be serialized.
S2nConfig new_config();
std::shared_ptr<const Config> make_config(Role role, const TlsOptions& options);

class S2nConnection {
 public:
  S2nConnection(Role role, s2n_config* config);

  [[nodiscard]] s2n_connection* get() const { return connection_.get(); }
  // Call it before each use. With no `output`, nothing can be sent.
  void attach(std::string_view& input, StreamWindow* output) const;
  // As require(), for a call that read input, but false if it only needs more.
  [[nodiscard]] bool completed(ssize_t result) const;
  void deserialize(State& state) const;
  // This ends the connection, until it is wiped.
  void serialize(State& state) const;

 private:
  std::unique_ptr<s2n_connection, decltype(&s2n_connection_free)> connection_;
};

}  // namespace holdfast::tls
