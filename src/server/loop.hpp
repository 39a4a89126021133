#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "server/context.hpp"
#include "server/copy_watch.hpp"
#include "server/lineage.hpp"
#include "server/link.hpp"
#include "server/listener.hpp"
#include "server/mailbox.hpp"
#include "server/memory_budget.hpp"
#include "server/resumer.hpp"
#include "server/retirement.hpp"
#include "server/tenure.hpp"
#include "server/upstreams.hpp"
#include "server/vitals.hpp"

namespace holdfast::server {

// Serves one store. Each turn runs the handler on what has arrived, which fills the next batch, and
// lets out the acknowledgments and output of a batch whose sync has returned.
class Loop {
 public:
  Loop(Server& server, const ServerOptions& options, const Handler& handler, const Log& log,
       Tenure tenure);
  // Hands the store and the sessions on before it spends time closing sockets.
  ~Loop();

  // Returns once the mailbox is stopped. Calls `on_serving` when every stored session has been
  // tried. A spare store's also returns once it is empty.
  void run(Mailbox& mailbox, const std::function<void()>& on_serving, bool spare);

  [[nodiscard]] Link* find(std::uint64_t id) const { return context_.find(id); }
  [[nodiscard]] Link* upstream(std::size_t index) const {
    Link* const link = upstreams_ ? upstreams_->link(index) : nullptr;
    return link != nullptr && !link->is_set_aside() ? link : nullptr;  // It would hear no answer.
  }
  [[nodiscard]] const Upstreams& upstreams() const { return *upstreams_; }
  [[nodiscard]] Table& table() { return table_; }
  [[nodiscard]] int directory() const { return tenure_.lease->directory(); }

 private:
  void wait();
  void note_absence(Clock::time_point began);
  [[nodiscard]] Clock::time_point next_due() const;
  [[nodiscard]] Clock::time_point next_deadline() const;
  [[nodiscard]] bool disk_is_stalled() const;
  void turn();
  void wind_down();
  void sync_last_changes();

  void start_accepting();
  void start_serving();
  int listen(const Address& address);
  void process_owner_events();
  void accept();
  void accept_on(const Address& address);
  void open(Session session);
  void complain_of_accept(std::string_view cause);

  void run_timers();
  void run_trims();
  // Asks now, and not when it is due, how much is acknowledged of each output of this size or more.
  void trim_early(std::size_t least_output);
  void end_probation();
  void run_quick();
  void run_bulk();
  [[nodiscard]] bool batch_is_full() const;

  // loop_records.cpp
  void read_records();
  bool reader_must_pause();
  void offer_last_records();
  [[nodiscard]] std::uint64_t backlog_limit(std::uint64_t bytes) const;
  void review_backlog(std::uint64_t bytes);

  void finish_batch();
  void start_batch();
  void commit(Clock::time_point now, bool last = false);
  void release_batch();

  Clock::time_point started_ = Clock::now();
  Tenure tenure_;
  MemoryBudget memory_;
  Lineage lineage_;
  store::Recovered found_;
  std::optional<store::Store> store_;
  CopyWatch copy_watch_;
  RowTable table_;
  Context context_;
  std::optional<Resumer> resumer_;
  std::optional<Upstreams> upstreams_;
  std::optional<Retirement> retirement_;
  Vitals vitals_;

  bool spare_ = false;
  bool had_outage_ = false;
  bool accepting_ = false;
  bool serving_ = false;
  std::map<Address, Listener> listeners_;
  Clock::time_point accept_at_ = kNever;
  Clock::time_point next_complaint_ = kAtOnce;
  Clock::time_point records_at_ = kAtOnce;
  bool told_disk_full_ = false;
  bool told_reader_paused_ = false;
  Clock::time_point batch_started_;
  Clock::duration usual_sync_{};

  ReadyFlag mail_ready_;
  ReadyFlag owner_ready_;
  ReadyFlag store_ready_;
  ReadyFlag listener_ready_;

  // Kept between batches for their memory.
  std::vector<store::Durable> durable_;
  std::vector<Link*> released_;
  client::Release release_;
};

}  // namespace holdfast::server
