#pragma once

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "rig/addresses.hpp"
#include "scenario/scenario.hpp"
#include "terminals/histogram.hpp"

namespace drill {

using Counter = std::atomic<std::int64_t>;

// How a connection ended, as its terminal saw it.
enum class Ending : std::uint8_t {
  closed,           // In order, after every reply.
  reset,            // ECONNRESET.
  early_eof,        // A FIN that the terminal had not asked for.
  failed,           // A time-out, or any other error.
  gave_up,          // A time-out by a rule of the terminal's own.
  refused,          // The connection attempt.
  wrong_bytes,      // The terminal hung up on a bad reply.
  hanging,          // Neither answered nor reset when the run ended.
  unconnected,      // Still trying to connect then.
  handshake_reset,  // ECONNRESET before the gateway had saved a TLS handshake. It dials again.
  left,             // Its patience ran out. It dials again.
};
inline constexpr auto kEndingNames = std::to_array<std::string_view>(
    {"closed", "reset", "early_eof", "failed", "gave_up", "refused", "wrong_bytes", "hanging",
     "unconnected", "handshake_reset", "left"});

// The first few descriptions of something that may happen a great many times.
class Examples {
 public:
  void add(std::string_view text) {
    const auto slot = static_cast<std::size_t>(count_++);
    if (slot < texts_.size()) text.copy(texts_.at(slot).data(), sizeof(Text) - 1);
  }
  [[nodiscard]] std::int64_t count() const { return count_; }
  void append_to(std::vector<std::string>& out) const {
    for (const Text& text : texts_) {
      if (text[0] != 0) out.emplace_back(text.data());
    }
  }

 private:
  using Text = std::array<char, 256>;
  Counter count_{};
  std::array<Text, 3> texts_{};
};

// A connection that ended in a way that a fault may excuse.
struct Loss {
  Ending how = Ending::reset;
  bool upstream = false;  // If so, it has no flow.
  Flow flow;
  Nanos opened = 0;
  Nanos time = 0;
  Nanos owed_since = 0;  // When its oldest unanswered request fell due, if it had one.
  Nanos last_progress = 0;
  std::uint32_t host = 0;
};

// The longest wait for a reply that is allowed once the gateway is back.
inline constexpr Nanos kResumeLimit = 3 * kSecond;

// A wait for a reply that lasted longer than that.
struct Wait {
  Flow flow;
  Nanos began = 0;
  Nanos ended = 0;
  std::uint32_t host = 0;
};

template <typename Entry>
class SharedList {
 public:
  void add(const Entry& entry) {
    if (const std::size_t slot = count_++; slot < kRoom) list_.at(slot) = entry;
  }
  // For when nobody adds any more.
  [[nodiscard]] std::span<const Entry> listed() const {
    return std::span(list_).first(std::min<std::size_t>(count_, kRoom));
  }
  [[nodiscard]] std::int64_t unlisted() const {
    return static_cast<std::int64_t>(count_ - listed().size());
  }

 private:
  static constexpr std::size_t kRoom = 1 << 21;
  std::atomic<std::size_t> count_;
  std::array<Entry, kRoom> list_;
};

struct alignas(64) ClassTally {
  Counter replies;
  Counter pushes;
  Counter bytes_in;  // Of answered requests.
  Counter bytes_out;
  Counter connections;  // Attempts, which also numbers them.
  Counter open;
  Counter waiting;  // For longer than a healthy gateway takes.
  Counter finished;
  std::array<Counter, kMaxHosts> open_at;
  std::array<Counter, kMaxHosts> finished_at;
  Counter last_answers;
  Counter last_reset_at;
  std::array<Examples, kEndingNames.size()> endings;
  Histogram connect;
  Histogram latency;  // Of the requests that fell due in the steady window.
  Counter cut_short;  // Those of them whose clock was stopped before their answer.
  Histogram lag;      // How late the terminals' own timers fired in that window.

  [[nodiscard]] const Examples& ended(Ending how) const {
    return endings.at(static_cast<std::size_t>(how));
  }
};

// Stalls count towards a fault for this long after the gateway is back.
inline constexpr Nanos kStallWindow = 5 * kSecond;

// One interruption of the gateways, and what each class's and each host's terminals made of it. A
// terminal's times run from its own host's return.
struct Mark {
  struct Result {
    Counter waiting;         // Sessions that were owed a reply when the gateway came back.
    Histogram resume;        // Those of them that have got it.
    Histogram stall;         // Each busy session's longest wait.
    Histogram second_reply;  // How long each then waited for its next reply.
    Histogram backlog;       // Until it had the replies to all that was due at the return.
    Histogram first_reply;   // The wait for it, on each new connection.
  };
  std::atomic<std::uint32_t> struck;  // So many hosts, from the first.
  std::atomic<Nanos> began;
  std::atomic<Nanos> back;  // The first host's return, and zero until then.
  std::array<std::atomic<Nanos>, kMaxHosts> back_at;
  std::array<Result, kMaxClasses> classes;
  std::array<Result, kMaxHosts> hosts;  // Only if there are several.
  Histogram others_latency;  // At the hosts that were spared, just after the first return.

  void note_return(std::uint32_t host, Nanos time) {
    back_at.at(host) = time;
    Nanos none = 0;
    back.compare_exchange_strong(none, time);
  }

  [[nodiscard]] Nanos last_back() const {
    Nanos last = back;
    for (const Nanos time : back_at) last = std::max(last, time);
    return last;
  }
};

// What the drill and its terminal processes share. Times are zero until they are known.
struct Board {
  std::atomic<bool> may_connect;
  std::atomic<bool> abandon;
  std::atomic<Nanos> start;
  std::atomic<Nanos> steady_from;
  std::atomic<Nanos> steady_until;
  std::atomic<Nanos> first_fault;
  std::atomic<Nanos> stop;
  std::array<ClassTally, kMaxClasses> classes;
  std::atomic<std::size_t> mark_count;
  std::array<Mark, kMaxFaults> marks;
  SharedList<Loss> losses;
  SharedList<Loss> departures;  // Left connections, each as the loss that a RST would have made it.
  SharedList<Wait> waits;
  Counter payments;
  Examples wrong_payments;

  [[nodiscard]] std::int64_t total(Counter ClassTally::* counter) const {
    std::int64_t sum = 0;
    for (const ClassTally& tally : classes) sum += tally.*counter;
    return sum;
  }

  [[nodiscard]] std::int64_t ended(std::initializer_list<Ending> ways) const {
    std::int64_t sum = 0;
    for (const ClassTally& tally : classes) {
      for (const Ending how : ways) sum += tally.ended(how).count();
    }
    return sum;
  }

  [[nodiscard]] std::int64_t lost() const {
    using enum Ending;
    return ended({reset, early_eof, failed, gave_up, wrong_bytes, hanging});
  }

  [[nodiscard]] bool is_steady(Nanos time) const {
    return time >= steady_from && time < steady_until;
  }

  Mark& begin_mark(Nanos time, std::uint32_t struck = 1) {
    Mark& mark = marks.at(mark_count++);
    mark.struck = struck;
    mark.began = time;
    return mark;
  }
};

}  // namespace drill
