// What a Stream adds to its core: limits, unconfirmed snapshots, and the checks on its socket.
#pragma once

#include <netinet/tcp.h>
#include <sys/epoll.h>

#include <algorithm>
#include <array>
#include <stdexcept>
#include <utility>
#include <vector>

#include "client/alarms.hpp"
#include "client/judge.hpp"
#include "client/socket_audit.hpp"
#include "client/stream_core.hpp"
#include "client/suspect.hpp"
#include "client/tcp_socket.hpp"
#include "client/tls_vault.hpp"
#include "client/transaction_order.hpp"
#include "client/version_record_impl.hpp"
#include "holdfast/stream.hpp"

namespace holdfast {

class Stream::Impl {
 public:
  using Clock = std::chrono::steady_clock;
  using Saved = client::Saved;
  using StreamCore = client::StreamCore;
  using Phase = StreamCore::Phase;

  static constexpr std::size_t kReadSize = std::size_t{64} * 1024;
  // Output waits here instead of in the socket, where it would escape StreamLimits::output.
  static constexpr int kMostUnsentInSocket = 128 * 1024;
  static constexpr std::chrono::years kForEver{10};

  struct Pending : Saved {
    client::SnapshotPlace place;
  };
  // The input in which a framing last found no message.
  struct Searched {
    std::uint64_t begin = 0;
    std::size_t size = 0;
    std::string delimiter;
  };
  // Output from that offset on waits for other Streams' confirmations.
  struct Withheld {
    std::uint64_t from;
    client::Horizon until;
  };

  Impl(Snapshot saved, std::uint64_t input_begin, StreamLimits its_limits,
       std::span<const Key> keys = {})
      : limits(its_limits),
        vault(keys),
        input(input_begin, std::move(saved.partial_input), Dropped::zeroed),
        output(saved.output_begin, std::move(saved.output), Dropped::zeroed),
        core(saved.ticket, {input, output, saved.input_ended, saved.output_ended, saved.version,
                            vault.open(saved).bytes}),
        released(core.now().consumed) {}

  Impl(const Impl&) = delete;
  Impl& operator=(const Impl&) = delete;
  ~Impl() { client::convict_if_suspected(core.record()); }

  void open(Session session, const Tls* tls) {
    core.open(std::move(session), tls);
    core.record().impl().promise_bounds();
    core.record().impl().bound_output(0);
    if (client::is_poisonous(core.record())) core.abort(Errc::crashes_application);
    tune_socket();
  }

  void judged(Judged verdict) {
    if (client::is_poisonous(verdict.record)) verdict = {.error = Errc::crashes_application};
    if (verdict.record) verdict.record.impl().promise_bounds();
    core.judged(std::move(verdict));
    if (!loaded) return;
    // The predecessor may have died before it confirmed the transaction that holds this output.
    const std::uint64_t from = output_bound();
    if (core.admitted() && core.ticket().outbound() && from < output.end()) {
      withheld.push_back({std::max(from, output.begin()), loaded->horizon()});
    }
    if (core.error() != Errc::standing_by && core.error() != Errc::try_again) loaded.reset();
  }

  // A row is judged at its first use, because a program may use it before it calls resume().
  bool admit() {
    if (core.is(Phase::loaded)) judged(client::judge_by_any_owner(core.request()));
    return core.admitted();
  }

  // False for a row that was refused, which stays as it was loaded.
  bool may_change() {
    if (admit() || core.is(Phase::ended)) return core.admitted();
    throw std::system_error(core.error(), "change a Stream that no Owner has judged");
  }

  // The most that the library can have written.
  [[nodiscard]] std::uint64_t output_bound() const {
    const control::HeldRecord* const held = core.record() ? core.record().impl().held() : nullptr;
    return held != nullptr ? held->output_bound() : 0;
  }

