// Keeps the filter on every interface, and the guards that make a missing one only a stall.
#include <sys/socket.h>

#include <algorithm>

#include "base/check.hpp"
#include "daemon/datapath/datapath.hpp"
#include "daemon/sys/log.hpp"
#include "filter/stamps.hpp"

namespace holdfast::daemon {
namespace {

constexpr Millis kLongestRestMs = 500;

}  // namespace

Datapath::Survey Datapath::survey(const Config& config, bool first) {
  unsettled_ = true;
  Survey found{.addresses = local_addresses()};
  interfaces_.clear();
  for (const Link& link : list_links()) {
    const char* problem = why_not_covered(link, config);
    interfaces_[link.index] = {link.name, problem ? problem : ""};
    (problem ? found.ignored : found.wanted).push_back(link);
    if (!first || !firewall_.was_absent()) continue;
    if (problem || !is_guarded(link, Hook::egress)) found.open.insert(link.index);
    if (!problem && (!is_guarded(link, Hook::ingress) || !is_guarded(link, Hook::egress))) {
      found.breached.insert(link.index);
    }
  }
  return found;
}

// Nothing stood in the way there. A new interface may have carried the sessions of any that has
// gone.
void Datapath::settle_breaches(const Survey& found) {
  if (found.breached.empty() && found.open.empty()) return;
  std::vector<protocol::Call> resets =
      resets_after_breach(*setup_->tables, found.open, [&](u32 used) {
        return found.breached.contains(used) ||
               (!found.breached.empty() && !interfaces_.contains(used));
      });
  if (resets.empty()) return;
  let_calls_through(found);
  if (call(protocol::Op::reset, resets) != protocol::Status::ok) {
    fail("the filter did not take the resets of the sessions that went round it");
  }
  log("the filter, the nftables table and the daemon were all away at once: {} sessions reset",
      resets.size());
}

// With no more than they need, so that the breach still shows if this daemon dies.
void Datapath::let_calls_through(const Survey& found) {
  for (const Link& link : found.wanted) {
    for (const auto direction : kDirections) {
      if (!link.loopback || is_guarded(link, direction)) continue;
      install({link.index, direction}, {plan_for(link, direction, *programs_).front()});
    }
  }
}

// Leaves out of those wanted the links that it could not cover.
void Datapath::attach(Survey& found, Tidying tidying) {
  for (const auto direction : kDirections) {
    std::erase_if(found.wanted, [&](const Link& link) {
      try {
        if (tidying == Tidying::later && is_guarded(link, direction)) return false;
        const bool was_guarded =
            install({link.index, direction}, plan_for(link, direction, *programs_));
        if (covered_.contains(link.index)) on_progress_();
        if (!was_guarded && covered_.contains(link.index)) {
          log("the filter on {} was detached or overtaken, and is restored: sessions only stalled",
              link.name);
        }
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

void Datapath::cover(Survey& found, Tidying tidying) {
  const Tables& tables = *setup_->tables;
  write_addresses(tables, found.addresses);
  // Missing rules are all that tells the next daemon of a breach, so they are mended after it.
  settle_breaches(found);
  std::set<u32> ignored;
  for (const Link& link : found.ignored) ignored.insert(link.index);
  firewall_.apply(setup_->config, ignored);
  tables["hf_guard"].put(filter::GuardSlot::detached, u64{0});  // A detach may have been cut short.
  attach(found, tidying);
  std::map<u32, filter::Exit> exits;
  for (const Link& link : found.ignored) exits[link.index] = filter::Exit::uncovered;
  for (const Link& link : found.wanted) exits[link.index] = filter::Exit::covered;
  write_exits(tables, exits);
  for (const Link& link : found.ignored) uncover(link);
  covered_.clear();
  for (const Link& link : found.wanted) covered_[link.index] = link;
  unsettled_ = tidying == Tidying::later;
  const std::lock_guard lock(setup_mutex_);
  published_.clear();
  for (const auto& [index, state] : interfaces_) published_.push_back(state);
}

void Datapath::reconcile() {
  Survey found = survey(setup_->config, false);
  cover(found, Tidying::now);
}

void Datapath::cover_interfaces() {
  const std::lock_guard lock(mutex_);
  if (programs_) reconcile();
}

void Datapath::untrack_calls(bool untracked) {
  const std::lock_guard lock(mutex_);
  firewall_.untrack_calls(untracked);
}

void Datapath::repair_firewall() {
  const std::lock_guard lock(mutex_);
  if (firewall_.repair()) log("restored the nftables table, which something else had changed");
}

// The program refers only to a map that all generations share, so one serves for the daemon's life.
void Datapath::guard_input(int socket) {
  std::call_once(input_guard_loaded_,
                 [&] { input_guard_ = setup()->tables->load_guard("hf_guard_in"); });
  const int program = input_guard_->fd();
  check(setsockopt(socket, SOL_SOCKET, SO_ATTACH_BPF, &program, sizeof program),
        "guarding a socket");
}

bool Datapath::hooks_intact() {
  return std::ranges::all_of(covered_, [&](const auto& each) {
    return std::ranges::all_of(kDirections, [&](Hook::Direction direction) {
      return is_installed({each.first, direction}, plan_for(each.second, direction, *programs_));
    });
  });
}

void Datapath::verify_hooks() {
  const std::lock_guard lock(mutex_);
  const Millis began_at = now();
  if (!programs_ || began_at < verify_at_) return;
  const bool intact = !unsettled_ && hooks_intact();
  // Each look takes the kernel's one lock for all network changes. Where that is slow, because it
  // is in demand or the interfaces are many, looking as often would keep everyone else waiting.
  verify_at_ = now() + std::min<Millis>(20 * (now() - began_at), kLongestRestMs);
  firewall_.follow_settings();
  if (intact) return;
  if (unsettled_) verify_at_ = now() + kLongestRestMs;  // It has failed before, and may again.
  reconcile();
}

}  // namespace holdfast::daemon
