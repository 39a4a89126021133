// What the library asks of its optional module, which alone links to s2n-tls. The two are built and
// installed together. Whatever fails in TLS throws std::runtime_error, and sends no alert.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <cstring>
#include <memory>
#include <stdexcept>
#include <string>
#include <string_view>

#include "base/stream_window.hpp"
#include "holdfast/address.hpp"
#include "holdfast/tls.hpp"

namespace holdfast::tls {

enum class Role : std::uint8_t { server, client };

// A connection as s2n-tls serializes it: its secrets, and its sequence numbers. A session has one
// for each direction, and only that direction's half of it is ever used.
struct State {
  ~State() { explicit_bzero(bytes.data(), bytes.size()); }

  // After close_notify, nothing is left to keep.
  [[nodiscard]] bool closed() const { return size == 0; }
  // The minor version follows eight bytes of format and the major version.
  [[nodiscard]] bool is_tls13() const { return !closed() && bytes[9] == 4; }

  std::array<std::uint8_t, 175> bytes{};
  std::uint8_t size = 0;
};

// A failure whose exact moment could tell the peer something about a secret, as with CBC padding.
struct LeakyFailure : std::runtime_error {
  LeakyFailure(const std::string& what, std::chrono::nanoseconds its_delay)
      : std::runtime_error(what), delay(its_delay) {}

  std::chrono::nanoseconds delay;  // Random. The peer must see no sign of the failure until then.
};

class Handshake {
 public:
  virtual ~Handshake() = default;
  // Takes what it needs from the front of `input`. True once it has set `established`.
  virtual bool advance(std::string_view& input, StreamWindow& output, State& established) = 0;
};

class Config : public std::enable_shared_from_this<Config> {
 public:
  virtual ~Config() = default;
  [[nodiscard]] virtual Role role() const = 0;
  [[nodiscard]] virtual std::unique_ptr<Handshake> begin(const Address& peer) const = 0;
};

struct Decrypted {
  std::uint32_t requested_updates = 0;  // One if any KeyUpdate asked for one in return.
  bool ends_with_data = false;          // The last record had application data.
};

struct Plaintext {
  std::string_view bytes;
  bool after_key_update = false;
  bool before_close_notify = false;
};

class Engine {
 public:
  // Throws std::invalid_argument.
  [[nodiscard]] virtual std::shared_ptr<const Config> configure(
      Role role, const TlsOptions& options) const = 0;
  // Both append to their last argument, and move `state` past those records, which are whole.
  virtual Decrypted decrypt(Role role, State& state, std::string_view records,
                            StreamWindow& clear) const = 0;
  virtual void encrypt(Role role, State& state, const Plaintext& clear,
                       StreamWindow& records) const = 0;

 protected:
  ~Engine() = default;
};

// Loads the module, once. Throws std::runtime_error if it is not installed.
const Engine& engine();
bool is_installed();

}  // namespace holdfast::tls

// The module's only export.
extern "C" [[gnu::visibility("default")]] const holdfast::tls::Engine* holdfast_tls_engine();
