// The rules that keep one session's two streams exact across crashes. Stream and the server layer
// both stand on it, and differ only in where they save it and in when they make the peer wait.
#pragma once

#include <algorithm>
#include <chrono>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <system_error>
#include <vector>

#include "base/stream_window.hpp"
#include "holdfast/owner.hpp"
#include "protocol/facts.hpp"
#include "tls/channel.hpp"

namespace holdfast::client {

// How far one state of a session reaches in both streams. `consumed` and `sent` count the
// application's bytes, and the rest is TCP's. The two differ only inside TLS.
struct Cut {
  std::uint64_t consumed = 0;
  std::uint64_t sent = 0;
  std::uint64_t input = 0;
  std::uint64_t output = 0;
  bool input_ended = false;
  bool output_ended = false;

  friend bool operator==(const Cut&, const Cut&) = default;
};

// A state that was saved, or is about to be. Version zero means that it has none.
struct Saved {
  std::uint64_t version = 0;
  Cut cut;
};

// The application runs ahead of the disk, as far as now(). The peer follows behind the disk: it is
// acknowledged and written to only as far as durable().
//
//   loaded --judged--> held <--resumed, socket broke--> open <-- a new session
//      |                 |                                |
//      +-----------------+-------------> ended <----------+
//
// Nothing that happens to the session throws. It shows in phase() and error().
class StreamCore {
 public:
  enum class Phase : std::uint8_t {
    loaded,  // From a store that may be stale, so nothing may be shown, changed or saved.
    held,    // The store is current, and there is no socket.
    open,
    ended,
  };

  // For whoever polls the socket.
  class Observer {
   public:
    virtual void on_closing(int fd) = 0;  // May be repeated.
    virtual void on_closed() = 0;         // The phase is now `held` or `ended`.
    // The peer has the output below `offset`. Returns how much of that is no longer wanted.
    virtual std::uint64_t may_drop(std::uint64_t offset) { return offset; }
    // How much output the peer has acknowledged to the filter, for a session with no socket.
    virtual std::uint64_t ask_acknowledged() { return 0; }
    // Whether a commit may be sent with its reply, by way of on_reply_due().
    [[nodiscard]] virtual bool writes_replies() const { return true; }
    virtual void on_reply_due() = 0;  // It is to call write() now, and do nothing else.

   protected:
    ~Observer() = default;
  };

  // The two buffers are the caller's, so that a store can save them in place. They hold a state as
  // it was loaded, or nothing for a new session, and from now on only the core changes them.
  struct Contents {
    StreamWindow& input;
    StreamWindow& output;
    bool input_ended = false;
    bool output_ended = false;
    std::uint64_t version = 0;
    tls::SavedChannel tls;
  };

  // Throws std::runtime_error if this installation cannot continue the session's TLS.
  StreamCore(const Ticket& ticket, Contents contents, Observer* observer = nullptr);
  StreamCore(const StreamCore&) = delete;
  StreamCore& operator=(const StreamCore&) = delete;

  [[nodiscard]] const Ticket& ticket() const { return ticket_; }
  [[nodiscard]] Phase phase() const { return phase_; }
  [[nodiscard]] bool is(Phase phase) const { return phase_ == phase; }
  // False while the phase is `loaded`, and for good if the store was refused.
  [[nodiscard]] bool admitted() const { return static_cast<bool>(record_); }
  // Why the session has ended, or why it has no socket.
  [[nodiscard]] std::error_code error() const { return error_; }
  [[nodiscard]] Session* session() { return session_ ? &*session_ : nullptr; }
  [[nodiscard]] const VersionRecord& record() const { return record_; }

  // Life.

