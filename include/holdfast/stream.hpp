#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <system_error>

#include "holdfast/framing.hpp"
#include "holdfast/key.hpp"
#include "holdfast/owner.hpp"
#include "holdfast/tls.hpp"

namespace holdfast {

// Everything that a successor needs to continue one session. Store it under ticket.id(), in the
// same transaction as the effects of the input that it consumed: as one blob, or field by field.
// A loaded one may be stale, so act on its contents only through a Stream.
struct Snapshot {
  Ticket ticket;
  // Grows with each snapshot of the session, across crashes, and needs 63 bits. After a transaction
  // whose outcome is unknown, read the row back and compare, but only once that transaction can no
  // longer commit: under a lock that it held, for example.
  std::uint64_t version = 0;
  std::uint64_t input = 0;  // The offset at which partial_input ends.
  std::string partial_input;
  std::uint64_t output_begin = 0;  // The offset at which `output` starts.
  std::string output;              // What the peer was not known to have.
  bool input_ended = false;
  bool output_ended = false;
  // Empty unless the session is inside TLS. Then it is the session's secrets, encrypted with the
  // Stream's key, and the input and output above are TLS records.
  std::string tls;

  // Checksummed and versioned. decode() throws Errc::damaged_ticket.
  [[nodiscard]] std::string encode() const;
  static Snapshot decode(std::string_view blob);
  // Also authenticated, with input and output encrypted. Each decode() throws Errc::wrong_key for a
  // blob that is sound but was not made with one of its keys, or without one: keep that row.
  [[nodiscard]] std::string encode(const Key& key) const;
  static Snapshot decode(std::string_view blob, std::span<const Key> keys);
};

struct StreamLimits {
  // The peer is told to wait while this much input is unconsumed. Keep it above your longest
  // message.
  std::size_t input = std::size_t{4} << 20;
  // The same while this much output waits for the socket, unless the session is outbound. Each
  // snapshot holds that output and what is in flight.
  std::size_t output = std::size_t{256} << 10;
  // A Stream that stays at its limit on input for this long, with room(), not paused and with
  // nothing consumed, is reset with Errc::message_too_long. It has an event at that time.
  // If you always pause while you leave whole messages waiting, use
  // zero: the error then comes in the turn that saw the input.
  std::chrono::seconds patience{30};
};

// A Session with its buffers, for an application that has its own database. It keeps the rules:
// the peer is acknowledged, and is sent output, only as far as a confirmed Snapshot reaches.
//
//   stream.pump();                          // on every event of event_fd()
//   while (const Frame frame = stream.message(framing)) {
//     const auto reply = handle(transaction, frame.body);
//     if (!stream.output_ended()) stream.send(reply);
//     stream.consume(frame.message.size());
//   }
//   if (stream.input_ended()) {
//     stream.consume(stream.input().size());  // Part of a message, which can never be whole.
//     stream.end_output();
//   }
//   if (stream.changed()) {
//     const Snapshot snapshot = stream.snapshot();
//     // It must fail if the row has another version, from a predecessor's late commit.
//     transaction.replace(snapshot.ticket.id(), row_version, snapshot.version, snapshot.encode());
//     transaction.commit();
//     row_version = snapshot.version;
//     stream.confirm(snapshot.version);
//   }
//   if (stream.error()) drop(stream);       // and its row, if session_ended(stream.error())
//
// An error closes the socket, so no event follows it: look after snapshot() and confirm() too.
//
// One transaction may hold snapshots of many Streams, and a Stream may be used, and snapshotted
// again, while a transaction is in flight, provided that transactions commit in order. Use a Stream
// from one thread at a time. What happens to the session never throws: it shows in error().
class Stream {
 public:
  class Impl;
  // What a Stream shows of its socket. It does not give out the socket itself, since a read, a
  // write or a close behind its back could give a peer wrong bytes.
  class Socket {
   public:
    explicit Socket(Impl& stream) : stream_(stream) {}
    // Stands in for the socket in any loop. It is both readable and writable when pump() is due, is
    // closed with the socket, and is new after each resume(). It is one more open file, and the
    // first in a process starts a thread, so event_fd() and watch() are cheaper.
    [[nodiscard]] int fd() const;
    [[nodiscard]] int fd_for_polling() const { return fd(); }

   private:
    Impl& stream_;
  };

