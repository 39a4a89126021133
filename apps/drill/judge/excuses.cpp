#include "judge/excuses.hpp"

#include <algorithm>
#include <cmath>

namespace drill {
namespace {

constexpr Nanos kResetMargin = 5 * kSecond;   // For resets that are paced.
constexpr Nanos kSavingMargin = 5 * kSecond;  // For the store to note that a reply has arrived.
constexpr Nanos kLongestRto = 120 * kSecond;
constexpr double kLeastRtoSeconds = 0.2;

// Empty if the fault destroys nothing.
std::string_view state_lost_to(const Fault& fault, const Scenario& scenario) {
  // Only the scenario's author knows what a command destroys.
  if (fault.kind == FaultKind::run) return fault.most_lost == Fault{}.most_lost ? "" : "a command";
  if (fault.kind != FaultKind::kill && fault.kind != FaultKind::reboot) return {};
  if (fault.records != RecordsOnReturn::kept) return "no version records of this boot";
  if (fault.store == StoreOnReturn::empty) return "an empty store";
  if (fault.store == StoreOnReturn::old_copy) return "a stale store";
  const bool late = !fault.returns || fault.longest_s() + 1 > scenario.daemon.hold_seconds;
  return late ? "no gateway within the hold time" : "";
}

// How a terminal that gives up by a rule of its own behaves when nothing answers it.
struct Patience {
  double least_silence_s = INFINITY;  // From its first lost segment to its last.
  double last_wait_s = 0;             // From there until it gives up.

