// One session's TLS, between the application's bytes and the two buffers that are saved.
//
// Those buffers hold records, as they are on the wire. So output that is sent again after a crash
// is the same ciphertext, and is never encrypted twice. Input is kept from the last point before
// the unconsumed bytes at which the state is known, and a successor decrypts it again.
#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/stream_window.hpp"
#include "holdfast/address.hpp"
#include "holdfast/tls.hpp"
#include "tls/state.hpp"
#include "tls/verdict.hpp"

namespace holdfast::tls {

class Handshake;
struct Decrypted;

// From Channel::save(), and the calls of these names. All are empty for a session without TLS.
struct SavedChannel {
  std::string_view state;
  std::string_view certificate;
  std::string_view unsent;
  Verdict verdict = Verdict::none_due;
};

class Channel {
 public:
  // For a new session. The first receive() starts its handshake.
  Channel(std::shared_ptr<const Config> config, const Address& peer, StreamWindow& input,
          StreamWindow& output);
  // Throws std::runtime_error if this installation cannot continue it.
  Channel(SavedChannel stored, StreamWindow& input, StreamWindow& output);
  ~Channel();

  // Whether the handshake has been completed. One that was loaded unfinished never will be.
  [[nodiscard]] bool established() const { return !received_.points.empty(); }
  // Why receive() or seal() returned false. After that they always do.
  [[nodiscard]] const std::string& failure() const { return failure_; }
  // Set if the peer must see no sign of that failure before this time.
  [[nodiscard]] std::optional<std::chrono::steady_clock::time_point> silent_until() const {
    return silent_until_;
  }

  // The client's fingerprint and then its subject, or nothing. Store it beside the saved state.
  [[nodiscard]] const std::string& certificate() const { return certificate_; }
  [[nodiscard]] std::optional<ClientCertificate> client_certificate() const;

  // A server whose TCP has acknowledged this much output may still refuse the session, and read
  // none of it. A refusal leaves this true.
  [[nodiscard]] bool may_be_refused(std::uint64_t acknowledged = 0) const;
  // Store it beside the saved state.
  [[nodiscard]] Verdict verdict() const { return verdict_; }
  // The caller keeps no output for the verdict, so the server is asked for no proof.
  void forgo_proof() { wants_proof_ = false; }
  // The input has ended with no alert.
  void note_fin();
  // These bytes follow the input, and came ahead of a reset. Only a failure() is taken from them.
  void take_last_records(std::string_view bytes);

  // Offsets count the application's bytes, unless they are said to be TCP's.

  // The first record lies at this TCP offset. REQUIRES: no input has been received.
  void begin_at(std::uint64_t offset) { taken_ = first_at_ = offset; }
  // Goes on with what has been added to the input.
  bool receive();
  [[nodiscard]] std::string_view input(std::uint64_t from) const {
    return received_.clear.from(std::min(from, received_.clear.end()));
  }
  [[nodiscard]] bool has_close_notify() const { return received_.closed(); }
  // The records that are kept are far larger than their data, as with padding. The peer must wait
  // until more is consumed, and be reset if no more can be.
  [[nodiscard]] bool is_bloated() const;
  // How much had been consumed when the state was saved.
  [[nodiscard]] std::uint64_t loaded_offset() const { return loaded_offset_; }
  // The TCP offset from which input is needed, once this much is consumed.
  [[nodiscard]] std::uint64_t needed_from(std::uint64_t consumed) const;
  void drop_input_before(std::uint64_t consumed);

  // These wait for seal(), so that many make one record.
  void send(std::string_view bytes) { sent_.clear.append(bytes); }
  void end_output() { ending_ = true; }
  [[nodiscard]] bool output_ended() const { return ending_; }
  // The end of the output counts as one byte, as a FIN does.
  [[nodiscard]] std::uint64_t sent() const { return sent_.clear.end() + (ending_ ? 1 : 0); }
  [[nodiscard]] std::uint64_t unsealed() const {
    return sent_.clear.end() - (established() ? sent_.points.back().clear : 0);
  }
  // Those bytes. Store what seal() has left of them beside the saved state.
  [[nodiscard]] std::string_view unsent() const {
    return sent_.clear.from(sent_.clear.end() - unsealed());
  }
  // Appends them to the output as records, if the handshake is complete.
  bool seal();
  [[nodiscard]] bool sealed_close_notify() const { return sent_.closed(); }
  // Whether the output from this TCP offset on has no more than close_notify.
  [[nodiscard]] bool only_close_notify_from(std::uint64_t offset) const;
  // Back to an earlier sent(). REQUIRES: no record of anything later is, or will become, durable.
  void roll_back(std::uint64_t offset);
  // The output is durable as far as this TCP offset.
  void confirm(std::uint64_t output_end);

  // Replaces `saved` with secrets, to be stored with the output and with the input from
  // needed_from(consumed) on. REQUIRES: nothing has been sent since seal().
  void save(std::uint64_t consumed, std::string& saved) const;

 private:
  using Clock = std::chrono::steady_clock;

  // A boundary between two records.
  struct Point {
    std::uint64_t wire = 0;  // Its TCP offset.
    std::uint64_t clear = 0;
    std::uint32_t key_updates = 0;  // How many that the peer requested, or were sent, before it.
    bool has_asked = false;         // We have requested one, in this process.
    State state;
  };
  struct Direction {
    [[nodiscard]] bool closed() const { return !points.empty() && points.back().state.closed(); }

    std::vector<Point> points;                   // In order. Empty until the handshake is complete.
    StreamWindow clear{0, {}, Dropped::zeroed};  // From the first point on.
  };

  template <typename Step>
  bool attempt(Step step);
  void shake_hands();
  void decrypt();
  bool decrypt_to_next_point();
  [[nodiscard]] bool asks_for_proof() const;
  void look_for_verdict(const Decrypted& found, std::uint64_t from);
  [[nodiscard]] std::vector<Point>::const_iterator point_before(std::uint64_t consumed) const;

  StreamWindow& input_;
  StreamWindow& output_;
  Direction received_;
  Direction sent_;
  std::unique_ptr<Handshake> handshake_;
  std::uint64_t taken_ = 0;  // The TCP offset up to which the input has been looked at.
  std::uint64_t first_at_ = 0;
  std::uint64_t loaded_offset_ = 0;
  std::uint32_t key_updates_ = 0;  // Requested by the peer.
  Clock::time_point began_ = Clock::now();
  Role role_ = Role::server;
  Verdict verdict_ = Verdict::none_due;
  bool wants_proof_ = true;
  bool finished_may_have_left_ = false;
  bool ending_ = false;
  std::string certificate_;
  std::string failure_;
  std::optional<Clock::time_point> silent_until_;
};

}  // namespace holdfast::tls