  // For a session that was just accepted or connected. It starts out changed().
  explicit Stream(Session session, StreamLimits limits = {});
  // The same inside TLS. The calls below deal in clear text, and what is sent before the handshake
  // is complete waits for it: see unsent(). `key` encrypts Snapshot::tls.
  Stream(Session session, StreamLimits limits, const Tls& tls, const Key& key);
  // For a row of the database. Everything works before it is resumed, but nothing moves.
  //
  // The row is judged by resume(), or by this process's active Owner when its input is first looked
  // at or it is first changed. So fence the predecessor and open the Owner before that. If the row
  // is stale, the session ends with Errc::stale_store: input() is empty, and nothing changes the
  // row. While no Owner can judge it, input() is empty, and changing or saving it throws.
  //
  // Give `tls_keys` for a row with TLS, and only for one. Any of them may be the row's, and the
  // first encrypts from now on. Otherwise it throws Errc::wrong_key: keep that row.
  explicit Stream(Snapshot saved, StreamLimits limits = {}, std::span<const Key> tls_keys = {});
  Stream(Stream&&) noexcept;
  Stream& operator=(Stream&&) noexcept;
  ~Stream();

  // Owner::resume() for those that have no session(). Poll and pump() each one that gets one, and
  // look at its input() too. The others have an error(); unless session_ended(), try them again.
  // One that has ended may still have messages, and undelivered() input.
  static void resume(Owner& owner, std::span<Stream* const> streams);
  // Judges those rows now. What a predecessor had yet to send waits until every loaded row has been
  // judged, and until Owner::finish_recovery() is called or the store's every session is resumed.
  // If neither has happened a hold time after its resume, the session is reset with
  // Errc::hold_expired.
  static void judge(Owner& owner, std::span<Stream* const> streams);
  // What resume() would present, for Owner::dry_run().
  [[nodiscard]] ResumeRequest resume_request() const;

  // Behind a balancer, its peer() is the terminal once handshaking() is over.
  [[nodiscard]] const Ticket& ticket() const;
  // Null until resumed, and once there is an error().
  [[nodiscard]] const Socket* session() const;
  // Session::set_option(). Throws ENOTCONN while the Stream waits to be resumed.
  void set_option(int level, int name, int value);
  // Errc::finished once both directions have ended, all input is consumed, that is confirmed, and
  // the peer has all output. A loaded row whose connection has closed in order has that error at
  // once, and may still have messages.
  //
  // Errc::crashes_application if the process kept dying between this
  // Stream's input() and the next snapshot() or pump(), with nothing consumed durably. The same
  // goes for deaths during its save. The deaths must have gone on for at least 15 minutes, in which
  // input() is empty for up to a minute after each start, so that other Streams are served. The
  // Streams of a batch that keeps failing are first shown their input at different times. If the
  // session broke but did not end (Errc::try_again), resume() takes this Stream again.
  [[nodiscard]] std::error_code error() const;

  // True until a balancer's PROXY header has come, and a TLS handshake is complete. Nothing limits
  // how long that takes, but your abort().
  [[nodiscard]] bool handshaking() const;
  // Empty until a session inside TLS has ended. Then it is what was sent and never encrypted, so it
  // has not left this host. A crash ends a handshake, and all that waited for it is then here. Send
  // it on another Stream, in the transaction that deletes this one's row. A loaded row gives it
  // only while its version record shows that it is current, and that no process has been given it.
  [[nodiscard]] std::string_view unsent() const;
  // The same text of any other row, as after a reboot. It may have been sent since that row was
  // saved, so keep it for a person to settle.
  [[nodiscard]] std::string_view unsent_in_doubt() const;
  // The one that a TLS client presented, once its handshake is complete.
  [[nodiscard]] std::optional<ClientCertificate> client_certificate() const;

  // Changes StreamLimits::patience.
  void set_patience(std::chrono::seconds patience);

  // The longest that its first input waits for earlier connections. Zero, the default, is no limit.
  // Set it before the first pump(), and give all of a service's Streams the same.
  void set_order_limit(std::chrono::milliseconds limit);

