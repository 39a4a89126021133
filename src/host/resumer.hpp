#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "host/early_replies.hpp"
#include "host/exchange.hpp"
#include "host/judge.hpp"
#include "host/late_replies.hpp"
#include "server/siblings.hpp"

namespace holdfast::host {

// Gives a store's sessions their sockets a few at a time, those whose peers are waiting first, so
// that they are served while the rest wait. The engine serves a line with or without a socket, so
// the order and the pace are this class's alone. Only splice() blocks.
//
// Where early replies are on, they serve the waiting peers. The first sockets then go to the lines
// that cannot do without, and the others follow in the background.
class Resumer {
 public:
  enum class Stage : std::uint8_t {
    waiting,   // It tries those that were waiting at the start.
    idle,      // It tries the others.
    retrying,  // Every ticket has been shown to the filter.
  };
  struct Start {
    Time at;
    bool handed_over = false;  // Few peers are waiting yet, and none has a backlog.
    server::Siblings siblings;
  };

  Resumer(Exchange& exchange, Judge& judge, Start start);
  // Has every line judged, and puts them and the sleepers in order.
  void begin();
  Judge::Findings judge(std::span<const std::uint64_t> ids, bool have_slept = false);
  // For the summary that ends the round.
  void note_setback(const std::string& cause) { ++setbacks_[cause]; }

  [[nodiscard]] Time due() const;
  void step();
  [[nodiscard]] Stage stage() const { return stage_; }
  [[nodiscard]] EarlyReplies& early() { return early_; }

 private:
  static constexpr std::size_t kNone = SIZE_MAX;

  [[nodiscard]] bool is_first_round() const { return stage_ != Stage::retrying; }
  [[nodiscard]] Time step_due() const;
  std::vector<std::uint64_t> waiting_among(std::span<const std::uint64_t> ids);
  void move_up(std::span<const std::uint64_t> ids);
  std::size_t put_speakers_first();
  void put_waiting_first();
  void step_early();
  [[nodiscard]] bool gives_way(Time now) const;
  void splice_needy();
  void finish_waiting();
  void begin_idle(std::size_t waiting);
  void await_late_replies();
  void end_priority();
  // Gives those that have failed, and keep their place in the round.
  std::vector<std::uint64_t> splice(std::span<const std::uint64_t> ids);
  void retry(std::uint64_t id, const std::string& cause);
  void resume_detached();
  void end_round();

  Exchange& exchange_;
  Judge& judge_;
  Start start_;
  Stage stage_ = Stage::waiting;
  EarlyReplies early_{exchange_};
  Time needy_at_ = kAtOnce;  // Later while the daemon is away.

  std::vector<std::uint64_t> round_;
  std::size_t next_ = 0;
  Time round_at_ = kAtOnce;
  std::vector<std::uint64_t> retries_;
  Clock::duration retry_delay_{};

  // Of the first round.
  std::vector<std::uint64_t> first_;  // Those that judging has found to be wanted first.
  std::size_t waiting_end_ = kNone;   // Of the sessions that were waiting at the start.
  Time priority_until_ = kNever;      // Of Agenda::first_replies_only.
  Time pause_until_ = kAtOnce;        // At the latest, while another worker is behind.
  LateReplies late_{start_.at};
  std::size_t ask_again_at_ = 0;
  std::size_t asked_up_to_ = 0;
  std::size_t silent_in_a_step_;
  std::size_t needy_in_a_step_;
  std::map<std::uint64_t, int> failures_;  // By session.

  // For the summary.
  std::size_t resumed_ = 0;
  std::map<std::string, std::size_t> setbacks_;  // Counts by cause.
};

}  // namespace holdfast::host
