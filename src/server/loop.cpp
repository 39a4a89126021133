#include "server/loop.hpp"

#include <poll.h>

#include <algorithm>

#include "server/due_rows.hpp"
#include "server/server_impl.hpp"
#include "server/store_layout.hpp"
#include "server/undelivered.hpp"

namespace holdfast::server {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kReadBuffer = std::size_t{256} << 10;
constexpr std::size_t kAcceptStep = 32;
constexpr std::size_t kSmallOutput = std::size_t{16} << 10;
constexpr auto kAcceptRetry = 100ms;

// Bulk sessions may add to a batch what they would move at this rate during one sync. A fast disk
// thus gets small batches, which keeps small requests quick, and a slow one still gets its volume.
constexpr std::size_t kBulkBytesPerMicrosecond = 256;
constexpr std::size_t kLeastBulkBudget = std::size_t{1} << 20;
constexpr std::size_t kMostBulkBudget = std::size_t{8} << 20;
// Nothing more is read into a batch of this size, which bounds memory when the disk stalls.
constexpr std::size_t kFullBatch = std::size_t{64} << 20;

}  // namespace

Loop::Loop(Server& server, const ServerOptions& options, const Handler& handler, const Log& log,
           Tenure tenure)
    : tenure_(std::move(tenure)),
      memory_(memory_budget(options), Server::Impl::of(server).role.undivided_memory),
      lineage_(options, log, tenure_.owner, tenure_.follower->store_id(), tenure_.accepts_loss,
               Server::Impl::of(server).high_water),
      store_(std::in_place, *tenure_.lease, found_, keys_of(options),
             store::Limits{.most_log_bytes = memory_.bytes() / 2}, tenure_.follower.get(),
             lineage_.gate(), places_of(options).mirror),
      copy_watch_(tenure_.owner, *store_, log),
      table_(*store_, found_),
      context_{.server = server,
               .options = options,
               .handler = handler,
               .log = log,
               .owner = tenure_.owner,
               .store = *store_,
               .table = table_,
               .lineage = lineage_,
               .companion = Server::Impl::of(server).companion,
               .guard = CrashGuard(tenure_.lease->crash_notes(), found_.sessions),
               .undo = UndoLog(store_->records(), table_),
               .read_buffer = std::vector<char>(kReadBuffer),
               .now = Clock::now(),
               .bulk_budget = kLeastBulkBudget,
               .most_sockets = most_sockets()} {
  lineage_.open(*store_, table_, found_);
}

Loop::~Loop() {
  if (context_.companion != nullptr) context_.companion->detach();
  store_.reset();
  tenure_.owner.release();
  listeners_.clear();
  tenure_.lease.reset();
}

void Loop::run(Mailbox& mailbox, const std::function<void()>& on_serving, bool spare) {
  context_.poller.add(mailbox.fd(), EPOLLIN, mail_ready_);
  context_.poller.add(context_.owner.event_fd(), EPOLLIN, owner_ready_);
  context_.poller.add(store_->event_fd(), EPOLLIN, store_ready_);
  spare_ = spare;
  had_outage_ = !found_.sessions.empty();
  if (context_.companion != nullptr) {
    context_.companion->attach(context_);
  } else if (!table_.list(stored_key(KeySpace::message)).empty()) {
    throw store::Unusable(kMessagesWaitForSteps);
  }
  resumer_.emplace(context_, std::move(found_), started_, tenure_.handed_over,
                   Server::Impl::of(context_.server).role);
  upstreams_.emplace(context_);
  resumer_->announce();                  // Now that find() and upstream() know every session.
  context_.debts.declare_now(context_);  // A resume commits all the input that is stored.
  if (context_.handler.on_start) {
    context_.undo.run(nullptr, [&] { context_.handler.on_start(context_.server); });
  }
  if (tenure_.handed_over) {
    // The last holder's listener is still drawing connections, which nobody will accept.
    resumer_->step();
    start_accepting();
  }

  bool retired = false;
  while (!retired && !mailbox.stopped() && !tenure_.lease->asked_to_leave()) {
    wait();
    if (tenure_.lease->fenced()) throw store::Fenced();
    if (mail_ready_.take()) {
      for (const auto& task : mailbox.take()) context_.undo.run(nullptr, std::ref(task));
    }
    turn();
    if (!serving_ && resumer_->all_presented() && lineage_.is_settled()) {
      start_serving();
      if (on_serving) on_serving();
      if (spare) retirement_.emplace();
    } else if (!serving_ && !accepting_ && resumer_->waiting_presented()) {
      start_accepting();
    }
    if (retirement_ && context_.now >= retirement_->due()) accept();
    retired = retirement_ && retirement_->step(context_, *upstreams_);
  }
  wind_down();
  if (retired && !Retirement::has_work(context_)) lineage_.note_retirement();
  if (tenure_.lease->asked_to_leave()) throw store::Fenced();
}

