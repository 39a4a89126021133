#include <bit>
#include <unordered_map>

#include "base/random.hpp"
#include "host/capacity.hpp"
#include "host/journal.hpp"
#include "host/stored_session.hpp"
#include "server/examiner.hpp"
#include "server/preflight.hpp"
#include "server/store_layout.hpp"
#include "server/tenure.hpp"
#include "store/copies.hpp"

namespace holdfast {
namespace {

std::uint64_t progress_of(const store::SavedSession& session) {
  return session.version + session.input.end() + session.output.end() +
         std::popcount(session.flags & (store::kInputEnded | store::kOutputEnded));
}

std::size_t most_sessions(const ServerOptions& options) {
  return host::Capacity(options.reserved_descriptors).most();
}

// Returns how many sessions are out of reach because of this process's limits.
std::size_t count_store(const ServerOptions& options, Owner& owner, std::uint64_t store_id,
                        DryRun& counts, std::optional<bool> takes_steps = {}) {
  auto [found, verdict] = server::Survey(options, owner, store_id);
  if (verdict != recovery::Verdict::admitted) {
    if (!options.accept_loss) server::refuse(options.directory, describe(verdict));
    server::Log({}, options.directory)("a start would accept the loss: {}", describe(verdict));
  }
  if (takes_steps) *takes_steps ? host::require_no_handler(found) : host::require_no_steps(found);
  std::erase_if(found.sessions, [](const auto& each) { return each.has(store::kRow); });
  // An operator may now destroy a key that this has not needed.
  store::sync_copies(server::places_of(options), server::keys_of(options));
  ++counts.stores;
  counts.sessions += found.sessions.size() + found.doubted.size();

  std::vector<ResumeRequest> requests;
  requests.reserve(found.sessions.size());
  for (const auto& session : found.sessions) requests.push_back(host::resume_request(session));
  const std::vector<std::error_code> verdicts = owner.dry_run(requests);
  std::size_t current = 0;
  std::unordered_map<std::uint64_t, std::uint64_t> refused;  // Their progress, by id.
  for (std::size_t i = 0; i < verdicts.size(); ++i) {
    if (!verdicts[i]) {
      ++current;
    } else if (verdicts[i] == Errc::stale_store || verdicts[i] == Errc::input_behind ||
               verdicts[i] == Errc::output_missing) {
      refused[found.sessions[i].id] = progress_of(found.sessions[i]);
    }
  }
  if (!refused.empty()) {
    // A session that has moved on in the store too was only busy. One that has not is lost.
    for (const auto& session : server::Survey(options, owner, store_id).found.sessions) {
      const auto before = refused.find(session.id);
      if (before != refused.end() && before->second < progress_of(session)) ++current;
    }
  }
  const std::size_t resumable = std::min(current, most_sessions(options));
  counts.resumable += resumable;
  return current - resumable;
}

DryRun count_stores(const ServerOptions& options, bool of_serve) {
  DryRun counts;
  Owner owner = server::observe(options, random_id());
  for (server::KnownStore& store : server::known_stores(options, of_serve, owner)) {
    store.options.accept_loss = server::operator_accepts_loss(options);
    count_store(store.options, owner, store.id, counts);
  }
  return counts;
}

}  // namespace

void server::rehearse_store(ServerOptions options, bool takes_steps) {
  const auto store_id = store::read_store_id(places_of(options), keys_of(options));
  if (!store_id) return;
  options.accept_loss = false;  // It would cost the sessions of a server that is running.
  Owner owner = observe(options, *store_id);
  DryRun counts;
  if (const std::size_t lost = count_store(options, owner, *store_id, counts, takes_steps)) {
    throw store::Unusable(fmt::format(
        "this server could not resume {} of the {} sessions in {}: check its limit on open files, "
        "which allows {} sessions",
        lost, counts.sessions, options.directory.string(), most_sessions(options)));
  }
}

DryRun dry_run(const ServerOptions& options) {
  const ServerOptions led = server::led_by_working_copy(options);
  const auto [directory, mirror] = server::places_of(led);
  const bool is_single =
      server::is_store(directory) || (!mirror.empty() && server::has_history(mirror));
  if (!is_single) return dry_run_serve(options);
  server::rehearse_start(led);
  server::check_store(led);
  return count_stores(led, false);
}

DryRun dry_run_serve(const ServerOptions& options) {
  const ServerOptions led = server::led_by_working_copy(options);
  server::rehearse_start(led);
  server::check_stores(led, true);
  const DryRun counts = count_stores(led, true);
  // Success is taken as leave to drop an old key, so a mistyped path must not have it.
  if (counts.stores == 0) throw store::Unusable(options.directory.string() + " has no store");
  return counts;
}

}  // namespace holdfast
