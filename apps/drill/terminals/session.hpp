#pragma once

#include <optional>
#include <string_view>

#include "holdfast/address.hpp"
#include "holdfast/unique_fd.hpp"
#include "terminals/requests.hpp"
#include "terminals/setting.hpp"
#include "terminals/tls_client.hpp"

namespace drill {

// One terminal. Its requests fall due on a schedule that no reply moves. Those that the pipeline
// has no room for exist only as the schedule's position, so an outage costs no memory.
class Session {
 public:
  enum class State : std::uint8_t { unconnected, connecting, open, closing, finished };

  Session(const Setting& setting, std::uint32_t host, double rate, Random random);

  void connect();
  void start(Nanos time);
  // Drops the requests not yet made. One last request falls due at `time`, and a close follows.
  void finish(Nanos time);
  void abandon();
  void notice(std::uint32_t epoll_events);
  // Does what can be done now, and returns when it next has work if no event comes.
  Nanos advance(Nanos time);

  // When its patience will run out, if nothing comes before.
  [[nodiscard]] Nanos leaves_at() const;

  [[nodiscard]] State state() const { return state_; }
  [[nodiscard]] std::uint32_t host() const { return host_; }
  [[nodiscard]] Flow flow() const { return flow_; }
  [[nodiscard]] int fd() const { return socket_.get(); }
  // When the oldest unanswered request fell, or will fall, due. kNever while the terminal is
  // between two sessions by its own choice.
  [[nodiscard]] Nanos oldest_due() const;
  // The last reply; for a bulk flow, the last reply bytes.
  [[nodiscard]] Nanos last_progress() const { return last_progress_; }

  // How its last connection ended.
  [[nodiscard]] Ending last_ending() const { return last_ending_; }
  // kNever unless it has been lost for good.
  [[nodiscard]] Nanos lost_at() const { return lost_at_; }
  [[nodiscard]] std::uint64_t replies() const { return replies_; }

  // Stream positions, which count on through reconnections.
  [[nodiscard]] std::uint64_t bytes_read() const { return read_; }
  [[nodiscard]] std::uint64_t bytes_arrived() const;
  [[nodiscard]] std::uint64_t bytes_transmitted() const;
  [[nodiscard]] std::uint64_t bytes_acknowledged() const;

 private:
  Nanos gap();
  void time_backlog() const;
  Nanos work(Nanos time);
  void connected();
  void opened();
  Nanos read_some(Nanos time);
  void check_replies(std::span<const std::uint8_t> bytes, Nanos time);
  [[nodiscard]] Expected expected_reply() const;
  void answered(Nanos time);
  Nanos make_requests(Nanos time);
  Nanos write_some(Nanos time);
  [[nodiscard]] bool has_asked_all() const;
  [[nodiscard]] bool awaits_push() const;
  void fail(int error);
  [[nodiscard]] Loss as_loss(Ending how) const;
  void end(Ending how, std::string_view detail);

  // session_tls.cpp
  void decrypt(std::span<const std::uint8_t> records, Nanos time);
  // True if none is left.
  bool send_records();
  [[nodiscard]] bool in_handshake() const;

  const Setting& setting_;
  std::uint32_t host_;
  double rate_;
  Random random_;
  holdfast::UniqueFd socket_;
  std::unique_ptr<TlsClient> tls_;
  std::uint64_t handshake_end_ = 0;  // A position in what is written.
  Flow flow_;
  std::optional<holdfast::Address> source_;
  Requests requests_;
  // What has been read on the present connection.
  struct Inbox {
    ReplyChecker checker;
    std::optional<Expected> push;  // If the present message is one, or else the last.
    std::uint32_t pushes = 0;
    std::uint32_t crc = 0;  // Kept only if there are pushes.
  } inbox_;
  State state_ = State::unconnected;
  Ending last_ending_ = Ending::closed;
  bool readable_ = false;
  bool writable_ = false;
  bool finishing_ = false;
  bool asked_last_ = false;
  bool interrupted_ = false;  // Lost, and not connected again yet.
  std::uint32_t asked_ = 0;
  Nanos next_due_ = kNever;
  Nanos connect_began_ = 0;
  Nanos first_try_ = 0;   // Of a connection that is new in the run, until it has its first reply.
  Nanos hung_up_at_ = 0;  // A slow reader gets the error much later.
  Nanos lost_at_ = kNever;
  Nanos read_after_ = 0;
  Nanos write_after_ = 0;
  Nanos last_progress_ = 0;
  std::uint64_t replies_ = 0;
  std::uint64_t read_ = 0;
  std::uint64_t written_ = 0;
  std::uint64_t written_before_connect_ = 0;
};

}  // namespace drill
