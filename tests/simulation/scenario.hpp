// Everything about a run that is decided before it starts. Which packet is lost, and how long each
// step takes, is left to the run's own seed.
#pragma once

#include <string>
#include <vector>

#include "stack.hpp"

namespace holdfast::simulation {

constexpr Time kHold = 60 * kSecond;
constexpr Time kLongestEarly = 5 * kSecond;
constexpr std::size_t kAmpleChunks = 4096;
constexpr Time kPromisedOutage = 20 * kSecond;

// What makes the application's output.
enum class Talk : std::uint8_t {
  pushes,   // A timer, from the first moment on, and also while the session is being resumed.
  replies,  // Each request. The peer waits for the reply.
  relays,   // As replies, but each request is stored, and forwarded upstream in a later save.
};

enum class Closing : std::uint8_t {
  peer_first,
  application_first,
  independent,      // Each ends its output when it has written it all.
  without_waiting,  // The application closes without reading the peer's FIN.
};

// What the application finds when it comes back from a crash.
enum class Damage : std::uint8_t {
  none,
  last_save_lost,
  older_copy,   // Any earlier state of the same history, which may be 2^32 bytes old.
  other_fork,   // A state that an earlier fault had taken away.
  record_lost,  // The version record fails its checksum.
};

struct Fault {
  enum class Kind : std::uint8_t {
    crash,
    freeze,
    take_over,  // A standby takes the place of a frozen process, which wakes after the duration.
    slow_sync,
    pause,
    peer_stops_reading,
    daemon_absent,
    table_loss,
    table_loss_and_crash,
    reboot,
    blackout,
    peer_aborts,
    application_aborts,
  };

  Kind kind = Kind::crash;
  // It comes up to this many steps after the fault before, so that it can land between any two.
  int within_steps = 0;
  Time after = 0;               // And no sooner than this after it.
  bool before_confirm = false;  // It then waits until a save is durable and not yet confirmed.
  Time duration = 0;
  Damage damage = Damage::none;
};

struct Path {
  Time delay = 1;
  Time jitter = 0;  // Reorders.
  int loss_percent = 0;
  int duplicate_percent = 0;
  int straggle_percent = 0;  // Packets that take seconds.
  int fragment_percent = 0;  // Of the peer's segments with data.
  Time nat_memory = 0;       // If not zero, there is a NAT that forgets a flow so long idle.
};

struct Workload {
  Bytes start = 0;  // The stream is carried this far before the run proper.
  Bytes total = 0;  // After the start.
  Bytes piece = 1;
  Time think = 0;

  [[nodiscard]] Bytes end() const { return start + total; }
};

struct Scenario {
  static Scenario draw(std::uint64_t seed);
  // JSON that leaves out every default. parse() throws if a key or a name is unknown.
  static Scenario parse(const std::string& text);
  [[nodiscard]] std::string text() const;
  // Each lacks one fault, or has the default for one setting.
  [[nodiscard]] std::vector<Scenario> simplifications() const;

  Stack peer;
  Stack kernel{.sack = true, .timestamps = true};
  Path path;
  Workload input;
  Workload output;
  Talk talk = Talk::pushes;
  Closing closing = Closing::peer_first;
  bool outbound = false;
  bool versions = true;  // The application stores and confirms them.
  bool offer_sack = true;
  Time sync = 0;
  std::size_t chunk_room = kAmpleChunks;
  bool commits_with_replies = false;  // The application uses its commit page.
  bool copies_race = false;           // Other events may come while a segment is being copied.
  // If not zero, each resume is part of a large recovery, and waits up to this long to reopen.
  Time queue_wait = 0;
  bool drops_syns =
      false;  // The host's firewall lets no splice of an inbound session send its SYN.
  bool opens_shifted = true;  // Otherwise the first socket is from a release before 0.5.0.
  // If not zero, a replacement replies early, and waits up to this long with its splice.
  Time early = 0;
  int early_loss_percent = 0;  // Of the segments that those replies make.
  std::vector<Fault> faults;
};

std::string text(const Fault& fault);

}  // namespace holdfast::simulation
