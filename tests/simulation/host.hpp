// The server's machine: the kernel's one socket on the flow, the filter, the daemon and its file
// of version records.
#pragma once

#include "filter.hpp"
#include "records.hpp"
#include "tcp.hpp"

namespace holdfast::simulation {

class Host final : private Hooks {
 public:
  struct Wiring {
    std::function<void(const Packet&)> transmit;
    std::function<void(const Packet&)> could_escape;  // A segment as its socket has sent it.
    std::function<void()> wake_application;
  };

  Host(Scheduler& scheduler, const Scenario& scenario, Wiring wiring);

  Filter& filter() { return filter_; }
  [[nodiscard]] const Filter& filter() const { return filter_; }

  // The socket may have outlived its owner, or been reset. It is gone once another replaces it.
  Tcp* socket() { return socket_ ? &*socket_ : nullptr; }
  [[nodiscard]] std::uint64_t cookie() const { return cookie_; }
  std::uint64_t reserve_cookie() { return ++last_cookie_; }
  Tcp& open_socket(std::uint64_t cookie, bool is_accepted = false);
  void destroy_socket();
  void set_listening(bool listening) { listening_ = listening; }
  // Sends on what the socket has emitted. Call it after using the socket.
  void flush();
  // The end of the output that any socket has handed to the filter.
  [[nodiscard]] Bytes output_sent() const { return output_sent_; }
  [[nodiscard]] Time next_timer() const { return socket_ ? socket_->next_timer() : kForever; }
  void run_timers();

  [[nodiscard]] bool has_daemon() const { return scheduler_.now() >= daemon_back_at_; }
  [[nodiscard]] Time daemon_back_at() const { return daemon_back_at_; }
  [[nodiscard]] bool admits_owners() const { return has_daemon() && filter_.is_refilled(); }
  [[nodiscard]] bool has_rebooted() const { return has_rebooted_; }
  std::optional<Record>& record() { return record_; }
  void end_record(Reason reason);

  // The peer's segment has come before the refill, and the daemon answers it afterwards.
  void note_missed(const Packet& packet);

  // Faults.
  void stop_daemon(Time duration);
  void lose_table(Time refilled_at);
  void reboot(Time duration);

  // The daemon takes the owner off the filter's list, as soon as it can.
  void report_death(std::uint64_t owner);
  void join(std::uint64_t owner);

 private:
  void to_peer(const Packet& packet) override { wiring_.transmit(packet); }
  void to_kernel(const Packet& packet) override;
  void ring() override { wiring_.wake_application(); }
  void notify_daemon(Time delay) override;
  void enqueue(Op op) override;
  [[nodiscard]] protocol::Credit credit() const override;
  [[nodiscard]] std::optional<std::uint32_t> socket_expects() const override;

  void deliver(const Packet& packet);
  // Returns the wait before the next, if the filter wants one.
  std::optional<Time> tick();
  void tick_after(Time delay, int series);
  void call_when_back(Op op);
  void sweep();
  void refill();
  void repeat_syn_ack(Time gap);

  Scheduler& scheduler_;
  const Scenario& scenario_;
  Wiring wiring_;
  Filter filter_;
  std::optional<Tcp> socket_;
  std::optional<Record> record_;
  std::uint64_t cookie_ = 0;
  bool is_spliced_ = false;
  std::uint64_t last_cookie_ = Filter::kDaemon;
  std::uint64_t owner_ = 0;
  Bytes output_sent_ = 0;
  Bytes socket_sent_ = 0;  // The end of what the filter has taken from the present socket.
  std::vector<protocol::Call> missed_;  // They answer the segments that found no table.
  bool listening_ = false;
  bool has_rebooted_ = false;
  Time daemon_back_at_ = 0;
  Time meter_lapses_at_ = 0;  // If the daemon is still away then.
  int tick_series_ = 0;
  bool is_following_ = false;
};

}  // namespace holdfast::simulation
