// An application that acts unprompted, which the reference gateway never does: it greets, pushes on
// a timer and relays to an upstream. Nothing that it sends would be the same if it were made twice.

#include <endian.h>
#include <isa-l/crc.h>
#include <sys/random.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <csignal>
#include <cstring>

#include "application/messages.hpp"
#include "base/check.hpp"
#include "base/descriptors.hpp"
#include "big_endian.hpp"
#include "holdfast/server.hpp"
#include "terminals/replies.hpp"

namespace drill {
namespace {

using holdfast::Connection;

constexpr std::chrono::milliseconds kUpstreamPoll{200};

struct State {
  std::uint32_t requests = 0;
  std::uint32_t pushes = 0;
  std::uint32_t input_crc = 0;
  std::uint32_t output_crc = 0;
  std::uint64_t reply_bytes = 0;
  std::uint64_t upstream = 0;  // The session that owes an approval, or zero.
  std::uint64_t input_ended = 0;
};

template <typename T>
std::string_view bytes_of(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

template <typename T>
T from_bytes(std::string_view bytes) {
  T value{};
  bytes.copy(reinterpret_cast<char*>(&value), sizeof value);
  return value;
}

const std::uint8_t* octets(std::string_view bytes) {
  return reinterpret_cast<const std::uint8_t*>(bytes.data());
}

std::uint64_t fresh_nonce() {
  std::uint64_t nonce = 0;
  holdfast::check(getrandom(&nonce, sizeof nonce, 0), "draw a nonce");
  return nonce;
}

// A connection with its state, which is stored when this goes.
class Party {
 public:
  explicit Party(Connection& of) : connection(of), state(from_bytes<State>(of.state())) {}
  Party(const Party&) = delete;
  Party& operator=(const Party&) = delete;
  ~Party() {
    if (bytes_of(state) != connection.state()) connection.set_state(bytes_of(state));
  }

  void send(std::string_view bytes) {
    state.output_crc = crc32_gzip_refl(state.output_crc, octets(bytes), bytes.size());
    connection.send(bytes);
  }
  void push() {
    send_message(kPushBit | state.pushes++, state.output_crc, fresh_nonce(), kPushBytes);
  }
  void reply(std::uint64_t nonce) {
    send_message(state.requests++, state.input_crc, nonce, state.reply_bytes);
  }

  Connection& connection;
  State state;

 private:
  void send_message(std::uint64_t number, std::uint32_t crc, std::uint64_t nonce,
                    std::size_t length) {
    std::vector<std::uint64_t> words{htobe64(number << 32 | crc), htobe64(nonce)};
    for (; words.size() * 8 < length; nonce += kWordStep) words.push_back(htole64(nonce));
    send({reinterpret_cast<const char*>(words.data()), length});
  }
};

struct Application {
  bool speaks_first = false;
  unsigned push_ms = 0;
  bool relays = false;

  void on_open(Connection& connection) const {
    if (connection.outbound()) return;
    if (speaks_first) Party(connection).push();
    if (push_ms != 0) connection.set_timer(std::chrono::milliseconds(push_ms));
  }

  void on_timer(Connection& connection) const {
    if (!connection.can_send()) return;
    Party terminal(connection);
    // Nobody can tell whether that payment was made, so it must not be sent again.
    if (terminal.state.upstream != 0 && !connection.server().find(terminal.state.upstream)) {
      return connection.abort();
    }
    if (push_ms != 0) {
      if (connection.room() > 0) terminal.push();
      connection.set_timer(std::chrono::milliseconds(push_ms));
    }
    if (terminal.state.upstream != 0) return poll_upstream(connection);
    connection.pause_input(false);
  }

  void poll_upstream(Connection& connection) const {
    if (push_ms == 0) connection.set_timer(kUpstreamPoll);
  }

  // A terminal has one payment under way at most. Its later requests wait, acknowledged.
  std::size_t on_request(Connection& connection, std::string_view input) const {
    if (input.size() < kHeaderBytes) return 0;
    const auto length = load_big_endian<std::uint32_t>(octets(input));
    if (length < kHeaderBytes) {
      connection.abort();
      return 0;
    }
    if (input.size() < length) return 0;
    Party terminal(connection);
    State& state = terminal.state;
    Connection* const upstream = relays ? connection.server().upstream() : nullptr;
    if (relays) poll_upstream(connection);
    if (relays && (state.upstream != 0 || upstream == nullptr || !upstream->can_send())) {
      connection.pause_input(true);
      return 0;
    }
    state.input_crc = crc32_gzip_refl(state.input_crc, octets(input), length);
    state.reply_bytes = load_big_endian<std::uint64_t>(octets(input) + 8);
    if (upstream == nullptr) {
      terminal.reply(fresh_nonce());
    } else {
      Party bank(*upstream);
      bank.send(bytes_of(Payment{connection.id(), fresh_nonce(), terminal_key(connection.peer()),
                                 state.requests, state.input_crc, bank.state.output_crc}));
      state.upstream = upstream->id();
    }
    return length;
  }

  static std::size_t on_approval(Connection& upstream, std::string_view input) {
    if (input.size() < sizeof(Approval)) return 0;
    const auto approval = from_bytes<Approval>(input);
    Connection* const connection = upstream.server().find(approval.session);
    if (connection != nullptr && connection->can_send()) {
      Party terminal(*connection);
      terminal.state.upstream = 0;
      terminal.reply(approval.code);  // The terminal notices one that it did not wait for.
      connection->pause_input(false);
      if (terminal.state.input_ended != 0) connection->close();
    }
    return sizeof approval;
  }

  static void on_end(Connection& connection) {
    Party party(connection);
    party.state.input_ended = 1;
    if (party.state.upstream == 0) connection.close();
  }

  [[nodiscard]] holdfast::Handler handler() const {
    holdfast::Handler handler;
    handler.on_input = [this](Connection& connection, std::string_view input) {
      return connection.outbound() ? on_approval(connection, input) : on_request(connection, input);
    };
    handler.on_open = [this](Connection& connection) { on_open(connection); };
    handler.on_timer = [this](Connection& connection) { on_timer(connection); };
    handler.on_end = on_end;
    return handler;
  }
};

}  // namespace
}  // namespace drill

int main(int argc, char** argv) try {
  drill::Application application;
  holdfast::ServerOptions options;
  std::string listen;
  std::string upstream;
  unsigned workers = 1;

  CLI::App app("What holdfast-drill runs for a scenario that has an [application].");
  app.add_option("--listen", listen)->required();
  app.add_option("--dir", options.directory)->required();
  app.add_option("--workers", workers);
  app.add_flag("--plain", options.plain);
  app.add_flag("--accept-loss", options.accept_loss);
  app.add_flag_callback("--standby", [&] { options.if_taken = holdfast::IfTaken::stand_by; });
  app.add_flag_callback("--take-over", [&] { options.if_taken = holdfast::IfTaken::take_over; });
  app.add_flag("--speak-first", application.speaks_first);
  app.add_option("--push-ms", application.push_ms);
  app.add_option("--upstream", upstream);
  CLI11_PARSE(app, argc, argv);

  options.listen = holdfast::Address::parse(listen);
  application.relays = !upstream.empty();
  if (application.relays) options.upstreams = {holdfast::Address::parse(upstream)};
  std::signal(SIGPIPE, SIG_IGN);
  holdfast::use_hard_descriptor_limit();
  return holdfast::serve(options, application.handler(), workers);
} catch (const std::exception& error) {
  std::fprintf(stderr, "drill-application: %s\n", error.what());
  return 1;
}