  void tune_socket() {
    if (const Session* const session = core.session()) {
      setsockopt(session->fd(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &kMostUnsentInSocket, sizeof(int));
    }
  }

  // Nothing unprivileged makes a TCP socket readable without a segment. But a socket that is newly
  // watched reports that it is writable, which makes `events` readable, and so brings a pump().
  void watch_socket() {
    if (!events || core.session() == nullptr) return;
    epoll_event event{.events = EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLET};
    if (epoll_ctl(events.get(), EPOLL_CTL_ADD, core.session()->fd_for_polling(), &event) < 0) {
      core.fail(Errc::try_again);
    }
  }

  void clear_events() const {
    epoll_event event{};
    if (events) epoll_wait(events.get(), &event, 1, 0);
  }

  void receive() {
    // A socket that has delivered its FIN is not read again, so its failure has to be asked for.
    if (core.input_ended()) client::audit_descriptor(core);
    const bool failed = core.input_ended() && core.session() != nullptr &&
                        client::has_hard_error(core.session()->fd_for_polling());
    core.note_events(EPOLLIN | EPOLLRDHUP | EPOLLOUT | (failed ? EPOLLERR : 0U));
    std::array<char, kReadSize> chunk;  // NOLINT(*-member-init): filled by the kernel.
    while (core.readable()) {
      const std::uint64_t before = input.end();
      if (!core.read(chunk)) continue;
      core.keep_input();
      if (client::audit_input(core)) core.note_drained();
      // It may follow a gap, which TLS would have refused.
      if (core.error() == Errc::socket_misused && !core.encrypts()) input.truncate(before);
      if (core.input().size() >= limits.input) core.pause_input(true);
    }
  }

  // The record always knows how far the Stream itself has written, so a write behind its back shows
  // either here or at the next resume.
  void write() {
    release_withheld();
    if (core.wants_write()) client::audit_output(core);
    if (!core.wants_write()) return;
    VersionRecord::Impl& record = core.record().impl();
    const std::uint64_t earlier = output_bound();
    if (!record.bound_output(std::max(earlier, core.written_end() + core.writable()))) {
      const std::error_code loss = record.loss();
      return core.fail(loss ? loss : Errc::no_record);
    }
    core.write();
    record.bound_output(std::max(earlier, core.written_end()));
  }

  // For a snapshot that is confirmed alone. Had forwarded output left before the Stream that it
  // came from was confirmed, a crash would leave an older row of that Stream able to forward it
  // again.
  void confirm_alone(const Pending& snapshot) {
    const std::uint64_t from = core.durable().cut.output;
    core.confirm(snapshot);
    if (forwarded_end > from) withheld.push_back({from, snapshot.place.horizon()});
  }

  // Inside TLS, where forwarded output ends is known only once it is in a record.
  void bound_forwarded() {
    const bool unknown = forwarded_end > 0 && core.unsealed() > 0;
    forwarded_end = unknown ? StreamCore::kNowhere : std::min(forwarded_end, output.end());
  }

  void note_shown() { shown_end = core.now().consumed + core.input().size(); }

  void release_withheld() {
    const int socket = core.session() != nullptr ? core.session()->fd_for_polling() : -1;
    const auto first = std::ranges::find_if(
        withheld, [&](const Withheld& each) { return !each.until.reached_or_wake(socket); });
    withheld.erase(withheld.begin(), first);
    core.withhold_from(withheld.empty() ? StreamCore::kNowhere : withheld.front().from);
  }

  // Everything that follows from a commit.
  void advance() {
    write();
    // Asking is worth a system call only if something waits on it.
    if (output.size() >= limits.output) core.trim();
    if (core.input_ended() && core.input().empty() && core.durable().cut == core.now() &&
        pending.empty()) {
      core.close_if_finished();
    }
    core.pause_input(wants_pause());
    end_if_stuck();
    settle_if_ended();
  }

  // No row can resume a session that has ended, so nothing need wait for its confirmations.
  void settle_if_ended() {
    if (!core.is(Phase::ended)) return;
    for (Pending& each : pending) each.place.settle();
    loaded.reset();
  }

  // Only time tells a message that cannot fit from messages that the application is yet to take.
  void end_if_stuck() {
    if (core.input().size() < limits.input || paused || core.unwritten() >= limits.output ||
        !core.is(Phase::open)) {
      stuck_since.reset();
    } else if (!stuck_since) {
      stuck_since = Clock::now();
      client::set_alarm(core.session()->fd_for_polling(),
                        *stuck_since + std::min<std::chrono::seconds>(limits.patience, kForEver));
    } else if (shown_end >= core.now().consumed + limits.input &&
               floor<std::chrono::seconds>(Clock::now() - *stuck_since) >= limits.patience) {
      core.abort(Errc::message_too_long);
    }
  }

  void restart_patience() {
    stuck_since.reset();
    end_if_stuck();
  }

  // Limits count unwritten and not unacknowledged output, because an event comes when it can
  // shrink. An upstream may not read again until its replies are taken, so it never waits for that.
  [[nodiscard]] bool wants_pause() const {
    return paused || core.input().size() >= limits.input ||
           (core.unwritten() >= limits.output && !core.ticket().outbound());
  }

  // Nothing if that version has been confirmed already.
  [[nodiscard]] const Pending* find_pending(std::uint64_t version) const {
    if (version != 0 && version <= core.durable().version) return nullptr;
    const auto found = std::ranges::find(pending, version, &Saved::version);
    if (found == pending.end()) throw std::invalid_argument("no such snapshot is unconfirmed");
    return &*found;
  }

  void forget_confirmed() {
    const Saved& durable = core.durable();
    std::erase_if(pending, [&](const Saved& each) { return each.version <= durable.version; });
    if (durable.cut.consumed > released) client::clear_strikes(core.record());
    core.drop_input_before(released = durable.cut.consumed);
  }

  StreamLimits limits;
  client::TlsVault vault;
  StreamWindow input;   // From the durable snapshot's partial input on.
  StreamWindow output;  // From the last acknowledgment heard.
  StreamCore core;
  std::uint64_t released;                       // The input that is durably consumed.
  std::vector<Pending> pending;                 // Snapshots that are not confirmed, oldest first.
  std::optional<client::SnapshotPlace> loaded;  // Of the row, until it is judged.
  std::vector<Withheld> withheld;
  std::uint64_t forwarded_end = 0;  // Of the output that may follow from another Stream's input.
  std::uint64_t shown_end = 0;      // Of the input that the application has seen or saved.
  Searched searched;
  UniqueFd events;      // An epoll with the socket alone, once event_fd() has been called.
  bool unseen = false;  // It was resumed with input, and has not been pumped since.
  bool paused = false;
  std::optional<Clock::time_point> stuck_since;  // At the limit on input, with nothing consumed.
};

}  // namespace holdfast
