#include "daemon/datapath.hpp"

#include <algorithm>
#include <future>

#include "daemon/log.hpp"
#include "daemon/move.hpp"

namespace holdfast::daemon {
namespace {

// A breach is dated from the last look, so a longer rest would reset sessions that were idle.
constexpr Millis kLongestRestMs = 500;

filter::Settings fresh_settings(const Config& config, const TableIds& ids, const Tables* old) {
  const auto running = old ? std::optional(old->settings().table_id) : std::nullopt;
  return {.mark = config.mark, .table_id = ids.next(running), .born_at = now()};
}

filter::Settings settings_for(const Config& config, filter::Settings settings) {
  if (settings.mark != config.mark) {
    fail("mark cannot change from {:#x} while the filter is attached: run `holdfast detach` first",
         settings.mark);
  }
  settings.layout_version = filter::kLayoutVersion;
  return settings;
}

std::vector<Link> links_to_cover(const Config& config) {
  std::vector<Link> links = list_links();
  std::erase_if(links, [&](const Link& link) { return why_not_covered(link, config) != nullptr; });
  return links;
}

// An interface may vanish at any moment, and that is nobody's fault.
bool is_gone(const std::exception& error) {
  const auto* system = dynamic_cast<const std::system_error*>(&error);
  return system && system->code() == std::errc::no_such_device;
}

void for_each_hook(const Link& link, const std::function<void(const Hook&)>& change) {
  try {
    for (const auto direction : kDirections) change({link.index, direction});
  } catch (const std::exception& error) {
    if (!is_gone(error)) throw;
  }
}

void uncover(const Link& link) {
  for_each_hook(link, [](const Hook& hook) { install(hook, {}); });
}

void refuse_uncovering(const Config& running, const Config& next, const Tables& tables) {
  std::map<u32, std::string> leaving;
  for (const Link& link : links_to_cover(running)) {
    if (why_not_covered(link, next)) leaving[link.index] = link.name;
  }
  if (leaving.empty()) return;
  tables.for_each_session([&](const filter::Entry& entry) {
    const auto link = leaving.find(entry.session.splice.ifindex);
    if (link == leaving.end() || entry.session.phase == Phase::ended) return;
    fail("sessions are using {}: keep it in `interfaces` until they have ended", link->second);
  });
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

void write_settings(const Datapath::Change& change) {
  const Tables& tables = *change.setup->tables;
  filter::Settings settings = change.setup->settings;
  settings.generation = tables.generation();
  if (change.starts_empty) settings.born_at = now();
  tables["hf_settings"].put(u32{0}, settings);
}

// A daemon that died in a move may have left its freeze.
void thaw(const Tables& tables) { tables.turn().write(filter::turn_of(tables.generation())); }

control::CallSocket open_call_socket() {
  for (const Link& link : list_links()) {
    if (link.loopback && !link.up) bring_up(link);  // Calls travel over it.
  }
  return {};
}

}  // namespace

Datapath::Datapath(const std::filesystem::path& state_dir)
    : calls_(open_call_socket()), table_ids_(state_dir) {}

Datapath::Change Datapath::prepare(const Config& config, State state) {
  const std::shared_ptr<const Setup> current = setup();
  std::vector<Program> running = current ? std::vector<Program>() : find_running();
  std::shared_ptr<const Tables> old = current ? current->tables : nullptr;
  if (!old && !running.empty()) old = std::make_shared<Tables>(Tables::of(running.front()));
  const std::shared_ptr<const Tables> kept = state == State::keep ? old : nullptr;

  const auto settings = kept ? kept->settings() : fresh_settings(config, table_ids_, old.get());
  const auto next = std::make_shared<Setup>(
      Setup{config, nullptr, settings_for(config, settings), number_services(config, old.get())});
  if (state == State::keep) refuse_lower_interfaces(config);
  if (kept) refuse_stranding(*next, *kept);
  if (kept && current && config.interfaces != current->config.interfaces)
    refuse_uncovering(current->config, config, *kept);
  Change change{.setup = next, .starts_empty = !kept};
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
  Survey found;
  try {
    found = survey(next.config, first);
    write_services(next);
    write_settings(change);
    const filter::Caller daemon{.role = filter::Role::daemon};
    tables["hf_callers"].put(calls_.cookie(), daemon);
    for (const auto& socket : bulk_calls_) tables["hf_callers"].put(socket.cookie(), daemon);
    thaw(change.replaced ? *change.replaced : tables);
    // Only now, so that starts which fail do not run the count up.
    if (first || change.starts_empty) table_ids_.save(next.settings.table_id);
    if (change.replaced) hand_over(change, found);
  } catch (...) {
    restore_old_setup();
    throw;
  }
  std::unique_lock setup_lock(setup_mutex_);
  setup_ = change.setup;
  setup_lock.unlock();
  if (change.programs) programs_ = change.programs;
  if (!first) return;
  cover(found);
  write_settings(change);  // A new table's waits run from when it began to hear the peers.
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
    });
  }
  if (change.starts_empty) {
    write_settings(change);
    tables.turn().write(filter::turn_of(tables.generation()));
    return;
  }
  const Millis began_at = now();
  move_sessions(*change.replaced, tables);
  log("moved the sessions to new tables, pausing them for {} ms", now() - began_at);
}

