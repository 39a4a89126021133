#pragma once

#include <deque>
#include <optional>
#include <random>
#include <vector>

#include "daemon/sessions/pacer.hpp"
#include "model.hpp"

namespace holdfast::fleet {

using Id = std::uint32_t;  // Of a session.

enum class Type : std::uint8_t { small, split, keepalive, upload, download };

struct TrafficClass {
  double count;  // Among 60,000 sessions.
  double rate;
  double skew;
  int pipeline;
  int per_segment;    // Requests of a backlog that share one.
  int bulk_segments;  // Of one request or reply.
  double bytes;
  Type type;
  int ninths_without_timestamps = 0;
};

enum class Kind : std::uint8_t {
  // Timers of a terminal.
  request_due,
  retry_due,
  ack_due,
  exchange_lost,
  bulk_lost,
  // Timers of a gateway host.
  splice,
  socket_timeout,
  tick,
  guard,
  pulse,
  // Packets to a terminal.
  first_reply,
  opening,
  reply,
  probe,
  // Packets to a gateway host.
  request,
  request_again,
  first_ack,
  probe_answer,
  // Packets that go either way.
  bulk_data,
  bulk_ack,
  filler,  // It only takes room on the link.
};

struct Event {
  Id session = 0;
  Kind kind = Kind::filler;
  int count = 0;  // Of requests or replies, or of the pulses so far.
  int losses = 0;
  int sent_at = 0;               // Of a probe.
  Kind repeats = Kind::request;  // What an exchange has lost.
};

// What the filter holds back.
enum class Phase : std::uint8_t { live, held, wants_request, has_output, replied, limited };

struct Session {
  const TrafficClass* of = nullptr;
  float rate = 0;
  int host = 0;

  // At the gateway host.
  Phase phase = Phase::live;
  int tries = 0;  // Of the first reply.
  int zero_retries = 0;
  bool acked = false;
  bool pulsed = false;
  bool probed = false;

  // At the terminal.
  bool waiting = false;
  bool shut = false;  // By a zero window.
  bool sent_half = false;
  bool backed_off = false;  // It has no timestamps, and has sent nothing new since its wait.
  int retries = 0;
  int unsent = 0;
  int in_flight = 0;
  int waiting_since = 0;
  float window = 10;
  float threshold = 64;
  int cut_at = 0;

  // For the figures.
  bool is_timed = false;
  bool resumed = false;
  bool has_second_reply = false;
  int resumed_at = 0;
  int owed = 0;
};

// One direction of the link, with a drop-tail queue.
struct Way {
  double packets_per_ms = 0;
  double queue = 0;
  double free_at = 0;

  // The time in the queue, unless the packet is dropped.
  std::optional<double> admit(double time) {
    if ((free_at - time) * packets_per_ms >= queue) return {};
    free_at = std::max(free_at, time) + 1 / packets_per_ms;
    return free_at - time;
  }
};

struct Host {
  explicit Host(daemon::CallFilter call_filter) : pacer(std::move(call_filter)) {}

  daemon::Pacer pacer;
  protocol::Meter meter{};
  bool is_struck = false;
  int back_at = 0;
  Id first = 0;
  Id end = 0;
  std::size_t waiting = 0;
  protocol::u64 packets_sent = 0;
  std::vector<int> resumes;
};

class Fleet {
 public:
  explicit Fleet(const Plan& plan);
  Figures run();

 private:
  static constexpr int kCrashAt = 3000;
  static constexpr int kWheelSlots = 1 << 16;

  struct Packet {
    Event event;
    bool outbound = false;
  };

  // fleet.cpp
  double unit() { return static_cast<double>(dice_() >> 11) * 0x1p-53; }
  void add_host(int index);
  void after(double delay, const Event& event);
  void out(const Event& event) { leaving_.push_back({event, true}); }
  void in(const Event& event) { leaving_.push_back({event, false}); }
  void carry_packets();
  void handle(const Event& event);
  void note_progress(Id id, int replies);
  [[nodiscard]] Figures figures() const;

  // gateways.cpp
  void run_host(Host& host);
  void crash(const Host& host);
  void survey(Host& host);
  void come_back(Host& host);
  bool serve(protocol::Op op, Id id);
  protocol::u16 weigh(const Session& s);
  void splice(Id id);
  void send_first_reply(Id id, bool paid);
  void open_window(Id id);
  void at_gateway(const Event& event);
  [[nodiscard]] bool has_credit(const Host& host) const;

  // terminals.cpp
  void plan_request(Id id);
  void begin_wait(Id id);
  void send_what_fits(Id id);
  void cut_window(Session& s) const;
  void note_loss(const Event& event);
  void take_reply(const Event& event);
  void move_bulk(const Event& event);
  void at_terminal(const Event& event);

  Plan plan_;
  int one_way_;
  std::mt19937_64 dice_;
  int now_ = 0;
  std::vector<std::vector<Event>> wheel_{kWheelSlots};
  std::vector<Packet> leaving_;
  std::vector<Session> sessions_;
  std::deque<Host> hosts_;
  Way inbound_;
  Way outbound_;
  std::size_t dropped_ = 0;
  std::size_t backed_off_sent_ = 0;
  std::size_t backed_off_dropped_ = 0;
  int longest_shut_ = 0;
  std::vector<int> second_replies_;
  std::vector<int> backlogs_;
  std::vector<int> others_latencies_;
};

}  // namespace holdfast::fleet