void Loop::wait() {
  const Clock::time_point due = next_due();
  context_.poller.wait_until(due);
  const Clock::time_point last_turn = std::exchange(context_.now, Clock::now());
  context_.polled_at = last_turn;
  if (context_.now - kAway > std::max(due, last_turn)) note_absence(last_turn);
}

void Loop::note_absence(Clock::time_point began) {
  context_.horizon.note_absence(began, context_.now);
  for (const std::uint64_t id : context_.outbound) find(id)->note_absence(began);
}

Clock::time_point Loop::next_due() const {
  const Agenda& agenda = context_.agenda;
  if (!agenda.quick.empty() && !batch_is_full()) return kAtOnce;
  if (!agenda.bulk.empty() && context_.batch_bytes < context_.bulk_budget) return kAtOnce;
  return std::min({store_->due(), resumer_->due(), accept_at_, records_at_, next_deadline(),
                   context_.newcomers.due(), vitals_.due(),
                   context_.companion != nullptr ? context_.companion->due() : kNever,
                   retirement_ ? retirement_->due() : kNever,
                   agenda.trims.empty() ? kNever : agenda.trims.front().first,
                   serving_ ? upstreams_->due() : kNever});
}

// A loop that slept until a distant deadline could not tell that it was stopped just before it.
Clock::time_point Loop::next_deadline() const {
  const auto& timers = context_.agenda.timers;
  const bool none = timers.empty() && !table_.has_due_times() && context_.probation.due() == kNever;
  if (none || disk_is_stalled()) return kNever;
  return std::min({table_.due(context_.horizon), context_.probation.due(), context_.now + kAway,
                   timers.empty() ? kNever : find(timers.begin()->second)->timer_passes_at()});
}

// Nothing is acknowledged or sent meanwhile, so to the peers the server is away.
bool Loop::disk_is_stalled() const {
  return store_->syncing() && context_.now - batch_started_ > kAway;
}

void Loop::turn() {
  if (owner_ready_.take()) process_owner_events();
  if (listener_ready_.take() || context_.now >= accept_at_) accept();
  // A needless connection would keep a spare store for good.
  if (retirement_ && context_.now >= upstreams_->due()) {
    upstreams_->set_wanted(Retirement::has_work(context_));
  }
  if (serving_) upstreams_->step();
  for (const std::uint64_t id : context_.outbound) find(id)->review_input();
  if (!disk_is_stalled()) run_timers();
  run_trims();
  run_quick();
  if (context_.now >= context_.probation.due() && !disk_is_stalled()) end_probation();
  if (!disk_is_stalled()) run_due_rows(context_);
  if (store_ready_.take()) finish_batch();
  run_bulk();
  if (context_.companion != nullptr) context_.companion->step();
  if (vitals_.drain(context_) && (accepting_ || serving_)) accept();
  memory_.enforce(context_);
  context_.newcomers.step(context_);
  start_batch();
  if (context_.now >= records_at_) read_records();
  if (!store_->syncing() && !store_->has_changes()) context_.debts.declare_now(context_);
  if (records_at_ != kAtOnce) context_.debts.reader_rests(context_.owner);
  resumer_->step();
  vitals_.health.sync_began = store_->syncing() ? batch_started_ : kNever;
  vitals_.health.memory_budget_bytes = memory_.bytes();
  vitals_.health.record_limit_bytes = context_.options.max_record_backlog;
  vitals_.health.records_paused =
      told_reader_paused_ && context_.now < context_.started + kPauseForDeadlyRow;
  vitals_.health.disk_full = told_disk_full_;
  vitals_.publish(context_, *upstreams_);
}

// Leaves the successor no input to replay that has already been handled, and the store no output
// that has been acknowledged.
void Loop::wind_down() {
  // A connection that is still queued would be held, and wait for the daemon to offer it.
  if (!listeners_.empty()) accept();
  listeners_.clear();
  trim_early(0);
  store_->save_trims();
  if (store_->syncing()) sync_last_changes();
  sync_last_changes();
  offer_last_records();
}

