// A server with a store, and the client library's part in its calls. Each step is an event of its
// own, so a fault can fall between any two.
#pragma once

#include "host.hpp"
#include "terminal.hpp"

namespace holdfast::simulation {

class Application {
 public:
  enum class State : std::uint8_t { down, starting, accepting, resuming, early, serving, done };

  Application(Scheduler& scheduler, const Scenario& scenario, Host& host, const Terminal& terminal,
              Checkers& checkers);

  [[nodiscard]] State state() const { return state_; }
  [[nodiscard]] const Saved& saved() const { return store_.saved(); }
  [[nodiscard]] Reason reason() const { return reason_; }
  // It has a socket, which the present table knows.
  [[nodiscard]] bool is_serving() const;
  // It has no socket, and is within the bound for that.
  [[nodiscard]] bool is_served_early() const;
  // How often it has come by the session: by a claim, a splice or an adoption.
  [[nodiscard]] int takings() const { return takings_; }
  [[nodiscard]] bool has_unconfirmed_save() const { return process_.work == Work::confirming; }

  void start();
  void wake();
  // While the streams are carried to their starts, it writes no more than this.
  void limit_output(std::optional<Bytes> limit) { output_limit_ = limit; }

  // Faults.
  void crash(Time outage);
  // A standby replaces the process, which keeps its socket and goes on after `frozen`.
  void take_over(Time frozen);
  // Returns whether the store changed. REQUIRES: it is down.
  bool damage_store(Damage damage);
  void freeze(Time duration) { thaws_at_ = std::max(thaws_at_, scheduler_.now() + duration); }
  void stall_disk(Time duration) { disk_at_ = std::max(disk_at_, scheduler_.now() + duration); }
  void pause(Time duration);
  void abort();

 private:
  enum class Work : std::uint8_t { idle, saving, confirming, releasing };

  // What dies with the process.
  struct Process {
    std::uint64_t owner = 0;
    std::uint64_t table_id = 0;
    int tending_flags = 0;
    bool is_redone = false;
    std::uint64_t sockets_table_id = 0;  // The table that knows its socket.
    std::uint64_t cookie = 0;
    protocol::Detail link{};
    bool is_admitted = false;  // Until then the session can be neither changed nor saved.
    Position working;
    Saved saving;
    Saved confirmed;
    Work work = Work::idle;
    bool commit_is_due = false;
    bool reply_follows = false;
    bool uses_page = false;
    bool paused = false;
    bool shut_down = false;
    bool polling = false;
    Time produces_at = 0;
    Time peer_waited_at = -kHold;
    std::uint16_t tables_lost = 0;  // At its last adoption.
    // Input past the first of these takes our SEQ ahead of the output, as far as the second.
    protocol::Offset adopted_input = 0;
    protocol::Offset seq_band_end = 0;
    // Of early replies.
    Bytes sent_early = 0;
    Bytes segment_bytes = 0;
    Bytes reviewed_end = 0;
    bool has_more = false;
    bool has_replied = false;
  };
  using Step = void (Application::*)();

  void later(Time delay, Step step);
  [[nodiscard]] Request request(const Position& position, int flags = 0) const;
  Status call(Op op, Request& request);
  Status call(Op op, int flags = 0);
  Tcp* socket();
  void finish(Reason reason);
  // Returns the process that has ended. The next starts after the outage.
  Process end_process(Time outage);

  // application_resume.cpp
  void join();
  bool rejoin();
  void adopt();
  void accept();
  void take_new(const protocol::Detail& description);
  bool admit(const Saved& loaded);
  void refuse(const Saved& loaded, Reason reason);
  void arm();
  void connect();
  void settle();
  void fetch();
  void serve();
  void tend();
  void retry();
  void wake_fenced(const Process& fenced);

  // application_early.cpp
  Status call_early(Op op, Request& request);
  void vouch();
  void take();
  void peek();
  void reply();
  void review();
  void leave_early();
  void reply_as_fenced(const Process& fenced);

  // application.cpp
  void poll();
  bool read();
  void forward();
  void produce();
  void save();
  void confirm();
  void commit();
  void release();
  void write();
  bool close();

  Scheduler& scheduler_;
  const Scenario& scenario_;
  Host& host_;
  const Terminal& terminal_;
  Checkers& checkers_;
  StreamChecker stream_{"application"};

  Store store_;
  Process process_;
  State state_ = State::down;
  Reason reason_ = Reason::none;
  int life_ = 0;  // Cancels the steps of a process that has gone.
  int takings_ = 0;
  bool has_dialled_ = false;
  Time early_until_ = kForever;  // From the first early call since it last had a socket.
  Time thaws_at_ = 0;
  Time disk_at_ = 0;
  Time paused_until_ = 0;
  std::optional<Bytes> output_limit_;
};

}  // namespace holdfast::simulation
