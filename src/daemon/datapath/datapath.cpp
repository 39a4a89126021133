#include "daemon/datapath/datapath.hpp"

#include <algorithm>
#include <future>

#include "daemon/datapath/census.hpp"
#include "daemon/datapath/holds.hpp"
#include "daemon/datapath/move.hpp"
#include "daemon/datapath/refill.hpp"
#include "daemon/datapath/table_ids.hpp"
#include "daemon/sys/log.hpp"
#include "filter/stamps.hpp"

namespace holdfast::daemon {
namespace {

filter::Settings fresh_settings(const Config& config) {
  return {.mark = config.mark, .born_at = now(), .refilling = 1};
}

u64 fresh_table_id(const Config& config, const Tables* old, const Records& records) {
  const auto running = old ? std::optional(old->settings().table_id) : std::nullopt;
  return next_table_id(config, running, records.highest_table_count());
}

filter::Settings settings_for(const Config& config, filter::Settings settings) {
  refuse_new_mark(config, settings.mark);
  settings.layout_version = filter::kLayoutVersion;
  settings.refilling = 0;
  return settings;
}

// A reload can be refused, but no session resumes unless a daemon starts.
void keep_covering(Config& next, const Tables& tables, bool is_reload) {
  if (!next.interfaces) return;
  if (is_reload) return refuse_uncovering(next, tables);
  for (const std::string& name : find_uncovered(next, tables)) {
    log("sessions are using {}, so it stays covered although `interfaces` leaves it out", name);
    next.interfaces->push_back(name);
  }
}

// The copy is as full as the peers make it, so no check ahead of the start can tell.
void keep_input_copy(Sizes& sizes, const Tables& tables) {
  if (tables.would_input_fit(sizes)) return;
  sizes.input_copy_mib = tables.input_copy_mib();
  log("input_copy_mib is too small for what the filter holds now, so it stays {} until a reload",
      sizes.input_copy_mib);
}

// Likewise, a daemon starts while any service has its file.
void provide_records(Records& records, const Config& config, bool is_reload) {
  std::size_t failures = 0;
  for (const ServiceConfig& service : config.services) {
    const bool had_failed = !records.problem_of(service.name).empty();
    try {
      records.provide(config, service);
    } catch (const std::exception& error) {
      if (++failures == config.services.size() || (is_reload && !had_failed)) throw;
      log("no gateway can own service {} for now: {}", service.name, error.what());
    }
  }
}

// Fills in the tables and programs. `old` are the running tables, if any.
void load(Datapath::Change& change, Setup& next, const std::shared_ptr<const Tables>& old) {
  const bool reuse = !change.starts_empty && old->fit(next.config.sizes);
  next.tables =
      reuse ? old : std::make_shared<Tables>(Tables::create(next.config.sizes, old.get()));
  change.programs = std::make_shared<Programs>(
      next.tables, reuse ? find_running() : std::vector<Program>(), links_to_cover(next.config));
  change.replaced = reuse ? nullptr : old;
}

void write_settings(const Datapath::Change& change, bool refilling) {
  const Tables& tables = *change.setup->tables;
  filter::Settings settings = change.setup->settings;
  settings.generation = tables.generation();
  if (change.starts_empty) settings.born_at = now();
  settings.refilling = refilling ? 1 : 0;
  tables["hf_settings"].put(u32{0}, settings);
}

// A daemon that died in a move may have left its freeze.
void thaw(const Tables& tables) { tables.turn().write(filter::turn_of(tables.generation())); }

control::CallSocket open_call_socket() {
  for (const Link& link : list_links()) {
    if (!link.loopback) continue;
    if (!link.up) bring_up(link);  // Calls travel over it.
    set_permanent_neighbours(link, true);
  }
  return {};
}

}  // namespace

Datapath::Datapath(std::function<void()> on_progress)
    : on_progress_(std::move(on_progress)), calls_(open_call_socket()) {}

Datapath::Change Datapath::prepare(const Config& config, State state) {
  const std::shared_ptr<const Setup> current = setup();
  std::vector<Program> running = current ? std::vector<Program>() : find_running();
  std::shared_ptr<const Tables> old = current ? current->tables : nullptr;
  if (!old && !running.empty()) old = std::make_shared<Tables>(Tables::of(running.front()));
  const std::shared_ptr<const Tables> kept = state == State::keep ? old : nullptr;

  const auto settings = kept ? kept->settings() : fresh_settings(config);
  const auto next = std::make_shared<Setup>(
      Setup{config, nullptr, settings_for(config, settings), number_services(config, old.get())});
  if (state == State::keep) refuse_lower_interfaces(config);
  if (kept) refuse_stranding(*next, *kept);
  if (kept) keep_covering(next->config, *kept, current != nullptr);
  if (kept && !current) keep_input_copy(next->config.sizes, *kept);
  provide_records(records_, config, current != nullptr);
  if (!kept) next->settings.table_id = fresh_table_id(config, old.get(), records_);
  // A daemon may have died in the middle of a refill.
  Change change{.setup = next, .starts_empty = !kept, .refills = settings.refilling != 0};
  if (kept && current && current->load_problem.empty() && kept->fit(config.sizes)) {
    next->tables = kept;
    return change;
  }
  try {
    load(change, *next, old);
  } catch (const std::exception& error) {
    // No session can be resumed without a daemon, so one that can drive the old filter does.
    if (current || !kept || !kept->has_own_layout()) throw;
    next->load_problem = error.what();
    next->tables = kept;
    change.programs = std::make_shared<Programs>(kept, std::move(running));
    log("carrying on with the filter that was running, since the new one failed: {}", error.what());
  }
  return change;
}

void Datapath::commit(const Change& change) {
  const std::lock_guard lock(mutex_);
  const Setup& next = *change.setup;
  const Tables& tables = *next.tables;
  const bool first = !programs_;
  // The first table of a boot has held nobody up. Owners can use any other before it is complete.
  const bool holds_up =
      change.replaced || (change.refills && records_.highest_table_count().has_value());
  if (holds_up) records_.note_hold_up();
  Survey found;
  try {
    found = survey(next.config, first);
    write_services(next);
    if (change.replaced || change.starts_empty) write_first_prospects(next);
    write_settings(change, change.refills);
    const filter::Caller daemon{.role = filter::Role::daemon};
    tables["hf_callers"].put(calls_.cookie(), daemon);
    for (const auto& socket : bulk_calls_) tables["hf_callers"].put(socket.cookie(), daemon);
    thaw(change.replaced ? *change.replaced : tables);
    // Only now, so that starts which fail do not run the count up.
    if (first || change.starts_empty) {
      save_table_id(next.config, next.settings.table_id);
      records_.note_table_count(protocol::count_in(next.settings.table_id));
    }
    if (change.replaced) hand_over(change, found);
  } catch (...) {
    restore_old_setup();
    throw;
  }
  std::unique_lock setup_lock(setup_mutex_);
  const std::shared_ptr<const Setup> before = std::exchange(setup_, change.setup);
  setup_lock.unlock();
  if (change.programs) programs_ = change.programs;
  if (first) cover(found, change.replaced ? Tidying::later : Tidying::now);
  if (change.refills) refill(change.starts_empty ? change.replaced.get() : nullptr);
  write_settings(change, false);  // A new table's waits run from when it began to hear the peers.
  if (holds_up) records_.note_hold_up();
  for (const auto& [index, service] : next.services) {
    if (!before || before->index_of(service.name) == 0)
      records_.inherit_marks(next.config, service);
  }
  if (!before) return;
  for (const auto& [index, service] : before->services) {
    if (next.index_of(service.name) != 0) continue;
    for (const auto& [place, heir] : next.services) {
      if (before->index_of(heir.name) == 0) records_.pass_marks_on(service, heir);
    }
    records_.remove(before->config, service);
  }
}

// No connection opens until it is done, so it does not throw, and does not try for ever.
void Datapath::refill(const Tables* lost) {
  constexpr int kAttempts = 3;
  for (int attempt = 0; attempt < kAttempts; ++attempt) {
    try {
      if (attempt > 0) reconcile();  // The calls may have found their hook gone.
      const Millis began_at = now();
      std::optional<LostCopy> copy;  // The sessions matter more, so only one attempt has it.
      if (attempt == 0 && lost && lost->has_own_layout()) copy.emplace(*lost);
      if (const u64 held = refill_table(*setup_, records_, copy ? &*copy : nullptr, bulk_calls_)) {
        log("refilled the table with {} sessions in {} ms", held, now() - began_at);
      }
      std::vector<protocol::Call> holds = recall_holds(setup_->config);
      call(protocol::Op::extend, holds);
      return;
    } catch (const std::exception& error) {
      log("refilling the table from the version records: {}", error.what());
    }
  }
}

void Datapath::restore_old_setup() {
  if (programs_) write_services(*setup_);
  withdraw_dormant();
  if (programs_) reconcile();
}

void Datapath::finish() {
  const std::lock_guard lock(mutex_);
  if (programs_ && unsettled_) reconcile();
}

// The hooks are changed while traffic flows, before and after this passes the turn.
void Datapath::hand_over(const Change& change, const Survey& found) {
  const Tables& tables = *change.setup->tables;
  write_addresses(tables, found.addresses);
  for (const Link& link : found.wanted) {
    for_each_hook(link, [&](const Hook& hook) {
      line_up(hook, plan_for(link, hook.direction, *change.programs));
      on_progress_();
    });
  }
  if (change.starts_empty) {
    write_settings(change, change.refills);
    tables.turn().write(filter::turn_of(tables.generation()));
    return;
  }
  const Millis began_at = now();
  std::map<u8, u64> strays;  // See sessions/strays.hpp.
  move_sessions(*change.replaced, tables, [&](u8 service, const Flow& flow) {
    const u64 bit = control::stray_bit(flow.peer);
    if ((strays[service] & bit) != 0) return;
    strays[service] |= bit;
    if (const auto file = records_.of(change.setup->name_at(service))) {
      const auto known = header_word(file->fd(), control::HeaderWord::stray_addresses);
      control::announce_strays(file->fd(), static_cast<u64>(known) | bit, now());
    }
  });
  log("moved the sessions to new tables, pausing them for {} ms", now() - began_at);
}

protocol::Status Datapath::call_on(control::CallSocket& socket, protocol::Op op,
                                   std::span<protocol::Call> calls) {
  if (op != protocol::Op::reset) return socket.call(op, calls);
  const auto is_conditional = [](const protocol::Call& call) {
    return has_flag(call, protocol::kIfHeld | protocol::kIfLive);
  };
  std::vector<protocol::Call> ending;
  std::ranges::remove_copy_if(calls, std::back_inserter(ending), is_conditional);
  records_.end(*setup(), std::exchange(ending, {}));
  const protocol::Status status = socket.call(op, calls);
  std::ranges::copy_if(calls, std::back_inserter(ending), [&](const protocol::Call& call) {
    return is_conditional(call) && call.status == protocol::Status::ok;
  });
  records_.end(*setup(), ending);
  return status;
}

protocol::Status Datapath::call(protocol::Op op, std::span<protocol::Call> calls) {
  return call_on(calls_, op, calls);
}

void Datapath::call_in_bulk(protocol::Op op, std::span<protocol::Call> calls) {
  const std::size_t share =
      std::max<std::size_t>(calls.size() / bulk_calls_.size() + 1, protocol::kMaxEntries);
  std::vector<std::future<protocol::Status>> parts;
  for (control::CallSocket& socket : bulk_calls_) {
    const auto part = calls.first(std::min(share, calls.size()));
    if (part.empty()) break;
    calls = calls.subspan(part.size());
    parts.push_back(std::async(std::launch::async,
                               [this, &socket, op, part] { return call_on(socket, op, part); }));
  }
  for (auto& part : parts) part.get();
}

void Datapath::call_widely(protocol::Op op, std::span<protocol::Call> calls) {
  if (calls.size() > protocol::kMaxEntries) return call_in_bulk(op, calls);
  call(op, calls);
}

std::shared_ptr<const Setup> Datapath::setup() const {
  const std::lock_guard lock(setup_mutex_);
  return setup_;
}

std::vector<InterfaceState> Datapath::interfaces() const {
  const std::lock_guard lock(setup_mutex_);
  return published_;
}

void Datapath::remove() {
  const std::lock_guard lock(mutex_);
  programs_.reset();
  // Unprotected connections go on, so both guards stand down before the filter leaves.
  firewall_.remove();
  if (setup_) (*setup_->tables)["hf_guard"].put(filter::GuardSlot::detached, u64{1});
  ExitGuard::leave_shared_groups();
  for (const Link& link : list_links()) {
    uncover(link);
    if (link.loopback) set_permanent_neighbours(link, false);
  }
}

}  // namespace holdfast::daemon
