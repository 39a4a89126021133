// The thread that looks after the table: it acts on the filter's notices, sweeps for what they
// missed, ticks sessions, offers orphans and records resets.
#pragma once

#include <atomic>
#include <thread>

#include "daemon/owners/nudges.hpp"
#include "daemon/sessions/ended_outages.hpp"
#include "daemon/sessions/expiring_holds.hpp"
#include "daemon/sessions/handled_marks.hpp"
#include "daemon/sessions/kept_syns.hpp"
#include "daemon/sessions/lapsed_debts.hpp"
#include "daemon/sessions/missed_segments.hpp"
#include "daemon/sessions/notice_reader.hpp"
#include "daemon/sessions/orphans.hpp"
#include "daemon/sessions/recoveries.hpp"
#include "daemon/sessions/strays.hpp"
#include "daemon/sessions/ticker.hpp"
#include "daemon/sys/sockets.hpp"

namespace holdfast::daemon {

class Sweeper {
 public:
  Sweeper(Datapath& datapath, Owners& owners, History& history, Recoveries& recoveries,
          Nudges& nudges);
  ~Sweeper();
  Sweeper(const Sweeper&) = delete;
  Sweeper& operator=(const Sweeper&) = delete;

  // When it last finished a round. It does so at least once a second, unless it is stuck.
  [[nodiscard]] Millis alive_at() const { return std::min(alive_at_.load(), reader_.alive_at()); }
  [[nodiscard]] bool is_pacing() const { return reader_.pacing().is_pressed; }

 private:
  // The ticks that a sweep has found to be due.
  struct Due {
    void add(const filter::Entry& entry, bool owner_alive);

    std::vector<protocol::Call> orphans;
    std::vector<protocol::Call> others;
  };

  void run(const std::stop_token& stop);
  void round();
  void take_notices();
  void count_takers();
  void offer_connections();
  void tick_between_offers(Due& due);
  void wait();
  void follow_tables();
  void on_notice(const filter::Notice& notice, Millis timer_lag);
  void on_reset(const filter::Notice& ended);
  [[nodiscard]] bool sweep_is_due();
  [[nodiscard]] std::map<u8, ListenAddresses::Found> find_listeners() const;
  void count_workers();
  void sweep();

  Datapath& datapath_;
  Owners& owners_;
  History& history_;
  Recoveries& recoveries_;
  Nudges& nudges_;

  std::shared_ptr<const Setup> setup_;
  EndedOutages ended_outages_;
  ExpiringHolds expiring_;
  HandledMarks handled_;
  LapsedDebts lapsed_{datapath_, owners_};
  Strays strays_;
  MissedSegments missed_{datapath_};
  Ticker ticker_{datapath_};
  NoticeReader reader_{datapath_, nudges_};
  Sockets sockets_;
  std::vector<Reset> resets_;
  Orphans orphans_{datapath_, owners_};
  Musters musters_;
  KeptSyns kept_syns_{datapath_};

  Millis swept_at_ = 0;
  Millis sweep_cost_ = 0;
  bool unsettled_ = false;      // The last sweep found something that needs another soon.
  bool has_new_taker_ = false;  // An owner got ready for offers while a sweep was wanted.
  Millis first_expiry_ = protocol::kNever;  // Among the tombstones and addresses that it saw.
  Counters counters_at_sweep_{};
  std::atomic<Millis> alive_at_{now()};
  std::jthread thread_;
};

}  // namespace holdfast::daemon