  // For a session that was just accepted or connected. With `tls`, a handshake begins.
  // The last argument says that the observer keeps the output while may_be_refused().
  void open(Session session, const Tls* tls = nullptr, bool keeps_until_accepted = false);
  [[nodiscard]] Position position() const;
  // For Owner::judge(), and later for Owner::resume().
  [[nodiscard]] ResumeRequest request(bool input_paused = false) const;
  // If it ends a session that it admits, the caller must have the Owner abandon that.
  void judged(Judged verdict);
  // REQUIRES: `result` answers `request`, and the phase is `held`.
  void resumed(const ResumeRequest& request, Resumed result);
  // The socket has failed. The session is held unless the cause has ended it.
  void socket_failed(std::error_code cause);
  // Lets go of the socket for that reason, and ends the session if session_ended(why).
  void fail(std::error_code why);
  // Resets the connection. Without a socket, the caller must also have the Owner abandon it.
  // The operator is shown `cause`, or else what follows from the reason.
  void abort(std::error_code reason, std::optional<ResetCause> cause = {});

  // The application's side. REQUIRES: admitted(), but for the calls that are const.

  [[nodiscard]] std::string_view input() const {
    return admitted() ? stored_input() : std::string_view();
  }
  // The same, even if nothing has shown that the store is current.
  [[nodiscard]] std::string_view stored_input() const {
    if (awaits_header_) return {};
    if (!fresh_.empty()) return fresh_;
    return tls_ ? tls_->input(consumed_) : input_.from(consumed_);
  }
  [[nodiscard]] bool input_ended() const {
    return (input_ended_ || (tls_ && tls_->has_close_notify())) && admitted();
  }
  [[nodiscard]] bool output_ended() const { return tls_ ? tls_->output_ended() : output_ended_; }
  // REQUIRES: size <= input().size().
  void consume(std::size_t size) {
    consumed_ += size;
    if (!fresh_.empty()) fresh_.remove_prefix(size);
  }
  // Consumed input is kept until this call, for roll_back().
  void drop_input_before(std::uint64_t offset) {
    tls_ ? tls_->drop_input_before(offset) : input_.drop_before(offset);
  }
  // REQUIRES: !output_ended().
  void send(std::string_view bytes) { tls_ ? tls_->send(bytes) : output_.append(bytes); }
  void end_output();
  [[nodiscard]] std::uint64_t unwritten() const { return output_.end() - written_ + unsealed(); }

  // A balancer's PROXY header. It is no part of input(), and ticket() changes once it is whole.

  // Until then, read() takes nothing beyond the header.
  [[nodiscard]] bool awaits_header() const { return awaits_header_; }
  // Why the header has ended the session, or null.
  [[nodiscard]] const char* header_fault() const { return header_fault_; }
  // Some of the terminal's own bytes have been read.
  [[nodiscard]] bool has_had_input() const {
    return !awaits_header_ && input_.end() > ticket_.header_size();
  }

  // TLS. The caller's two buffers then hold records, and the calls above deal in clear text.

  [[nodiscard]] bool encrypts() const { return tls_ != nullptr; }
  // It covers the wait for a PROXY header too. Also for good, if the session ended first.
  [[nodiscard]] bool handshaking() const {
    return awaits_header_ || (tls_ && !tls_->established());
  }
  [[nodiscard]] std::optional<ClientCertificate> client_certificate() const {
    return tls_ ? tls_->client_certificate() : std::nullopt;
  }
  // The cause of Errc::tls_failed.
  [[nodiscard]] std::string_view tls_failure() const {
    return tls_ ? tls_->failure() : std::string_view();
  }
  // Set while a session whose TLS has failed waits for its reset. Until then nothing more is read,
  // acknowledged or encrypted. Call reset_if_due() at that time.
  [[nodiscard]] std::optional<std::chrono::steady_clock::time_point> reset_at() const {
    return tls_ && !is(Phase::ended) ? tls_->silent_until() : std::nullopt;
  }
  void reset_if_due();
  // As those of tls::Channel.
  [[nodiscard]] bool is_bloated() const { return tls_ && tls_->is_bloated(); }
  [[nodiscard]] bool may_be_refused(std::uint64_t acknowledged) const {
    return tls_ && tls_->may_be_refused(acknowledged);
  }
  [[nodiscard]] tls::Verdict certificate_verdict() const {
    return tls_ ? tls_->verdict() : tls::Verdict::none_due;
  }
  [[nodiscard]] std::string_view unsent() const {
    return tls_ ? tls_->unsent() : std::string_view();
  }
  // Sent, and not in the output yet.
  [[nodiscard]] std::uint64_t unsealed() const { return tls_ ? tls_->unsealed() : 0; }
  // Puts that in the output, and returns the output's end, or kNowhere if TLS has failed and some
  // of it will never be sent. Every save must follow one.
  std::uint64_t seal();
  // Replaces `state` with the secrets that a save must hold. REQUIRES: encrypts().
  void save_tls(std::string& state) const { tls_->save(consumed_, state); }
  [[nodiscard]] const std::string& certificate_to_save() const { return tls_->certificate(); }
  // The part of the input buffer that a save must hold.
  [[nodiscard]] std::string_view input_to_save() const {
    return input_.from(tls_ ? tls_->needed_from(consumed_) : consumed_);
  }

