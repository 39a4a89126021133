#include "tls/records.hpp"

#include <fmt/format.h>
#include <openssl/ssl.h>

#include <algorithm>
#include <stdexcept>

#include "tls/record_cipher.hpp"

namespace holdfast::tls {
namespace {

using namespace std::string_view_literals;

// RFC 8446, section 5.5, allows AES-GCM 2^24.5 records under one key.
constexpr std::uint64_t kRecordsForEachKey = 1 << 24;
constexpr std::size_t kMessageHeaderSize = 4;  // A type and a 24-bit length.
// The records of an unfinished message are kept, and decrypted again whenever another comes.
constexpr std::size_t kLongestUnfinished = std::size_t{128} << 10;

constexpr auto kKeyUpdate = "\x18\0\0\1\0"sv;
constexpr auto kKeyUpdateThatAsks = "\x18\0\0\1\1"sv;
constexpr auto kHelloRequest = "\0\0\0\0"sv;
constexpr auto kCloseNotify = "\1\0"sv;

void require(bool holds, const char* otherwise) {
  if (!holds) throw std::runtime_error(otherwise);
}

// Throws for any alert but that and user_canceled, which Java sends ahead of its close_notify.
// Only TLS 1.2 lets a record have several (RFC 5246, section 6.2.1).
bool has_close_notify(const State& state, std::string_view alerts) {
  require(state.tls13 ? alerts.size() == 2 : !alerts.empty() && alerts.size() % 2 == 0,
          "an alert is not alone and whole in its record");
  for (; !alerts.empty(); alerts.remove_prefix(2)) {
    const auto description = static_cast<std::uint8_t>(alerts[1]);
    if (description == SSL_AD_CLOSE_NOTIFY && alerts.size() == 2) return true;
    if (description == SSL_AD_USER_CANCELLED) continue;
    throw std::runtime_error(fmt::format("the peer sent the alert {} ({})", description,
                                         SSL_alert_desc_string_long(description)));
  }
  return false;
}

// Whether these bytes begin with a message that a client may ignore, or with a part of one: a
// ticket (RFC 8446, section 4.6.1), or an offer to renegotiate (RFC 5246, section 7.4.1.1).
bool can_be_ignored(const State& state, std::string_view messages) {
  if (state.sender != Role::server) return false;
  return state.tls13 ? messages.front() == SSL3_MT_NEWSESSION_TICKET
                     : kHelloRequest.starts_with(messages.substr(0, kMessageHeaderSize));
}

// Removes the whole messages, and notes them in `found`. They follow the data up to `data_end`.
void take_messages(const State& state, RecordCipher& cipher, std::string& messages,
                   std::uint64_t data_end, Decrypted& found) {
  std::string_view rest = messages;
  while (rest.size() >= kMessageHeaderSize && can_be_ignored(state, rest)) {
    const std::size_t size = kMessageHeaderSize + number_in(rest.substr(1, 3));
    if (size > rest.size()) break;
    rest.remove_prefix(size);
    if (state.tls13) found.ticket_at = std::min(found.ticket_at, data_end);
  }
  // RFC 8446, section 5.1: a KeyUpdate ends its record.
  const bool asks = rest == kKeyUpdateThatAsks;
  if (state.tls13 && (asks || rest == kKeyUpdate)) {
    cipher.update_key();
    if (!asks) found.key_update_at = std::min(found.key_update_at, data_end);
    rest = ""sv;
  }
  require(
      rest.empty() || can_be_ignored(state, rest) || (state.tls13 && kKeyUpdate.starts_with(rest)),
      "the peer renegotiates, or sent another message that cannot follow the handshake");
  messages.erase(0, messages.size() - rest.size());
  found.updates_requested += asks ? 1 : 0;
}

}  // namespace

std::string_view first_record(std::string_view bytes) {
  if (bytes.size() < kHeaderSize) return {};
  const std::size_t size = kHeaderSize + number_in(bytes.substr(3, 2));
  return bytes.substr(0, size <= bytes.size() ? size : 0);
}

std::size_t whole_records(std::string_view bytes) {
  std::size_t whole = 0;
  while (const std::size_t size = first_record(bytes.substr(whole)).size()) whole += size;
  return whole;
}

Decrypted decrypt(State& state, std::string_view records, StreamWindow& clear, std::size_t enough) {
  State ahead = state;
  RecordCipher cipher(ahead);
  std::string unfinished;
  Decrypted found;
  std::size_t at = 0;
  while (const std::size_t size = first_record(records.substr(at)).size()) {
    const auto [type, bytes] = cipher.open(records.substr(at, size));
    at += size;
    if (type == ContentType::handshake) {
      require(!bytes.empty(), "a handshake record is empty");
      take_messages(ahead, cipher, unfinished.append(bytes), clear.end(), found);
    } else if (!unfinished.empty()) {
      throw std::runtime_error("a handshake message is interrupted");
    } else if (type == ContentType::data) {
      clear.append(bytes);
    } else if (type != ContentType::alert) {
      throw std::runtime_error("a record has a type that cannot follow the handshake");
    } else if (has_close_notify(ahead, bytes)) {
      state = {};
      found.size = at;
      break;
    }
    if (!unfinished.empty()) {
      require(at - found.size <= kLongestUnfinished, "a handshake message is too long");
      continue;
    }
    state = ahead;
    found.size = at;
    if (at >= enough) break;
  }
  return found;
}

void encrypt(State& state, const Plaintext& clear, StreamWindow& records) {
  RecordCipher cipher(state);
  for (std::size_t at = 0; at < clear.bytes.size(); at += state.longest_plaintext) {
    const bool asked = at == 0 && clear.after_key_update;
    if (state.tls13 && (asked || state.sequence >= kRecordsForEachKey)) {
      cipher.seal({ContentType::handshake, kKeyUpdate}, records);
      cipher.update_key();
    }
    if (state.tls13 && at == 0 && clear.asks_for_key_update) {
      cipher.seal({ContentType::handshake, kKeyUpdateThatAsks}, records);
      cipher.update_key();
    }
    cipher.seal({ContentType::data, clear.bytes.substr(at, state.longest_plaintext)}, records);
  }
  if (!clear.before_close_notify) return;
  cipher.seal({ContentType::alert, kCloseNotify}, records);
  state = {};
}

}  // namespace holdfast::tls
