// The records of established sessions. Serializing ends an s2n-tls connection, and every use has to
// be saved, so no session keeps one: each call deserializes into its thread's, and wipes that
// again.
#include <openssl/engine.h>
#include <s2n.h>
#include <sys/prctl.h>
#include <sys/single_threaded.h>

#include <cstdlib>
#include <optional>
#include <stdexcept>

#include "base/check.hpp"
#include "tls/records.hpp"
#include "tls/s2n/connection.hpp"

// For the counts of key updates. Unlike s2n.h, it does not say that it is C.
extern "C" {
#include <s2n/unstable/ktls.h>
}

namespace holdfast::tls {
namespace {

constexpr std::size_t kLongestPlaintext = std::size_t{16} << 10;
// RFC 8446, section 5.2: how every record of TLS 1.3 begins once the handshake is over. s2n-tls
// does not insist. It would take a forged close_notify in clear text, and skip a record whose type
// had been changed on the way.
constexpr std::string_view kProtectedRecord = "\x17\x03\x03";

constexpr char kAlert = 21;

// s2n-tls's own allocator locks the pages of each buffer, which makes a call five times as slow.
void use_malloc() {
  const auto nothing = [] { return 0; };
  const auto allocate = [](void** memory, std::uint32_t size, std::uint32_t* allocated) {
    *memory = std::malloc(size);
    *allocated = size;
    return *memory != nullptr ? 0 : -1;
  };
  const auto release = [](void* memory, std::uint32_t /*size*/) {
    std::free(memory);
    return 0;
  };
  require(s2n_mem_set_callbacks(nothing, nothing, allocate, release));
}

// s2n_init() makes its generator libcrypto's too, for the whole process. The application's own use
// of libcrypto should not change because TLS is on.
void restore_random_numbers() {
  ENGINE* const generator = ENGINE_get_default_RAND();
  if (generator == nullptr) return;
  if (std::string_view(ENGINE_get_id(generator)) == "s2n_rand") {
    RAND_set_rand_engine(nullptr);
    ENGINE_unregister_RAND(generator);
    ENGINE_remove(generator);
    ENGINE_finish(generator);  // s2n-tls's own reference.
  }
  ENGINE_finish(generator);
}

// s2n_init() spends 40 ms of a restart on parsing the system's authorities, for a configuration
// that is never used. Only the environment can prevent that, and only without other threads.
void initialize() {
  constexpr const char* kVariable = "SSL_CERT_FILE";
  const bool hide = __libc_single_threaded != 0;
  const char* const given = std::getenv(kVariable);
  const std::optional<std::string> before = given != nullptr ? std::optional(given) : std::nullopt;
  use_malloc();
  require(s2n_disable_atexit());  // Other threads may be using it then.
  if (hide) setenv(kVariable, "/dev/null", 1);
  const int result = s2n_init();
  if (hide) before ? setenv(kVariable, before->c_str(), 1) : unsetenv(kVariable);
  require(result);
  restore_random_numbers();
}

// This thread's connection, for as long as it holds one session's secrets.
class Borrowed {
 public:
  Borrowed(Role role, s2n_config* config) : slot_(slot_for(role)) {
    if (!slot_) slot_.emplace(role, config);
  }
  Borrowed(const Borrowed&) = delete;
  Borrowed& operator=(const Borrowed&) = delete;
  ~Borrowed() {
    if (s2n_connection_wipe(slot_->get()) < 0) slot_.reset();
  }

  const S2nConnection& operator*() const { return *slot_; }
  const S2nConnection* operator->() const { return &*slot_; }

 private:
  static std::optional<S2nConnection>& slot_for(Role role) {
    thread_local std::array<std::optional<S2nConnection>, 2> slots;
    return slots[role == Role::server ? 0 : 1];
  }