// Finishes the batch that is in flight, or else a new one.
void Loop::sync_last_changes() {
  if (!store_->syncing()) commit(Clock::now(), true);
  while (!store_->finish(durable_)) {
    if (store_->disk_full()) {
      throw std::system_error(ENOSPC, std::generic_category(), "save the last changes");
    }
    pollfd event{.fd = store_->event_fd(), .events = POLLIN};
    poll(&event, 1, -1);
  }
  context_.debts.batch_is_durable(context_.owner);
  table_.batch_is_durable(context_.now);
  release_batch();
}

// New connections, and those that were never stored, do not wait for the idle sessions' splices.
// Every stored session has been judged, and cannot pass for a new one.
void Loop::start_accepting() {
  accepting_ = true;
  // With upstreams the daemon would search its whole table, and the splices would wait for that.
  if (context_.options.upstreams.empty()) context_.owner.finish_recovery();
  accept();
}

void Loop::start_serving() {
  context_.owner.keep_held(false);
  context_.owner.finish_recovery();
  accept();
  process_owner_events();
  table_.start_clock(context_.now, had_outage_);
  if (has_undelivered(table_)) context_.log("rows under {} wait to be settled", kUndelivered);
  serving_ = true;
  tenure_.predecessor.reset();
  tenure_.follower.reset();  // Only now, since freeing its memory takes milliseconds.
}

int Loop::listen(const Address& address) {
  auto found = listeners_.find(address);
  if (found == listeners_.end()) {
    found = listeners_.try_emplace(address, context_.owner.listen(address)).first;
    context_.poller.add(found->second.fd(), EPOLLIN | EPOLLET, listener_ready_);
  }
  return found->second.fd();
}

void Loop::process_owner_events() {
  Events events = context_.owner.process_events();
  if (events.fenced) throw store::Fenced();
  for (Session& session : events.accepted) {
    // The shim takes a stored session for a new one if its resume is still being retried. Dropping
    // it leaves it held for the next try; opening it would handle its first input twice.
    if (find(session.ticket().id()) != nullptr) continue;
    open(std::move(session));
  }
  for (Session& session : events.connected) {
    if (find(session.ticket().id()) == nullptr) upstreams_->adopt(std::move(session));
  }
}

// A spare store takes sessions only while it has rows for a person, who may list them through one.
void Loop::accept() {
  accept_at_ = kNever;
  const bool wanted = !context_.is_draining && (!spare_ || has_undelivered(table_));
  if (!context_.options.listen || (!wanted && listeners_.empty())) return;
  accept_on(*context_.options.listen);
  for (const Address& address : context_.options.also_listen) accept_on(address);
  if (wanted || accept_at_ == kAtOnce) return;
  for (const auto& [address, listener] : listeners_) context_.poller.remove(listener.fd());
  listeners_.clear();
}

void Loop::accept_on(const Address& address) {
  std::vector<Session> sessions;
  try {
    sessions = context_.owner.accept(listen(address), kAcceptStep);
    // A short list may have been cut by an error, so only an empty one ends the round.
    if (!sessions.empty()) accept_at_ = kAtOnce;
  } catch (const std::system_error& error) {
    if (error.code() == Errc::fenced) throw;
    // Sessions are never given up for want of a listener.
    if (!serving_ && context_.links.empty() && error.code() != Errc::no_daemon &&
        error.code() != Errc::try_again)
      throw;
    complain_of_accept(error.what());
    accept_at_ = std::min(accept_at_, context_.now + kAcceptRetry);
  }
  for (Session& session : sessions) open(std::move(session));
}

void Loop::open(Session session) {
  if (context_.links.size() < context_.most_sockets) {
    Link::open(context_, std::move(session));
    return;
  }
  complain_of_accept("the descriptor limit is reached");
  session.abort(ResetCause::over_limit);
}

void Loop::complain_of_accept(std::string_view cause) {
  if (context_.now < next_complaint_) return;
  context_.log("cannot take new sessions: {}", cause);
  next_complaint_ = context_.now + 10s;
}

void Loop::run_timers() {
  auto& timers = context_.agenda.timers;
  while (!timers.empty() && timers.begin()->first <= context_.now) {
    if (!find(timers.begin()->second)->timer_expired()) return;
  }
}