  explicit Patience(const PeerTcp& tcp) {
    const auto add = [&](double silence_s, double wait_s) {
      least_silence_s = std::min(least_silence_s, silence_s);
      last_wait_s = std::max(last_wait_s, wait_s);
    };
    if (tcp.user_timeout_s > 0) add(tcp.user_timeout_s / 2, tcp.user_timeout_s);
    if (tcp.keepalive_s != 0) add(tcp.keepalive_s * (tcp.keepalive_count - 1), tcp.keepalive_s);
    if (const int retries = tcp.retries2(); retries != 0) {
      const double last_s = std::min(std::ldexp(kLeastRtoSeconds, retries), 120.0);
      add(last_s / 2, 2 * last_s);
    }
  }
};

}  // namespace

Excuses::Excuses(const Scenario& scenario, const std::deque<Incident>& incidents,
                 const WireFindings* wire)
    : scenario_(scenario), incidents_(incidents), wire_(wire) {
  using enum Excuse::For;
  for (const Incident& incident : incidents) {
    const Fault& fault = incident.fault;
    const Nanos over = fault.returns ? incident.over() : kNever;
    const std::string_view lost = state_lost_to(fault, scenario);
    if (scenario.resets_expected && !lost.empty()) add(lost_state, lost, incident, over);
    if (fault.kind == FaultKind::reboot) {
      add(lost_packets, "a time-out while the host was down", incident, incident.over());
    } else if (fault.kind == FaultKind::blackout || fault.link.loss_percent >= 100) {
      add(lost_packets, "a time-out on a dead link", incident, over);
    }
    if (incident.mark != nullptr && scenario.gateway.tls != TlsVersion::none) {
      // The predecessor begins handshakes until it has gone, which can be after the new one's exec.
      add(handshake, "an unfinished TLS handshake", incident,
          std::max(incident.over(), incident.replaced));
    }
    if (incident.mark != nullptr || fault.stalls_disk()) {
      add(zero_window, "a user time-out behind a zero window", incident, over);
    }
  }
}

// A fault can cost each session that it may strike once.
void Excuses::add(Excuse::For kind, std::string_view name, const Incident& incident, Nanos over) {
  std::int64_t exposed = 0;
  for (const TrafficClass& traffic : scenario_.classes) {
    const bool at_risk = kind == Excuse::For::lost_state || kind == Excuse::For::handshake ||
                         (kind == Excuse::For::zero_window ? traffic.tcp.user_timeout_s > 0
                                                           : traffic.tcp.is_impatient());
    if (at_risk && incident.fault.strikes(traffic)) exposed += traffic.count;
  }
  if (kind == Excuse::For::lost_state && scenario_.relays())
    exposed += std::int64_t{scenario_.gateway.workers} * scenario_.hosts_struck_by(incident.fault);
  if (exposed == 0) return;
  excuses_.push_back({kind, name, &incident, over, std::min(exposed, incident.fault.most_lost)});
}

bool Excuses::charge(const Loss& loss) {
  const auto found = std::ranges::find_if(excuses_, [&](const Excuse& excuse) {
    if (excuse.used == excuse.budget || loss.time < excuse.incident->began) return false;
    if (loss.host >= excuse.incident->fault.hosts) return false;
    if (excuse.kind == Excuse::For::lost_state) return covers_reset(excuse, loss);
    if (excuse.kind == Excuse::For::handshake) {
      return loss.how == Ending::handshake_reset && loss.opened <= excuse.over;
    }
    if (loss.how != Ending::gave_up || loss.upstream) return false;
    return excuse.kind == Excuse::For::lost_packets ? covers_silence(excuse, loss)
                                                    : covers_stall(excuse, loss);
  });
  if (found != excuses_.end()) ++found->used;
  return found != excuses_.end();
}

// A later fault may hold the resets up for as long as it lasts, and a new table starts the hold
// time again.
Nanos Excuses::reset_deadline(const Excuse& excuse) const {
  const Nanos hold = scenario_.daemon.hold_seconds * kSecond + kResetMargin;
  Nanos deadline = excuse.incident->over() + hold;
  for (const Incident& later : incidents_) {
    if (later.began <= excuse.incident->began || later.began > deadline) continue;
    const bool anew = later.fault.loses_table || later.fault.kind == FaultKind::drop_state;
    deadline = std::max(deadline, later.over() + (anew ? hold : kResetMargin));
  }
  return deadline;
}

// An old copy is not stale for a session that has been quiet since well before it was taken.
bool Excuses::is_unchanged(const Incident& restore, const Loss& loss) const {
  const Fault& fault = restore.fault;
  // An application's timers and its upstream change sessions that the terminal sees as quiet.
  if (fault.store != StoreOnReturn::old_copy || fault.records != RecordsOnReturn::kept ||
      !fault.returns || fault.longest_s() + 1 > scenario_.daemon.hold_seconds ||
      scenario_.application) {
    return false;
  }
  Nanos copied = 0;
  for (const Incident& each : incidents_) {
    const bool copies = each.fault.kind == FaultKind::copy_store || each.fault.fork;
    if (copies && each.began < restore.began) copied = each.began;
  }
  const bool asked = loss.owed_since != 0 && loss.owed_since <= restore.over();
  return !asked && std::max(loss.opened, loss.last_progress) + kSavingMargin < copied;
}

bool Excuses::covers_reset(const Excuse& excuse, const Loss& loss) const {
  if (loss.how == Ending::gave_up || loss.opened > excuse.over) return false;
  const Fault& fault = excuse.incident->fault;
  if (is_unchanged(*excuse.incident, loss)) return false;
  // With no gateway, a new connection has nobody to reach.
  if (loss.how != Ending::reset && !fault.returns) return true;
  // The link may have lost the RST, so the first that the router saw counts.
  Nanos time = loss.time;
  if (wire_ != nullptr && !loss.upstream) {
    const auto seen = wire_->disturbances.find(loss.flow.key());
    if (seen != wire_->disturbances.end()) time = std::min(time, seen->second.time);
  }
  Nanos deadline = reset_deadline(excuse);
  // Where nothing is left that names the terminal, its own next segment draws the RST.
  const bool nameless = fault.records != RecordsOnReturn::kept &&
                        (!fault.returns || fault.store != StoreOnReturn::kept);
  if (nameless || fault.kind == FaultKind::run) {
    deadline = std::max(deadline, loss.owed_since) + kLongestRto;
  }
  return time >= excuse.incident->began && time <= deadline;
}

bool Excuses::covers_silence(const Excuse& excuse, const Loss& loss) const {
  const TrafficClass& traffic = scenario_.classes.at(loss.flow.class_index);
  const Patience patience(traffic.tcp);
  return excuse.incident->fault.strikes(traffic) &&
         to_seconds(excuse.over - excuse.incident->began) >= patience.least_silence_s &&
         loss.time <= excuse.over + from_seconds(patience.last_wait_s) + kSecond;
}

bool Excuses::covers_stall(const Excuse& excuse, const Loss& loss) const {
  const double timeout_s = scenario_.classes.at(loss.flow.class_index).tcp.user_timeout_s;
  return timeout_s > 0 && loss.time <= excuse.over + kResumeLimit &&
         (wire_ == nullptr ||
          wire_->zero_windows.any(loss.flow, loss.time - from_seconds(timeout_s), loss.time));
}

}  // namespace drill
