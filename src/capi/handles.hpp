// What the opaque handles are.
#pragma once

#include <algorithm>
#include <deque>
#include <mutex>
#include <string>
#include <vector>

#include "capi/boundary.hpp"
#include "holdfast/holdfast.h"
#include "holdfast/owner.hpp"
#include "holdfast/server.hpp"
#include "holdfast/steps.hpp"

// NOLINTBEGIN(readability-identifier-naming): the C interface names them.
struct holdfast_options {
  holdfast::ServerOptions server;
  holdfast::StepOptions steps;
  std::uint64_t store_id = 0;
  bool observer = false;
  bool without_versions = false;
};

struct holdfast_framing {
  holdfast::Framing framing;
};

struct holdfast_session {
  holdfast::Session session;
};

struct holdfast_version_record {
  holdfast::VersionRecord record;
};

struct holdfast_owner {
  holdfast::Owner owner;
  std::mutex mutex;
  // From Events, until they are taken.
  std::deque<holdfast::Session> accepted;
  std::deque<holdfast::Session> connected;
};

struct holdfast_tls {
  holdfast::Tls tls;
};

struct holdfast_batch {
  std::vector<holdfast::ResumeRequest> requests;
};
// NOLINTEND(readability-identifier-naming)

namespace holdfast::capi {

// The server layer makes Servers and Connections of its own, so those handles are bare pointers.
inline holdfast_conn* handle_of(Connection* it) { return reinterpret_cast<holdfast_conn*>(it); }
inline holdfast_server* handle_of(Server* it) { return reinterpret_cast<holdfast_server*>(it); }

inline CommitOptions commit_options(unsigned flags) {
  allow_only(flags, HOLDFAST_INPUT_ENDED | HOLDFAST_REPLY_FOLLOWS);
  return {.input_ended = (flags & HOLDFAST_INPUT_ENDED) != 0,
          .reply_follows = (flags & HOLDFAST_REPLY_FOLLOWS) != 0};
}

inline holdfast_frame frame_of(const Frame& frame) {
  return {frame.message.data(), frame.message.size(), frame.body.data(), frame.body.size()};
}

inline std::vector<Key> keys_in(std::span<const std::byte> bytes) {
  if (bytes.empty() || bytes.size() % Key::kSize != 0) {
    throw std::invalid_argument("a key has 32 bytes");
  }
  std::vector<Key> keys(bytes.size() / Key::kSize);
  for (std::size_t i = 0; i < keys.size(); ++i) {
    std::ranges::copy(bytes.subspan(i * Key::kSize, Key::kSize), keys[i].bytes.begin());
  }
  return keys;
}

inline Key key_in(std::span<const std::byte> bytes) {
  if (bytes.size() != Key::kSize) throw std::invalid_argument("a key has 32 bytes");
  return keys_in(bytes).front();
}

inline void give_ticket(const Ticket& ticket, void* out) {
  std::ranges::copy(ticket.bytes(), &need(static_cast<std::byte*>(out)));
}

}  // namespace holdfast::capi