  // Saving.

  [[nodiscard]] Cut now() const {
    return {.consumed = consumed_,
            .sent = tls_ ? tls_->sent() : output_.end(),
            .input = input_.end(),
            .output = output_.end(),
            .input_ended = input_ended_,
            .output_ended = output_ended_};
  }
  [[nodiscard]] const Saved& durable() const { return durable_; }
  // A new session has no version yet, and neither has one that release 0.2.0 saved.
  [[nodiscard]] static bool is_version(std::uint64_t version);
  // Every save of a change needs its own. REQUIRES: admitted().
  std::uint64_t next_version() { return record_.next_version(); }
  // Undoes consume(), send() and end_output(). REQUIRES: nothing after `cut` will become durable.
  void roll_back(const Cut& cut);
  // That state is durable. Records its version, and lets commit() and write() reach that far.
  // A transaction with several sessions must go through Release instead.
  void confirm(const Saved& saved);

  // Early replies. While the phase is `held`, EarlyCalls can stand in for the socket.

  struct Early {
    protocol::Flow flow;
    std::uint16_t segment_bytes;
    bool has_replied = false;
    bool is_answered = false;  // Output has left with the last commit, or since.
    std::uint64_t acknowledged = 0;
    std::string fed;  // For read().
  };
  [[nodiscard]] Early* early() const { return early_.get(); }
  // The filter has committed the durable input, and the peer has all the output that was sent.
  void begin_early(Early early, std::uint64_t sent);
  // The next socket starts at the durable input, and repeats the rest.
  void end_early();
  [[nodiscard]] std::uint64_t fed_end() const { return read_ + early_->fed.size(); }
  // The input that follows fed_end().
  void feed(std::string_view bytes);
  [[nodiscard]] std::uint64_t due_commit() const { return std::min(read_, durable_.cut.input); }
  [[nodiscard]] bool has_due_commit() const { return due_commit() > committed_.first; }
  [[nodiscard]] std::string_view due_output() const {
    return output_.from(written_).substr(0, writable());
  }
  // These two do nothing unless it is early.
  void note_replied(std::uint64_t committed, std::uint64_t sent);
  void note_acknowledged(std::uint64_t offset);

  // The socket's side. Each call does nothing unless the phase is `open`.

  // Takes epoll's event bits.
  void note_events(std::uint32_t events);
  [[nodiscard]] bool readable() const { return reading_ >= Reading::carried && !reset_at(); }
  // The caller has found that the socket has nothing more, not even a FIN.
  void note_drained() { reading_ = std::min(reading_, Reading::drained); }
  [[nodiscard]] std::uint64_t read_end() const { return read_; }
  // One read. True if now() has changed. So that whole messages need no copy, input() may lie in
  // `buffer` afterwards: call keep_input() before the buffer is used again or the state is saved.
  bool read(std::span<char> buffer);
  void keep_input();
  // Forgets input(), and reads no more from this socket, so the peer is never acknowledged for it.
  // REQUIRES: the phase is `open`, !encrypts(), !input_ended(), and none of it has been saved.
  void refuse_input();
  [[nodiscard]] bool refuses_input() const { return reading_ == Reading::refused; }
  // While input is paused, the peer's window grows no further.
  void pause_input(bool paused);
  // Lets the peer be acknowledged for the durable input.
  void commit();