void Loop::run_trims() {
  auto& trims = context_.agenda.trims;
  if (trims.empty() || trims.front().first > context_.now) return;
  // Looking a little ahead makes one wake-up do for many.
  for (const auto horizon = context_.now + 20ms;
       !trims.empty() && trims.front().first <= horizon;) {
    Link* const link = find(trims.front().second);
    trims.pop_front();
    if (link != nullptr) link->trim_when_due();
  }
}

void Loop::end_probation() {
  for (const std::uint64_t id : context_.probation.conclude(context_.now)) {
    if (Link* const link = find(id)) link->end_for_exception();
  }
}

bool Loop::batch_is_full() const {
  return context_.batch_bytes >= std::clamp(memory_.bytes() / 4, kMostBulkBudget, kFullBatch);
}

void Loop::run_quick() {
  auto& quick = context_.agenda.quick;
  for (std::size_t left = quick.size(); left > 0 && !batch_is_full(); --left) {
    Link* const link = find(quick.front());
    quick.pop_front();
    if (link != nullptr) link->take_quick_turn();
  }
}

// About one buffer's worth, and then the poller gets to say who else is waiting.
void Loop::run_bulk() {
  auto& bulk = context_.agenda.bulk;
  const std::size_t limit = std::min(context_.bulk_budget, context_.batch_bytes + kReadBuffer);
  for (std::size_t left = bulk.size(); left > 0 && context_.batch_bytes < limit; --left) {
    Link* const link = find(bulk.front());
    bulk.pop_front();
    if (link != nullptr) link->take_bulk_turn();
  }
}

void Loop::finish_batch() {
  const bool finished = store_->finish(durable_);
  if (const bool full = store_->disk_full(); full != std::exchange(told_disk_full_, full)) {
    context_.log("{}", full ? "the disk is full: sessions wait" : "the disk has room again");
  }
  if (!finished) return;
  if (context_.now - batch_started_ > kAway) note_absence(batch_started_);
  context_.debts.batch_is_durable(context_.owner);
  context_.synced_batch = context_.next_batch - 1;
  table_.batch_is_durable(context_.now);
  ++vitals_.health.syncs;
  vitals_.health.sync_time += context_.now - batch_started_;
  usual_sync_ += (context_.now - batch_started_ - usual_sync_) / 8;
  context_.bulk_budget =
      std::clamp(usual_sync_ / 1us * kBulkBytesPerMicrosecond, kLeastBulkBudget, kMostBulkBudget);
  start_batch();  // First, so that the disk works while the replies go out.
  release_batch();
  if (records_at_ == kNever) records_at_ = kAtOnce;
}

void Loop::start_batch() {
  if (store_->due() > context_.now) {
    // Sessions that have ended may have taken all that was counted with them.
    if (!store_->has_changes()) memory_.add(std::exchange(context_.batch_bytes, 0));
    return;
  }
  commit(context_.now);
  memory_.add(std::exchange(context_.batch_bytes, 0));
  batch_started_ = context_.now;
}

void Loop::trim_early(std::size_t least_output) {
  auto& trims = context_.agenda.trims;
  for (const auto& trim : std::exchange(trims, {})) {
    Link* const link = find(trim.second);
    if (link == nullptr) continue;
    if (link->saved().output.size() >= least_output) {
      link->trim_when_due();
    } else {
      trims.push_back(trim);
    }
  }
  std::ranges::sort(trims);
}

void Loop::commit(Clock::time_point now, bool last) {
  if (context_.companion != nullptr) context_.companion->before_batch(last);
  if (store_->starts_checkpoint(now)) trim_early(kSmallOutput);
  for (const std::uint64_t id : context_.agenda.unsealed) {
    if (Link* const link = find(id)) link->seal();
  }
  context_.agenda.unsealed.clear();
  context_.debts.batch_starts(context_);
  store_->commit(now);
  table_.batch_has_started();
  ++context_.next_batch;
}

void Loop::release_batch() {
  lineage_.batch_is_durable();
  copy_watch_.batch_is_durable();
  released_.clear();
  for (const store::Durable& durable : durable_) {
    Link* const link = find(durable.id);
    if (link == nullptr) continue;
    released_.push_back(link);
    link->synced(durable, release_);
  }
  release_.commit(context_.owner);
  std::ranges::partition(released_,
                         [](Link* link) { return link->core().writable() <= kSmallOutput; });
  for (Link* link : released_) link->flush();
}

}  // namespace holdfast::server
