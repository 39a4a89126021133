#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <tuple>
#include <vector>

#include "server/poller.hpp"
#include "store/mapping.hpp"

namespace holdfast::server {

// What is known of a step that has been given out, until its commit is durable.
struct DeliveryNote {
  enum Mark : std::uint8_t {
    kOut = 1,
    // The process has stopped with the step out, or its thread has rolled it back and has not come
    // for another. That is how an exception looks that ends the process.
    kLeft = 2,
    kThrows = 4,   // The last death was such an end.
    kLastTry = 8,  // Another connection's step has just succeeded.
  };
  // After so many deaths a step is given out with no other suspect, with no other step, and not
  // at all.
  static constexpr unsigned kDeathsToSuspect = 3;
  static constexpr unsigned kDeathsToIsolate = 9;
  static constexpr unsigned kDeathsToGiveUp = 12;

  std::uint64_t connection;
  std::uint64_t sequence;
  std::int64_t arrived_ms;  // On the monotonic clock.
  std::uint32_t deliveries;
  std::uint16_t deaths;  // Of processes, while it was out.
  std::uint8_t marks;
  std::uint8_t kind;  // Zero in a note that is free.
};

// The store's `deliveries` file. A step is given out before its message is durable, so it cannot
// be counted in a batch. The file is mapped and never synced: a note costs no system call, and it
// outlives the process though not the machine.
class DeliveryNotes {
 public:
  static constexpr std::size_t kCapacity = std::size_t{1} << 16;

  explicit DeliveryNotes(int directory);

  // When the predecessor was last known to serve, or the boot if that is later. Now, if there was
  // none.
  [[nodiscard]] Clock::time_point outage_began() const { return outage_began_; }
  void note_serving(Clock::time_point now);

  // The predecessor's note for that step, or null.
  DeliveryNote* inherit(int kind, std::uint64_t connection, std::uint64_t sequence);
  // Frees the rest of them.
  void forget_inherited();

  [[nodiscard]] bool full() const { return free_.empty(); }
  // REQUIRES: !full().
  DeliveryNote& add(const DeliveryNote& note);
  void remove(DeliveryNote& note);
  // The process is stopping, which the steps that are out may have caused unless it has `failed`.
  void note_stop(bool failed);

 private:
  [[nodiscard]] DeliveryNote& head() const;
  [[nodiscard]] std::span<DeliveryNote> notes() const { return {&head() + 1, kCapacity}; }

  store::Mapping mapping_;
  Clock::time_point outage_began_;
  std::vector<DeliveryNote*> free_;
  std::map<std::tuple<int, std::uint64_t, std::uint64_t>, DeliveryNote*> inherited_;
};

inline std::int64_t to_ms(Clock::time_point time) {
  return floor<std::chrono::milliseconds>(time.time_since_epoch()).count();
}

// A time from before a reboot may seem to lie ahead.
inline Clock::time_point past_time(std::int64_t ms) {
  const auto now = to_ms(Clock::now());
  return Clock::time_point(std::chrono::milliseconds(ms > 0 && ms < now ? ms : now));
}

}  // namespace holdfast::server
