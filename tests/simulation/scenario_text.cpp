// A scenario as JSON.
#include <nlohmann/json.hpp>

#include "scenario.hpp"

namespace holdfast::simulation {

using nlohmann::json;

// NOLINTBEGIN: the macros' own code.
#define HOLDFAST_NAME(value) {Named::value, #value},
#define HOLDFAST_NAMES(Type, ...)                                                         \
  namespace {                                                                             \
  auto names_of(Type) {                                                                   \
    using Named = Type;                                                                   \
    return std::map<Type, std::string>{NLOHMANN_JSON_PASTE(HOLDFAST_NAME, __VA_ARGS__)};  \
  }                                                                                       \
  }                                                                                       \
  void to_json(json& text, const Type& value) { text = names_of(value).at(value); }       \
  void from_json(const json& text, Type& value) {                                         \
    for (const auto& [each, name] : names_of(value)) value = text == name ? each : value; \
  }

HOLDFAST_NAMES(Family, linux_like, bsd_like)
HOLDFAST_NAMES(WindowRule, any_new_ack, by_wl1, in_sequence, any_acceptable, any)
HOLDFAST_NAMES(Probe, old_and_empty, next_byte, empty_at_una, if_in_flight, none)
HOLDFAST_NAMES(Answers, all, keep_alives, none)
HOLDFAST_NAMES(FinRule, as_data, on_every_ack, ten_times)
HOLDFAST_NAMES(Talk, pushes, replies, relays)
HOLDFAST_NAMES(Closing, peer_first, application_first, independent, without_waiting)
HOLDFAST_NAMES(Damage, none, last_save_lost, older_copy, other_fork, record_lost)
HOLDFAST_NAMES(Fault::Kind, crash, freeze, take_over, slow_sync, pause, peer_stops_reading,
               daemon_absent, table_loss, table_loss_and_crash, reboot, blackout, peer_aborts,
               application_aborts)

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Stack, family, window_rule, probe, answers,
                                                fin_rule, postpones_retries, resets_after_gap,
                                                scale, sack, timestamps, nagle, mss, burst, buffer,
                                                rto, first_probe, ack_delay, tick, retries,
                                                keep_alive, keep_alive_retries, keep_alive_garbage,
                                                undoes_by_echo, acks_queue, retry_time)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Fault, kind, within_steps, after, before_confirm,
                                                duration, damage)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Path, delay, jitter, loss_percent,
                                                duplicate_percent, straggle_percent,
                                                fragment_percent, nat_memory)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Workload, start, total, piece, think)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Scenario, peer, kernel, path, input, output, talk,
                                                closing, outbound, versions, offer_sack, sync,
                                                chunk_room, copies_race, commits_with_replies,
                                                queue_wait, drops_syns, opens_shifted, early,
                                                early_loss_percent, faults)
// NOLINTEND

namespace {

json without_defaults(const json& full, const json& defaults) {
  json brief = json::object();
  for (const auto& [key, value] : full.items()) {
    if (value == defaults[key] && key != "kind") continue;
    brief[key] = value.is_object() ? without_defaults(value, defaults[key]) : value;
  }
  return brief;
}

}  // namespace

std::string text(const Fault& fault) { return without_defaults(fault, Fault{}).dump(); }

Scenario Scenario::parse(const std::string& text) {
  const json given = json::parse(text, nullptr, true, /*ignore_comments=*/true);
  json full = Scenario{};
  full.merge_patch(given);
  auto scenario = full.get<Scenario>();
  const json understood = json(scenario).flatten();
  const json settings = given.flatten();
  for (const auto& [key, value] : settings.items()) {
    if (understood.value(key, json()) != value) throw std::invalid_argument("cannot use " + key);
  }
  return scenario;
}

std::string Scenario::text() const {
  std::string lines = "{\n";
  const json brief = without_defaults(*this, Scenario{});
  for (const auto& [key, value] : brief.items()) {
    if (key != "faults") lines += fmt::format("  \"{}\": {},\n", key, value.dump());
  }
  std::vector<std::string> each;
  each.reserve(faults.size());
  for (const Fault& fault : faults) each.push_back("    " + simulation::text(fault));
  return fmt::format("{}  \"faults\": [\n{}\n  ]\n}}\n", lines, fmt::join(each, ",\n"));
}

std::vector<Scenario> Scenario::simplifications() const {
  std::vector<Scenario> simpler;
  for (std::size_t i = 0; i < faults.size(); ++i) {
    std::vector<Fault>& fewer = simpler.emplace_back(*this).faults;
    fewer.erase(fewer.begin() + static_cast<std::ptrdiff_t>(i));
  }
  const json defaults = json(Scenario{}).flatten();
  const json settings = json(*this).flatten();
  for (const auto& [key, value] : settings.items()) {
    // These two depend on other settings.
    if (key.ends_with("/piece") || key.ends_with("/rto")) continue;
    if (key.starts_with("/faults") || value == defaults[key]) continue;
    json changed = *this;
    changed[json::json_pointer(key)] = defaults[key];
    simpler.push_back(changed.get<Scenario>());
  }
  return simpler;
}

}  // namespace holdfast::simulation