void Datapath::call_in_bulk(protocol::Op op, std::span<protocol::Call> calls) {
  const std::size_t share =
      std::max<std::size_t>(calls.size() / bulk_calls_.size() + 1, protocol::kMaxEntries);
  std::vector<std::future<protocol::Status>> parts;
  for (control::CallSocket& socket : bulk_calls_) {
    const auto part = calls.first(std::min(share, calls.size()));
    if (part.empty()) break;
    calls = calls.subspan(part.size());
    parts.push_back(
        std::async(std::launch::async, [&socket, op, part] { return socket.call(op, part); }));
  }
  for (auto& part : parts) part.get();
}

std::shared_ptr<const Setup> Datapath::setup() const {
  const std::lock_guard lock(setup_mutex_);
  return setup_;
}

std::vector<InterfaceState> Datapath::interfaces() const {
  const std::lock_guard lock(setup_mutex_);
  return published_;
}

std::set<u32> Datapath::covered_indexes() const {
  const std::lock_guard lock(setup_mutex_);
  return published_indexes_;
}

// The firewall closes an interface here, before its hooks are disturbed, and cover() opens it.
Datapath::Survey Datapath::survey(const Config& config, bool first) {
  unsettled_ = true;
  Survey found{.at = now(), .addresses = local_addresses()};
  Coverage safe;
  std::ranges::set_intersection(found.addresses, first ? found.addresses : addresses_,
                                std::inserter(safe.addresses, safe.addresses.end()));
  std::vector<Link> unguarded;
  interfaces_.clear();
  for (const Link& link : list_links()) {
    const char* problem = why_not_covered(link, config);
    interfaces_[link.index] = {link.name, problem ? problem : ""};
    (problem ? found.ignored : found.wanted).push_back(link);
    if (problem) {
      safe.ignored.insert(link.index);
    } else if (is_guarded(link, Hook::ingress) && is_guarded(link, Hook::egress)) {
      safe.covered.insert(link.index);
    } else if (first || covered_.contains(link.index)) {
      unguarded.push_back(link);
    }
  }
  if (!unguarded.empty()) restore_firewall();  // To learn of damage before apply() hides it.
  firewall_.apply(firewall_script(config, safe));
  // Only now, since the other hook could still go while the interface was open.
  for (const Link& link : unguarded) {
    if (exists(link) && (first || !lost_only_input(link))) note_breach(link);
  }
  found.open = std::move(safe.covered);
  return found;
}

// The firewall drops input that has not been through the filter, so its peer sends it again.
bool Datapath::lost_only_input(const Link& link) const {
  if (firewall_damaged_at_ >= covered_.at(link.index).verified_at) return false;
  if (!is_guarded(link, Hook::egress)) return false;
  log("the filter on {} missed some input, and is restored: no session was harmed", link.name);
  return true;
}

