#include "server/preflight.hpp"

#include <fcntl.h>
#include <malloc.h>
#include <sys/stat.h>

#include <algorithm>
#include <future>
#include <thread>

#include "recovery/acceptance.hpp"
#include "recovery/start.hpp"
#include "server/examiner.hpp"
#include "server/store_family.hpp"
#include "server/store_layout.hpp"
#include "server/tenure.hpp"
#include "store/copies.hpp"

namespace holdfast::server {
namespace {

using recovery::Start;
using recovery::Verdict;

constexpr const char* kAcceptanceName = "accept-loss";

std::filesystem::path acceptance_file(const ServerOptions& options) {
  return options.directory / kAcceptanceName;
}

// One that was last touched before it was born has come with a backup, and is nobody's word on this
// start.
bool has_acceptance_file(const ServerOptions& options) {
  struct statx file{};
  const unsigned times = STATX_MTIME | STATX_BTIME;
  return statx(AT_FDCWD, acceptance_file(options).c_str(), 0, times, &file) == 0 &&
         ((file.stx_mask & times) != times || file.stx_mtime.tv_sec + 1 >= file.stx_btime.tv_sec);
}

// It is kept outside the directory, which a restore replaces.
StoreMarks marks_of_directory(const ServerOptions& options, Owner& observer) {
  const std::filesystem::path path = absolute(acceptance_file(options)).lexically_normal();
  return StoreMarks(observer, std::uint64_t{store::checksum(path.string())} + 1);
}

recovery::Acceptance option_at_start(const ServerOptions& options, const StoreMarks& marks) {
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  return recovery::Acceptance::at_start(
      options.accept_loss, marks.get(Mark::acceptance),
      static_cast<std::uint64_t>(now / std::chrono::microseconds(1)));
}

// Gives whether the option counts at this start.
bool note_option(const ServerOptions& options, Owner& observer) {
  const StoreMarks marks = marks_of_directory(options, observer);
  const recovery::Acceptance option = option_at_start(options, marks);
  if (option.since != marks.get(Mark::acceptance)) marks.set(Mark::acceptance, option.since);
  return option.counts;
}

void warn_of_needless_option(const ServerOptions& options, const Log& log) {
  if (!options.accept_loss) return;
  log("warning: accept_loss (--accept-loss) is set, and no store needs it. Take it out");
}

std::string step_to_accept(const ServerOptions& options) {
  const std::string make =
      exists(options.directory) ? "" : fmt::format("mkdir {} && ", options.directory.string());
  const std::string touch = fmt::format("`{}touch {}`", make, acceptance_file(options).string());
  if (!options.accept_loss) return "start once with accept_loss (--accept-loss), or after " + touch;
  return fmt::format(
      "start after {}. The option accept_loss (--accept-loss) no longer counts, because every "
      "start has had it for over {} minutes. Take it out",
      touch, recovery::Acceptance::kLifetime.count());
}

// A store's worker judges it again before it writes. So one that has a holder, or cannot be read,
// is left to its worker, and does not keep the others from serving.
recovery::Candidate examine(const KnownStore& store, Owner& observer) {
  const std::filesystem::path& directory = store.options.directory;
  // In this order, since a server of this directory has its lease for as long as it has the store.
  const bool served = StoreMarks(observer, store.id).is_served();
  recovery::Candidate candidate{.present = store.present};
  try {
    if (is_held(directory)) return candidate;
    candidate.served_elsewhere = served;
    if (Examiner(store.options, observer, store.id).ends_at_marks(directory)) return candidate;
    candidate.verdict = Survey(store.options, observer, store.id).verdict;
  } catch (const std::runtime_error&) {
    return candidate;
  }
  return candidate;
}

// Even a current store has the headers of a thousand batches read, so each gets a thread.
std::vector<recovery::Candidate> examine_all(std::span<const KnownStore> stores, Owner& observer) {
  std::vector<std::future<recovery::Candidate>> examinations;
  for (const KnownStore& store : stores) {
    examinations.push_back(
        std::async(std::launch::async, [&store, &observer] { return examine(store, observer); }));
  }
  std::vector<recovery::Candidate> candidates;
  candidates.reserve(stores.size());
  for (auto& each : examinations) candidates.push_back(each.get());
  // Workers would inherit all that was read. Under another allocator this call also sets up the C
  // library's, which is not safe from two threads at once.
  malloc_trim(0);
  return candidates;
}

std::vector<KnownStore> stores_of(const StoreFamily& family, const ServerOptions& options,
                                  Owner& observer) {
  std::vector<KnownStore> stores;
  for (const auto& [number, id] : family.ids()) {
    stores.push_back({options_of_store(options, number), id, true, number});
  }
  for (const auto& [number, id] : family.missing(options, observer)) {
    stores.push_back({options_of_store(options, number), id, false, number});
  }
  return stores;
}

// A store that cannot be identified has files all the same, and its worker says what is wrong.
bool is_new(const ServerOptions& options, bool of_serve) {
  return !of_serve || std::ranges::none_of(check_stores(options, false), [&](const auto& each) {
    return has_history(store_path(options.directory, each.first));
  });
}

// Why an empty directory may be a mistyped one, or a disk that is not mounted. Null if it is the
// service's first, or is plainly meant to serve beside the `marked` stores.
const char* doubt_about_new_store(const ServerOptions& options,
                                  std::span<const std::uint64_t> marked, Owner& observer) {
  const auto is_served = [&](std::uint64_t id) { return StoreMarks(observer, id).is_served(); };
  if (!std::ranges::all_of(marked, is_served)) {
    return "it has no store, although this service has had one that nobody is serving. An "
           "acceptance gives up every such store, so start the service's other gateways first";
  }
  if (marked.empty() || options.if_taken == IfTaken::refuse) return nullptr;
  return "it has no store, and the server that it would succeed is serving from another directory";
}

// A gateway's worker can only take the place of the store that has had its seat. If that is not
// known, it may take that of any store which is not another worker's.
void keep_rivals_for(const host::Seat& seat, std::span<const KnownStore> own,
                     std::vector<std::uint64_t>& marked) {
  const std::map<unsigned, std::uint64_t> seated = host::seated_stores(seat.gateway);
  const auto last = seated.find(seat.worker);
  if (last != seated.end() && (own.empty() || own.front().id != last->second)) {
    std::erase_if(marked, [&](std::uint64_t id) { return id != last->second; });
  } else {
    for (const auto& [worker, id] : seated) std::erase(marked, id);
  }
}

// Nothing else says whose place the directory takes, so it is that of each that nobody serves.
void give_up_others(std::vector<std::uint64_t> marked, std::span<const KnownStore> own,
                    Owner& observer) {
  for (const KnownStore& store : own) std::erase(marked, store.id);
  for (const std::uint64_t id : marked) {
    if (const StoreMarks marks(observer, id); !marks.is_served()) give_up(marks);
  }
}

// Their loss was declared beforehand. Their marks would otherwise crowd out those of real stores.
void forget_volatile_stores_of_earlier_boots(Owner& observer) {
  for (const std::uint64_t id : StoreMarks(observer).stores()) {
    const StoreMarks marks(observer, id);
    const std::uint64_t boot = marks.get(Mark::ends_with);
    if (boot != 0 && boot != marks.file_id() && !marks.is_served()) marks.erase();
  }
}

Clearance judge(const ServerOptions& options, bool of_serve, const std::optional<host::Seat>& seat,
                const Log& log) {
  // Unlike a mere observer, it has the filter hold the sessions while it waits for the daemon.
  OwnerOptions waiting = owner_options(options, random_id(), IfTaken::stand_by);
  waiting.passive = true;
  Owner observer(waiting);
  forget_volatile_stores_of_earlier_boots(observer);
  // In this order, since a server that starts here meanwhile makes its store before its marks.
  std::vector<std::uint64_t> marked = kept_stores(observer);
  std::optional<StoreFamily> family;
  const std::vector<KnownStore> stores = of_serve
                                             ? stores_of(family.emplace(options), options, observer)
                                             : known_stores(options, false, observer);
  if (seat) keep_rivals_for(*seat, stores, marked);
  const std::vector<recovery::Candidate> candidates = examine_all(stores, observer);
  const bool takes_over = options.if_taken == IfTaken::take_over;
  const Start start = recovery::judge_start(candidates, takes_over);
  if (start == Start::served_elsewhere) {
    throw std::system_error(Errc::store_taken,
                            takes_over ? kOldCopyTakesNothing : kServedElsewhere);
  }
  const bool accepts = note_option(options, observer) || has_acceptance_file(options);
  const char* const doubt = stores.empty() && is_new(options, of_serve)
                                ? doubt_about_new_store(options, marked, observer)
                                : nullptr;
  if (doubt != nullptr && !accepts) refuse(options.directory, doubt, step_to_accept(options));
  for (std::size_t i = 0; i < stores.size() && start == Start::loses_data && !accepts; ++i) {
    if (candidates[i].verdict == Verdict::admitted || candidates[i].served_elsewhere) continue;
    refuse(stores[i].options.directory, describe(candidates[i].verdict), step_to_accept(options));
  }
  bool takes_a_place = doubt != nullptr;
  for (std::size_t i = 0; i < stores.size(); ++i) {
    const StoreMarks marks(observer, stores[i].id);
    if (!is_given_up(marks)) continue;
    takes_a_place = true;
    // Nothing has acted in its place, and its siblings must not seem to have.
    if (candidates[i].verdict == Verdict::admitted) marks.set(Mark::given_up, 0);
  }
  if (takes_a_place) give_up_others(marked, stores, observer);
  if (accepts) remove(acceptance_file(options));
  if (start == Start::admitted && doubt == nullptr) warn_of_needless_option(options, log);
  if (family) family->save_aliases(observer);
  Clearance clearance{.accepts_loss = accepts};
  for (std::size_t i = 0; i < stores.size(); ++i) {
    if (!stores[i].present && !candidates[i].served_elsewhere)
      clearance.missing.emplace(stores[i].number, stores[i].id);
  }
  return clearance;
}

bool has_any_history(const ServerOptions& options, bool of_serve) {
  return of_serve ? !check_stores(options, false).empty() : has_history(options.directory);
}

}  // namespace

std::vector<KnownStore> known_stores(const ServerOptions& options, bool of_serve, Owner& observer) {
  if (of_serve) return stores_of(StoreFamily(options), options, observer);
  const auto id = store::read_store_id(places_of(options), keys_of(options));
  if (!id) return {};
  return {{options, *id}};
}

bool is_held(const std::filesystem::path& directory) {
  return exists(directory / "lease") && store::Lease::Watch(directory).is_held();
}

bool operator_accepts_loss(const ServerOptions& options) {
  if (has_acceptance_file(options)) return true;
  if (!options.accept_loss) return false;
  Owner observer = observe(options, random_id());
  return option_at_start(options, marks_of_directory(options, observer)).counts;
}

Clearance preflight(const ServerOptions& options, bool of_serve, const Log& log,
                    const std::function<bool()>& stopped, const std::optional<host::Seat>& seat) {
  Clearance clearance;
  outwait_daemon_and_rival(
      log, [&] { return has_any_history(options, of_serve); }, stopped,
      [&] { clearance = judge(options, of_serve, seat, log); });
  return clearance;
}

void note_start_beside_server(const ServerOptions& options, bool of_serve, const Log& log) {
  Owner observer = observe(options, random_id());
  note_option(options, observer);
  warn_of_needless_option(options, log);
  // The copies may have changed roles.
  for (const std::filesystem::path& copy : {options.directory, options.mirror}) {
    if (std::error_code failed; !copy.empty() && remove(copy / kAcceptanceName, failed)) {
      log("removed {}, which accepts nothing beside a running server",
          (copy / kAcceptanceName).string());
    }
  }
  if (of_serve) StoreFamily(options).save_aliases(observer);
}

}  // namespace holdfast::server
