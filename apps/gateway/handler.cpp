#include "handler.hpp"

#include <endian.h>
#include <fmt/format.h>
#include <isa-l/crc.h>
#include <sys/random.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>

#include "base/check.hpp"

namespace gateway {
namespace {

using holdfast::Connection;

constexpr std::size_t kHeaderSize = 16;
constexpr std::uint32_t kLongestFrame = 1 << 20;
constexpr std::uint64_t kWordStep = 0x9E3779B97F4A7C15;

struct RequestHeader {
  std::uint32_t frame_length;
  std::uint32_t zero;
  std::uint64_t reply_length;
};

struct ReplyHeader {
  std::uint32_t number;
  std::uint32_t crc;
  std::uint64_t nonce;
};

// A session's durable state. The nonce is kept only to make the part of a long reply that has not
// been made yet; what has been made comes back from the store.
struct State {
  std::uint32_t requests = 0;
  std::uint32_t crc = 0;
  std::uint64_t next_word = 0;
  std::uint64_t body_left = 0;
};
// Between replies the rest is not needed.
constexpr std::size_t kIdleStateSize = offsetof(State, next_word);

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

// Whatever follows the State is ballast, which stands for a real application's larger state.
void save(Connection& connection, State state) {
  if (state.body_left == 0) state.next_word = 0;
  if (connection.state().size() <= sizeof state) {
    connection.set_state(
        bytes_of(state).substr(0, state.body_left > 0 ? sizeof state : kIdleStateSize));
    return;
  }
  thread_local std::string whole;
  whole.assign(bytes_of(state)).append(connection.state().substr(sizeof state));
  connection.set_state(whole);
}

// Gives the header in host order, or nothing if it is malformed.
std::optional<RequestHeader> parse_header(std::string_view bytes) {
  auto header = from_bytes<RequestHeader>(bytes);
  header.frame_length = be32toh(header.frame_length);
  header.reply_length = be64toh(header.reply_length);
  const bool sound = header.frame_length >= kHeaderSize && header.frame_length <= kLongestFrame &&
                     header.zero == 0 && header.reply_length >= kHeaderSize;
  return sound ? std::optional(header) : std::nullopt;
}

std::uint64_t fresh_nonce() {
  thread_local std::array<std::uint64_t, 32> pool;  // 256 bytes, which getrandom never cuts short.
  thread_local std::size_t left = 0;
  if (left == 0) {
    holdfast::check(getrandom(pool.data(), sizeof pool, 0), "draw nonces");
    left = pool.size();
  }
  return pool[--left];
}

// Sends as much of the reply's body as there is room for, in whole words until the last.
void continue_reply(Connection& connection, State& state) {
  std::array<std::uint64_t, 4096> words;  // NOLINT(*-member-init): filled before use.
  while (state.body_left > 0 && connection.room() > 0) {
    const std::size_t length = std::min<std::uint64_t>(state.body_left, sizeof words);
    const std::size_t count = (length + sizeof words[0] - 1) / sizeof words[0];
    std::uint64_t word = state.next_word;
    for (std::size_t i = 0; i < count; ++i, word += kWordStep) words[i] = htole64(word);
    connection.send(bytes_of(words).substr(0, length));
    state.next_word = word;
    state.body_left -= length;
  }
}

// Not called while a reply is unfinished: that leaves the session without room.
std::size_t on_input(Connection& connection, std::string_view input) {
  if (input.size() < kHeaderSize) return 0;
  const auto header = parse_header(input);
  if (!header) {
    connection.abort();
    return 0;
  }
  if (input.size() < header->frame_length) return 0;
  const std::string_view frame = input.substr(0, header->frame_length);
  connection.append_record(frame);

  auto state = from_bytes<State>(connection.state());
  state.crc = crc32_gzip_refl(state.crc, reinterpret_cast<const unsigned char*>(frame.data()),
                              frame.size());
  state.next_word = fresh_nonce();
  state.body_left = header->reply_length - kHeaderSize;
  const ReplyHeader reply{htobe32(state.requests++), htobe32(state.crc), htobe64(state.next_word)};
  connection.send(bytes_of(reply));
  continue_reply(connection, state);
  save(connection, state);
  return frame.size();
}

void on_drain(Connection& connection) {
  auto state = from_bytes<State>(connection.state());
  if (state.body_left == 0) return;
  continue_reply(connection, state);
  save(connection, state);
}

// Stands in for the back end: every record is one whole request, and none is missing.
class BackEnd {
 public:
  std::size_t operator()(std::span<const holdfast::Record> records) {
    std::size_t bad = 0;
    for (const holdfast::Record& record : records) {
      const auto header = parse_header(record.bytes);
      const bool in_order = !next_ || *next_ == record.number;
      const bool whole = header && header->frame_length == record.bytes.size();
      const bool lost = record.damaged && record.bytes.empty();
      if (lost) {
        fmt::print(stderr, "holdfast-gateway: lost record {} of store {:x}\n", record.number,
                   record.store_id);
      }
      bad += (whole || lost) && in_order ? 0 : 1;
      next_ = record.number + 1;
    }
    if (bad > 0) {
      fmt::print(stderr,
                 "holdfast-gateway: {} damaged records among numbers {} to {} of store {:x}\n", bad,
                 records.front().number, records.back().number, records.front().store_id);
    }
    return records.size();
  }

 private:
  std::optional<std::uint64_t> next_;
};

}  // namespace

holdfast::Handler make_handler(std::size_t state_bytes) {
  holdfast::Handler handler{.on_input = on_input, .on_drain = on_drain, .on_records = BackEnd()};
  if (state_bytes > sizeof(State)) {
    std::string first(bytes_of(State{}));
    first.resize(state_bytes, '.');
    handler.on_open = [first](Connection& connection) { connection.set_state(first); };
  }
  return handler;
}

}  // namespace gateway
