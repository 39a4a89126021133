// The records of an established session: data, alerts and the few messages that follow a handshake.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/stream_window.hpp"
#include "tls/state.hpp"

namespace holdfast::tls {

constexpr std::size_t kHeaderSize = 5;  // A type, a version and a 16-bit length.

// The record at the front, or nothing if it is not whole.
std::string_view first_record(std::string_view bytes);
// The length of the whole records at the front.
std::size_t whole_records(std::string_view bytes);

struct Decrypted {
  static constexpr std::uint64_t kNone = UINT64_MAX;

  // A state has no room for half a message. So this leaves out the last records, if they have only
  // the beginning of one. Give those again, with the rest.
  std::size_t size = 0;
  std::uint32_t updates_requested = 0;  // The KeyUpdates that asked for one in return.
  // How far the data had come at the first ticket, and at the first KeyUpdate that asks for none.
  std::uint64_t ticket_at = kNone;
  std::uint64_t key_update_at = kNone;
};

struct Plaintext {
  std::string_view bytes;
  bool after_key_update = false;
  bool asks_for_key_update = false;
  bool before_close_notify = false;
};

// Both append to their last argument, and move `state` past those records. REQUIRES: an ExitGate,
// and a state that is not closed.

// Throws std::runtime_error at a bad record, having appended the data of those before it. It stops
// early at the first boundary from `enough` on.
Decrypted decrypt(State& state, std::string_view records, StreamWindow& clear,
                  std::size_t enough = SIZE_MAX);
void encrypt(State& state, const Plaintext& clear, StreamWindow& records);

}  // namespace holdfast::tls
