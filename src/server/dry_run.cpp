#include <bit>
#include <unordered_map>

#include "server/link.hpp"
#include "server/store_layout.hpp"
#include "server/tenure.hpp"
#include "store/directory.hpp"
#include "store/recovery.hpp"

namespace holdfast {
namespace {

// A running writer can make a sound store look damaged to a reader, but not time after time.
store::Recovered read_store(int directory, std::uint64_t store_id, const Keys& keys) {
  Cipher cipher = store::cipher_for(keys, store_id);
  constexpr int kAttempts = 5;
  for (int attempt = 1;; ++attempt) {
    store::Recovered found = store::read_store(directory, store_id, cipher);
    const bool sound = found.lost_batches + found.damaged_entries + found.doubted.size() == 0;
    if (sound || attempt == kAttempts) return found;
  }
}

std::uint64_t progress_of(const store::SavedSession& session) {
  return session.version + session.input.end() + session.output.end() +
         std::popcount(session.flags & (store::kInputEnded | store::kOutputEnded));
}

// Returns how many sessions are out of reach because of these options or this process's limits.
std::size_t count_store(const ServerOptions& options, const std::filesystem::path& path,
                        DryRun& counts, bool takes_steps = true) {
  const UniqueFd directory = open_directory(path);
  const Keys keys = server::keys_of(options);
  const auto store_id = store::read_store_id(directory.get(), keys);
  if (!store_id) return 0;
  Owner owner = server::observe(options, *store_id);
  const server::Milestones milestones{StoreMarks(owner, *store_id), options};
  store::Recovered found = read_store(directory.get(), *store_id, keys);
  if (const std::string_view remark = milestones.remark_on(found); !remark.empty()) {
    server::Log({}, path)("{}", remark);
  }
  const auto is_message = [](const store::SavedSession& each) {
    return server::stored_key_of(each).starts_with(stored_key(server::KeySpace::message));
  };
  if (!takes_steps && std::ranges::any_of(found.sessions, is_message)) {
    throw store::Unusable(server::kMessagesWaitForSteps);
  }
  std::erase_if(found.sessions, [](const auto& each) { return each.has(store::kRow); });
  // An operator may now destroy a key that this has not needed.
  store::sync_directory(directory.get());
  ++counts.stores;
  counts.sessions += found.sessions.size() + found.doubted.size();

  std::vector<ResumeRequest> requests;
  requests.reserve(found.sessions.size());
  for (const auto& session : found.sessions) requests.push_back(server::resume_request(session));
  const std::vector<std::error_code> verdicts = owner.dry_run(requests);
  std::size_t current = 0;
  std::size_t foreign = 0;
  std::unordered_map<std::uint64_t, std::uint64_t> refused;  // Their progress, by id.
  for (std::size_t i = 0; i < verdicts.size(); ++i) {
    if (!verdicts[i]) {
      ++current;
    } else if (options.plain ? requests[i].ticket.is_protected()
                             : verdicts[i] == Errc::foreign_ticket) {
      // Unless the running server cannot resume it either.
      if (server::LeftAlone::of(found.sessions[i]).opening != found.last->header.opening) ++foreign;
    } else if (verdicts[i] == Errc::stale_store || verdicts[i] == Errc::input_behind ||
               verdicts[i] == Errc::output_missing) {
      refused[found.sessions[i].id] = progress_of(found.sessions[i]);
    }
  }
  if (!refused.empty()) {
    // A session that has moved on in the store too was only busy. One that has not is lost.
    for (const auto& session : read_store(directory.get(), *store_id, keys).sessions) {
      const auto before = refused.find(session.id);
      if (before != refused.end() && before->second < progress_of(session)) ++current;
    }
  }
  const std::size_t resumable = std::min(current, server::most_sockets());
  counts.resumable += resumable;
  return foreign + current - resumable;
}

}  // namespace

bool server::is_old_copy(const ServerOptions& options, const std::filesystem::path& path,
                         std::uint64_t store_id) {
  Owner owner = observe(options, store_id);
  const Milestones marks{StoreMarks(owner, store_id), options};
  return marks.refute(holdfast::read_store(open_directory(path).get(), store_id, keys_of(options)));
}

void server::rehearse_store(const ServerOptions& options, const std::filesystem::path& path,
                            bool takes_steps) {
  DryRun counts;
  if (const std::size_t lost = count_store(options, path, counts, takes_steps); lost != 0) {
    throw store::Unusable(fmt::format(
        "this server could not resume {} of the {} sessions in {}: check its service, its option "
        "`plain`, and its limit on open files, which allows {} sessions",
        lost, counts.sessions, path.string(), most_sockets()));
  }
}

DryRun dry_run(const ServerOptions& options) {
  if (!server::is_store(options.directory)) return dry_run_serve(options);
  server::rehearse_start(options);
  server::check_store(options);
  DryRun counts;
  count_store(options, options.directory, counts);
  return counts;
}

DryRun dry_run_serve(const ServerOptions& options) {
  server::rehearse_start(options);
  DryRun counts;
  for (const auto& [number, id] : server::check_stores(options, true)) {
    count_store(options, server::store_path(options.directory, number), counts);
  }
  // Success is taken as leave to drop an old key, so a mistyped path must not have it.
  if (counts.stores == 0) throw store::Unusable(options.directory.string() + " has no store");
  return counts;
}

}  // namespace holdfast