void Datapath::note_breach(const Link& link) {
  const auto known = covered_.find(link.index);
  breaches_.push_back(
      {link.index, link.name, known == covered_.end() ? 0 : known->second.verified_at});
}

// Such as an interface that appeared while no daemon ran, and that the firewall has kept closed.
void Datapath::find_empty_breaches() {
  if (breaches_.empty()) return;
  std::set<u32> used;
  setup_->tables->for_each_session(
      [&](const filter::Entry& entry) { used.insert(entry.session.splice.ifindex); });
  for (Breach& breach : breaches_) breach.had_sessions &= used.contains(breach.ifindex);
}

// Leaves out of those wanted the links that it could not cover.
void Datapath::attach(Survey& found) {
  for (const auto direction : kDirections) {
    std::erase_if(found.wanted, [&](const Link& link) {
      try {
        const bool was_guarded =
            install({link.index, direction}, plan_for(link, direction, *programs_));
        if (!was_guarded && found.open.erase(link.index) != 0) note_breach(link);
        return false;
      } catch (const std::exception& error) {
        if (link.loopback) throw;
        if (!is_gone(error)) log("cannot cover {}: {}", link.name, error.what());
        interfaces_[link.index].problem = error.what();
        return true;
      }
    });
  }
}

void Datapath::cover(Survey& found) {
  write_addresses(*setup_->tables, found.addresses);
  addresses_ = found.addresses;
  find_empty_breaches();
  attach(found);
  Coverage coverage{.addresses = addresses_};
  for (const Link& link : found.ignored) {
    uncover(link);
    coverage.ignored.insert(link.index);
  }
  covered_.clear();
  for (const Link& link : found.wanted) {
    covered_[link.index] = {link, found.at};
    coverage.covered.insert(link.index);
  }
  firewall_.apply(firewall_script(setup_->config, coverage));
  unsettled_ = false;
  const std::lock_guard lock(setup_mutex_);
  published_indexes_ = std::move(coverage.covered);
  published_.clear();
  for (const auto& [index, state] : interfaces_) published_.push_back(state);
}

void Datapath::reconcile() {
  Survey found = survey(setup_->config, false);
  cover(found);
}

void Datapath::cover_interfaces() {
  const std::lock_guard lock(mutex_);
  if (programs_) reconcile();
}

void Datapath::repair_firewall() {
  const std::lock_guard lock(mutex_);
  restore_firewall();
}

void Datapath::restore_firewall() {
  if (!firewall_.repair()) return;
  firewall_damaged_at_ = now();
  log("restored the nftables table, which something else had changed");
}

bool Datapath::hooks_intact() {
  for (auto& [index, covered] : covered_) {
    const Millis checked_at = now();
    for (const auto direction : kDirections) {
      if (!is_installed({index, direction}, plan_for(covered.link, direction, *programs_))) {
        return false;
      }
    }
    covered.verified_at = checked_at;
  }
  return true;
}

void Datapath::verify_hooks() {
  const std::lock_guard lock(mutex_);
  const Millis began_at = now();
  if (!programs_ || began_at < verify_at_) return;
  const bool intact = !unsettled_ && hooks_intact();
  // Each look takes the kernel's one lock for all network changes. Where that is slow, because it
  // is in demand or the interfaces are many, looking as often would keep everyone else waiting.
  verify_at_ = now() + std::min<Millis>(20 * (now() - began_at), kLongestRestMs);
  if (intact) return;
  if (unsettled_) verify_at_ = now() + kLongestRestMs;  // It has failed before, and may again.
  reconcile();
}

std::vector<Breach> Datapath::take_breaches() {
  const std::lock_guard lock(mutex_);
  return std::exchange(breaches_, {});
}

void Datapath::remove() {
  const std::lock_guard lock(mutex_);
  programs_.reset();
  for (const Link& link : list_links()) uncover(link);
  firewall_.remove();
}

}  // namespace holdfast::daemon
