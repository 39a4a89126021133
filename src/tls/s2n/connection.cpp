#include "tls/s2n/connection.hpp"

#include <cerrno>
#include <new>
#include <stdexcept>

namespace holdfast::tls {
namespace {

int receive_from(void* context, std::uint8_t* buffer, std::uint32_t size) {
  auto& input = *static_cast<std::string_view*>(context);
  if (input.empty()) {
    errno = EAGAIN;
    return -1;
  }
  const std::size_t count = input.copy(reinterpret_cast<char*>(buffer), size);
  input.remove_prefix(count);
  return static_cast<int>(count);
}

int send_to(void* context, const std::uint8_t* bytes, std::uint32_t size) try {
  if (context == nullptr) {
    errno = EPIPE;
    return -1;
  }
  static_cast<StreamWindow*>(context)->append({reinterpret_cast<const char*>(bytes), size});
  return static_cast<int>(size);
} catch (const std::bad_alloc&) {
  errno = ENOMEM;
  return -1;
}

// The names are OpenSSL's. Those of TLS 1.3, and the one for no suite yet, begin with "TLS_".
bool has_cbc_or_rsa_key_exchange(std::string_view suite) {
  const auto has = [&](std::string_view part) {
    return suite.find(part) != std::string_view::npos;
  };
  return !suite.starts_with("TLS_") && (!has("DHE") || (!has("GCM") && !has("CHACHA20")));
}

}  // namespace

std::string s2n_failure() { return s2n_strerror(s2n_errno, "EN"); }

void require(ssize_t result) {
  if (result < 0) throw std::runtime_error(s2n_failure());
}

S2nConfig new_config() {
  S2nConfig config(s2n_config_new_minimal(), s2n_config_free);
  require(config ? 0 : -1);
  require(s2n_config_set_serialization_version(config.get(), S2N_SERIALIZED_CONN_V1));
  return config;
}

S2nConnection::S2nConnection(Role role, s2n_config* config)
    : connection_(s2n_connection_new(role == Role::server ? S2N_SERVER : S2N_CLIENT),
                  s2n_connection_free) {
  require(connection_ ? 0 : -1);
  require(s2n_connection_set_config(get(), config));
}

void S2nConnection::attach(std::string_view& input, StreamWindow* output) const {
  // Otherwise s2n-tls sleeps for 10 to 30 s after a bad record, and all other sessions with it.
  require(s2n_connection_set_blinding(get(), S2N_SELF_SERVICE_BLINDING));
  require(s2n_connection_set_recv_cb(get(), receive_from));
  require(s2n_connection_set_recv_ctx(get(), &input));
  require(s2n_connection_set_send_cb(get(), send_to));
  require(s2n_connection_set_send_ctx(get(), output));
}

bool S2nConnection::completed(ssize_t result) const {
  if (result >= 0) return true;
  const int kind = s2n_error_get_type(s2n_errno);
  if (kind == S2N_ERR_T_BLOCKED) return false;
  const std::string failure = s2n_failure();
  const char* const suite = s2n_connection_get_cipher(get());
  if (kind != S2N_ERR_T_ALERT && suite != nullptr && has_cbc_or_rsa_key_exchange(suite)) {
    throw LeakyFailure(failure, std::chrono::nanoseconds(s2n_connection_get_delay(get())));
  }
  throw std::runtime_error(failure);
}

void S2nConnection::deserialize(State& state) const {
  require(s2n_connection_deserialize(get(), state.bytes.data(), state.size));
}

void S2nConnection::serialize(State& state) const {
  std::uint32_t size = 0;
  require(s2n_connection_serialization_length(get(), &size));
  require(s2n_connection_serialize(get(), state.bytes.data(), state.bytes.size()));
  state.size = static_cast<std::uint8_t>(size);
}

}  // namespace holdfast::tls