  std::optional<S2nConnection>& slot_;
};

// s2n-tls does not say whether a KeyUpdate asked for one in return, but answers it before its next
// record. That record's nonce may have been used, so it must go nowhere.
bool owes_key_update(const S2nConnection& connection) {
  std::uint8_t sent = 0;
  std::uint8_t received = 0;
  require(s2n_connection_get_key_update_counts(connection.get(), &sent, &received));
  if (received == 0) return false;
  StreamWindow discarded{0, {}, Dropped::zeroed};
  require(s2n_connection_set_send_ctx(connection.get(), &discarded));
  s2n_blocked_status blocked{};
  require(s2n_send(connection.get(), "", 1, &blocked));
  require(s2n_connection_set_send_ctx(connection.get(), nullptr));
  require(s2n_connection_get_key_update_counts(connection.get(), &sent, &received));
  return sent > 0;
}

class S2nEngine final : public Engine {
 public:
  S2nEngine() {
    // Secrets pass through stacks, registers and libcrypto's heap, so no part of a dump is safe.
    check(prctl(PR_SET_DUMPABLE, 0), "turn core dumps off");
    initialize();
    config_ = new_config().release();
  }

  [[nodiscard]] std::shared_ptr<const Config> configure(Role role,
                                                        const TlsOptions& options) const override {
    return make_config(role, options);
  }

  // This state's sequence number for sending is out of date, so it is given nowhere to send to.
  Decrypted decrypt(Role role, State& state, std::string_view records,
                    StreamWindow& clear) const override {
    const Borrowed connection(role, config_);
    connection->attach(records, nullptr);
    connection->deserialize(state);
    const std::size_t given = records.size();
    if (s2n_connection_get_actual_protocol_version(connection->get()) == S2N_TLS13) {
      records = records.substr(0, whole_records(records, kProtectedRecord));
    }
    const bool all_protected = records.size() == given;
    const bool has_alert = has_record_of_type(records, kAlert);
    std::array<char, kLongestPlaintext> buffer;  // NOLINT(*-member-init): filled by s2n-tls.
    ssize_t count = -1;
    while (count != 0 && (!records.empty() || s2n_peek(connection->get()) > 0)) {
      s2n_blocked_status blocked{};
      count = s2n_recv(connection->get(), buffer.data(), buffer.size(), &blocked);
      if (!connection->completed(count)) break;
      clear.append({buffer.data(), static_cast<std::size_t>(count)});
      explicit_bzero(buffer.data(), count);
    }
    if (count != 0 && !all_protected) throw std::runtime_error("a record is not protected");
    // Every whole alert ends the input or fails. A state would leave out the first half of one.
    if (count != 0 && has_alert) throw std::runtime_error("an alert is split over two records");
    const bool requested = count != 0 && owes_key_update(*connection);
    if (count == 0) {
      state = {};
    } else {
      connection->serialize(state);
    }
    return {.requested_updates = requested ? 1U : 0U, .ends_with_data = count > 0};
  }

  void encrypt(Role role, State& state, const Plaintext& clear,
               StreamWindow& records) const override {
    const Borrowed connection(role, config_);
    std::string_view no_input;
    connection->attach(no_input, &records);
    connection->deserialize(state);
    if (clear.after_key_update) {
      require(s2n_connection_request_key_update(connection->get(), S2N_KEY_UPDATE_NOT_REQUESTED));
    }
    s2n_blocked_status blocked{};
    // It takes everything, since memory never blocks.
    if (!clear.bytes.empty()) {
      require(s2n_send(connection->get(), clear.bytes.data(), std::ssize(clear.bytes), &blocked));
    }
    if (!clear.before_close_notify) return connection->serialize(state);
    require(s2n_shutdown_send(connection->get(), &blocked));
    state = {};
  }

 private:
  s2n_config* config_;  // Never freed: any thread may keep a connection until the process ends.
};

}  // namespace
}  // namespace holdfast::tls

const holdfast::tls::Engine* holdfast_tls_engine() {
  static const holdfast::tls::S2nEngine engine;
  return &engine;
}