  // Output from that offset on is not written, although it is durable, and neither is the FIN.
  void withhold_from(std::uint64_t offset) { withheld_from_ = offset; }
  static constexpr std::uint64_t kNowhere = UINT64_MAX;
  [[nodiscard]] std::uint64_t writable() const {
    return std::max(std::min(durable_.cut.output, withheld_from_), written_) - written_;
  }
  // Whether write() would use the socket.
  [[nodiscard]] bool wants_write() const {
    return session_ && writing_ == Writing::ready && (writable() > 0 || fin_is_due());
  }
  // Whether it would once the socket had room.
  [[nodiscard]] bool has_due_output() const {
    return session_ && !fin_sent() && (writable() > 0 || fin_is_due());
  }
  [[nodiscard]] std::uint64_t written_end() const { return written_; }
  enum class Wrote : std::uint8_t { nothing, part, all };
  // Writes the durable output, and then its FIN. `part` means that the socket is full.
  Wrote write();
  [[nodiscard]] bool fin_sent() const { return writing_ >= Writing::fin_sent; }
  [[nodiscard]] std::uint64_t in_flight() const { return written_ - output_.begin(); }
  [[nodiscard]] bool awaits_acknowledgment() const {
    return is(Phase::open) && (in_flight() > 0 || writing_ == Writing::fin_sent);
  }
  // Drops the output that the peer has. Acknowledgments raise no event, so this is a system call.
  void trim();
  // Ends the session with Errc::finished if the peer has our FIN, and all input read is committed.
  // If input was refused, it resets the session at that point.
  // Call it once the application wants no more input, and that is durable.
  void close_if_finished();

 private:
  friend class Release;

  enum class Reading : std::uint8_t {
    refused,        // What it has delivered last is forgotten.
    at_end,         // This socket has delivered the FIN.
    drained,        // Until the next event.
    carried,        // Only the carried input, since no event has shown more in the socket.
    until_short,    // A short read shows that nothing is left.
    until_blocked,  // It does not, because of a FIN or urgent data.
  };
  enum class Writing : std::uint8_t { ready, blocked, fin_sent, fin_acknowledged };

  // A commit point: an offset, and whether the FIN follows it.
  using Reach = std::pair<std::uint64_t, bool>;

  [[nodiscard]] bool fin_is_due() const {
    return durable_.cut.output_ended && written_ == durable_.cut.output &&
           withheld_from_ == kNowhere;
  }
  template <typename Step>
  void with_socket(Step step);
  void attach(Session session, const ResumeRequest& request);
  void drop_output_before(std::uint64_t offset);
  std::size_t measure_header(std::span<char> buffer);
  void take_input();
  void take_header();
  ssize_t read_socket(std::span<char>& buffer);
  ssize_t read_fed(std::span<char> buffer);
  void receive_records();
  std::error_code tls_verdict(std::error_code reason);
  bool finds_refusal();
  std::uint64_t last_acknowledged();
  void stop(Phase phase, std::error_code why, ResetCause cause = {});
  std::optional<Commit> take_due_commit();

  StreamWindow& input_;
  StreamWindow& output_;
  std::unique_ptr<tls::Channel> tls_;
  std::string_view fresh_;  // Input that is still in the caller's read buffer.
  std::uint64_t consumed_;
  bool input_ended_;
  bool output_ended_;
  bool awaits_header_;
  const char* header_fault_ = nullptr;
  Phase phase_ = Phase::loaded;

  // Of the present socket.
  Reading reading_ = Reading::drained;
  Writing writing_ = Writing::ready;
  bool input_paused_ = false;
  std::uint64_t read_ = 0;
  std::uint64_t written_;
  Reach committed_;
  std::optional<Session> session_;
  std::unique_ptr<Early> early_;

  Saved durable_;
  std::uint64_t withheld_from_ = kNowhere;
  VersionRecord record_;
  std::error_code error_;
  Observer* observer_;
  Ticket ticket_;
};

}  // namespace holdfast::client