  // Reads and writes until the socket would block. An accepted session's first input stays unread
  // until what was waiting on its address's earlier connections, when it opened, has been consumed
  // and confirmed, or is incomplete. An event follows then.
  void pump();
  // Input waits although the socket may not show it, because it was in the row or came during the
  // outage. Treat it as an event: pump(), and look at input().
  [[nodiscard]] bool readable() const;
  // For a level-triggered loop, which should poll session()->fd() for writing while this is true.
  // That is while confirmed output waits for the socket, while readable(), and from the end of both
  // directions until the Stream has finished.
  [[nodiscard]] bool wants_write() const;
  // Poll this for reading, always, by level or by edge. It is readable when pump() is due for any
  // reason, is never writable, and is the same before and after resume(). It is one more open file
  // from the first call on, which throws if there is none to be had.
  [[nodiscard]] int event_fd();
  // The same without the open file, for a loop that has an epoll set. From now on, and after each
  // resume(), that set reports `key` in epoll_event::data::u64, edge-triggered, when pump() is due.
  void watch(int epoll, std::uint64_t key);

  // The unconsumed input. Valid until the next call that is not const, other than send().
  [[nodiscard]] std::string_view input() const;
  // The whole message that input() starts with, if there is one. It is not consumed. Input that
  // breaks the framing's rule or limit resets the session, with the reason in error(). Messages
  // that were waiting are still given after a reset or a time-out, since the peer may have been
  // acknowledged for them, but not after abort() or an error that casts doubt on the row. That
  // includes a row whose session ended in an outage, while its version record vouches for it.
  [[nodiscard]] Frame message(const Framing& framing);
  // Empty until the session has ended. Then it is the unconsumed input, even if the row is in doubt
  // and input() shows nothing, as after a reboot. Whole messages that are here and that message()
  // does not give may have been handled already, so keep them for a person to settle.
  [[nodiscard]] std::string_view undelivered() const;
  // Throws std::out_of_range for more than input() has.
  void consume(std::size_t size);
  // Nothing will follow input(). False while input() has bytes that only undelivered() may give.
  [[nodiscard]] bool input_ended() const;
  // How long ago the first byte of input() reached this host, outages included. A row holds no
  // time, so input that was loaded counts from when the peer last began to send, and may be older.
  // Until the row is resumed, it counts from the session's start.
  [[nodiscard]] std::chrono::milliseconds input_age() const;
  // The peer has sent a FIN or the session is over, although input may still wait ahead of that.
  // Linux may keep a FIN from an outage back until you have confirmed the input before it.
  [[nodiscard]] bool peer_closed() const;

  // It has gone ahead of earlier input that may be yet to be handled, because of the order's limit,
  // a peer that cannot be heard or has read nothing for 30 s, or a store that has been away for the
  // hold time.
  [[nodiscard]] bool may_overtake() const;
  // A connection that opened after the first byte of input() came, or began to wait in the peer's
  // own buffer, may have gone ahead of it.
  [[nodiscard]] bool overtaken() const;

  // Queues output. Throws std::logic_error after end_output().
  void send(std::string_view bytes);
  void end_output();
  [[nodiscard]] bool output_ended() const;
  // How much more may be sent within StreamLimits::output. send() takes more, without limit.
  // It is zero while handshaking().
  [[nodiscard]] std::size_t room() const;
  // Back-pressure of your own, such as while the Stream that you forward to has no room().
  // Later connections from its address wait for the input that it has.
  void pause_input(bool paused);

  // Whether anything has happened since the last snapshot that waits for the next one. Input that
  // is only part of a message counts: the rest may not come until it is confirmed.
  [[nodiscard]] bool changed() const;
  Snapshot snapshot();
  // That snapshot is durable: acknowledges its input and sends its output. Repeating is harmless.
  // Throws std::invalid_argument for a version that was rolled back or never taken.
  //
  // Its output may follow from another Stream's input in the same transaction. So it waits until
  // the other snapshots that this process has taken are confirmed or rolled back, and an event
  // follows.
  void confirm(std::uint64_t version);
  // The same for many, with one call to Owner::commit(). Their output does not wait for
  // each other's snapshots.
  struct Confirmation {
    Stream* stream;
    std::uint64_t version;
  };
  static void confirm(Owner& owner, std::span<const Confirmation> confirmations);
  // No unconfirmed snapshot is, or will become, durable: undoes consume(), send() and end_output()
  // back to the last confirmed one. No input is lost.
  void roll_back();

  // Resets the connection and drops its waiting messages; delete the row next. It does nothing
  // while the Stream waits to be resumed.
  void abort() noexcept;
  // The same, with or without a session(). Throws what Owner::abandon() does.
  void abandon(Owner& owner);

 private:
  struct Selection;

  std::unique_ptr<Impl> impl_;
};

}  // namespace holdfast
