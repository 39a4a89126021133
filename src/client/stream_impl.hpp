// What a Stream adds to its core: limits, unconfirmed snapshots, and the checks on its socket.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/deafness.hpp"
#include "client/stream_ages.hpp"
#include "client/stream_core.hpp"
#include "client/stream_events.hpp"
#include "client/stream_order.hpp"
#include "client/suspect.hpp"
#include "client/tls_vault.hpp"
#include "client/transaction_order.hpp"
#include "client/version_record_impl.hpp"
#include "holdfast/stream.hpp"
#include "order/unconsumed.hpp"

namespace holdfast {

class Stream::Impl final : client::StreamCore::Observer {
 public:
  using Clock = std::chrono::steady_clock;
  using Saved = client::Saved;
  using StreamCore = client::StreamCore;
  using Phase = StreamCore::Phase;

  struct Pending : Saved {
    client::Place place;
  };
  // The input in which a framing last found no message.
  struct Searched {
    std::uint64_t begin = 0;
    std::size_t size = 0;
    std::string delimiter;
  };
  // Output from that offset on, and the FIN, wait for other Streams.
  struct Withheld {
    std::uint64_t from;
    client::Horizon until;
    std::optional<Clock::time_point> deadline;  // Then the session is reset.
  };

  Impl(Snapshot saved, std::uint64_t input_begin, StreamLimits its_limits,
       std::span<const Key> keys = {});
  Impl(const Impl&) = delete;
  Impl& operator=(const Impl&) = delete;
  ~Impl();

  void open(Session session, const Tls* tls);
  void judged(Judged verdict);
  // Its input then keeps its place if the splice fails, or draws a RST.
  void prepare_resume();
  void resumed(const ResumeRequest& request, Resumed result, std::chrono::seconds hold_time);
  // A row is judged at its first use, because a program may use it before it calls resume().
  bool admit();
  // False for a row that was refused, which stays as it was loaded.
  bool may_change();

  // The application has finished with this Stream's input, and with any other on this thread.
  void turn_away() {
    client::Suspect::end_for_this_thread();
    end_turn();
  }
  void end_turn() {
    suspect.end_handling();
    if (is_held_up()) unconsumed.forget_looks();
    unconsumed.end_turn(core.now().consumed);
  }
  // The application is about to see text of a row whose session had ended when it was loaded.
  void charge_if_ended() {
    if (std::exchange(is_uncharged, false)) core.record().impl().charge_ended(false);
  }
  void receive();
  // Input that this brings to light gets an event, since the caller may only be having a look.
  void reconsider_outside_a_turn();
  [[nodiscard]] std::uint64_t input_end() const {
    return core.now().consumed + core.input().size();
  }
  void note_shown() { shown_end = input_end(); }
  [[nodiscard]] bool readable();
  // Whether the application may see the input.
  bool shows_input() {
    return admit() && !(core.is(Phase::ended) ? suspect.is_set_aside() : suspect.is_hidden());
  }
  [[nodiscard]] bool wants_pause();
  void restart_patience();
  // Framing::find() in the input. Nothing if that gives no verdict.
  std::optional<Frame> find_message(const Framing& framing, std::string_view bytes,
                                    std::size_t from);

  // The last state that was, or is being, saved.
  [[nodiscard]] const Saved& last_saved() const {
    return pending.empty() ? core.durable() : pending.back();
  }
  void add_pending(const Saved& saved);
  // Nothing if that version has been confirmed already.
  [[nodiscard]] const Pending* find_pending(std::uint64_t version) const;
  // These two follow a confirmation. For several Streams, call the first for all of them first.
  void forget_confirmed();
  void withhold_confirmed();
  // Tells later connections what they have to wait for. It must come before each save and commit.
  void declare_debt();
  // It follows the commit of a confirmation.
  void let_others_on();
  // Everything that follows from a commit.
  void advance();
  // No row can resume a session that has ended, so nothing need wait for its confirmations.
  void settle_if_ended();
  // False once the session has ended in a way that casts doubt on its waiting messages.
  [[nodiscard]] bool gives_messages() const;
  // Keeps an ended session's record in step with what is consumed and saved (ended_rule.hpp). It
  // must come before any other Stream's output that may follow from that input.
  void vouch_if_ended();

  StreamLimits limits;
  client::TlsVault vault;
  StreamWindow input;   // From the durable snapshot's partial input on.
  StreamWindow output;  // From the last acknowledgment heard.
  StreamCore core;
  client::StreamEvents events;  // It goes before the core's socket does.
  Socket socket{*this};
  client::Suspect suspect;
  client::StreamAges ages;
  client::StreamOrder turn;
  client::Deafness deafness;
  order::Unconsumed unconsumed;
  std::uint64_t saved_end = 0;   // Of the input in the last snapshot.
  std::uint64_t released;        // The input that is durably consumed.
  client::Cut ordered;           // Output below this has its place in `withheld`, or is free.
  std::vector<Pending> pending;  // Snapshots that are not confirmed, oldest first.
  std::optional<client::Place> loaded;  // Of the row, until it is judged.
  std::vector<Withheld> withheld;       // In the order of their offsets.
  // Where the output begins that the predecessor stored and did not write, until the first resume.
  std::optional<std::uint64_t> inherited_from;
  std::optional<std::uint64_t> vouched;  // The version of the row that the record vouches for.
  std::uint64_t shown_end = 0;           // Of the input that the application has seen or saved.
  Searched searched;
  bool has_bad_frame = false;  // The session has ended with input that breaks its framing.
  // Set while the framing has no verdict on the input.
  std::optional<Clock::time_point> frame_again_at;
  bool unseen =
      false;  // It was resumed with input, or that was hidden, and has not been pumped since.
  bool paused = false;
  bool is_uncharged = false;  // It had ended when it was loaded, and has shown nothing yet.
  bool overlooked = false;    // It had ended when it was loaded, and its input was never asked for.
  bool given_up = false;      // The application has aborted it, perhaps after it had ended.
  bool gave_unsent = false;   // It may have been sent again, so no row that holds it is current.
  std::optional<Clock::time_point> stuck_since;  // At the limit on input, with nothing consumed.

 private:
  void on_closing(int /*fd*/) override { events.detach(); }
  void on_closed() override {
    events.detach();
    vouch_if_ended();
  }
  [[nodiscard]] bool writes_replies() const override { return false; }
  void on_reply_due() override {}

  void judged_as_held(Judged verdict);
  void judged_as_ended(const Judged& verdict);
  void take_socket();
  // The application cannot be expected to take its input for now.
  [[nodiscard]] bool is_held_up() const;
  [[nodiscard]] bool is_full() const {
    return core.input().size() >= limits.input || core.is_bloated();
  }
  // The most that the library can have written.
  [[nodiscard]] std::uint64_t output_bound() const;
  void write();
  void release_withheld();
  void end_if_stuck();
  void set_timer();
};

}  // namespace holdfast
