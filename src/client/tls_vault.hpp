// Encrypts a Stream's TLS state, which is never handed to the application in any other form. It
// encrypts the output too, because the records of a snapshot that is rolled back or lost share
// their nonces with those that replace them, and a database's log may keep both.
#pragma once

#include <cstring>
#include <memory>
#include <span>
#include <string>

#include "base/cipher.hpp"
#include "client/stream_core.hpp"
#include "holdfast/stream.hpp"

namespace holdfast::client {

class TlsVault {
 public:
  struct Secrets {
    ~Secrets() { explicit_bzero(state.data(), state.size()); }
    [[nodiscard]] tls::SavedChannel view() const { return {state, certificate, unsent}; }

    std::string state;
    std::string certificate;
    std::string unsent;
  };

  // With no keys, it is for a Stream without TLS, and both calls do nothing.
  explicit TlsVault(std::span<const Key> keys);

  // Throws Errc::wrong_key, or Errc::damaged_ticket if the state was saved with other fields.
  // `output` comes with the snapshot's output, and is left with its records.
  Secrets open(const Snapshot& saved, StreamWindow& output);
  // Completes a snapshot that has all its other fields.
  Snapshot close(const StreamCore& core, Snapshot snapshot);

 private:
  std::unique_ptr<Cipher> cipher_;
};

}  // namespace holdfast::client
