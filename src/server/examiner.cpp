#include "server/examiner.hpp"

#include <fcntl.h>

#include <algorithm>

#include "host/opening.hpp"
#include "recovery/seal.hpp"
#include "server/plain_trace.hpp"
#include "server/store_layout.hpp"
#include "server/tenure.hpp"
#include "store/copies.hpp"
#include "store/directory.hpp"

namespace holdfast::server {
namespace {

// Its text is whole sentences, to which std::system_error would add the code's.
class Refusal final : public std::system_error {
 public:
  explicit Refusal(const std::string& text) : std::system_error(Errc::store_refused), text_(text) {}
  [[nodiscard]] const char* what() const noexcept override { return text_.what(); }

 private:
  std::runtime_error text_;  // A string that is copied without throwing.
};

// A new store's first batch only says that it was opened.
bool any_store_has_acted(Owner& owner) {
  return std::ranges::any_of(kept_stores(owner), [&](std::uint64_t id) {
    return StoreMarks(owner, id).get(Mark::application) != 1;
  });
}

recovery::Witness witness_of(Owner& owner, const ServerOptions& options, std::uint64_t store_id) {
  const StoreMarks marks(owner, store_id);
  recovery::Witness witness{.records_file = marks.file_id(),
                            .mark = marks.get(Mark::change),
                            .sequence = marks.get(Mark::application),
                            .forked = host::BacklogMark::of(marks.get(Mark::backlog)).forked,
                            .given_up = is_given_up(marks) && any_store_has_acted(owner),
                            .left_after = PlainTraces(options, store_id).read(marks.file_id())};
  for (const Address& place : marks.places()) {
    witness.places.push_back(std::uint64_t{store::checksum(place.to_string())} + 1);
  }
  for (const HighWater& each : options.high_water) {
    if (each.store != store_id) continue;
    witness.high_water = std::max(witness.high_water.value_or(0), each.position);
  }
  return witness;
}

// A running writer can make a sound store look damaged to a reader, but not time after time.
store::Recovered read_settled(const ServerOptions& options, std::uint64_t store_id,
                              const Examiner& examiner) {
  constexpr int kAttempts = 5;
  const store::Assessor assess = host::assessor_for(examiner.admission());
  for (int attempt = 1;; ++attempt) {
    store::Recovered found =
        store::read_best(places_of(options), store_id, keys_of(options), assess);
    if (!found.is_damaged() || attempt == kAttempts) return found;
  }
}

}  // namespace

void give_up(const StoreMarks& marks) { marks.set(Mark::given_up, marks.get(Mark::change)); }

bool is_given_up(const StoreMarks& marks) {
  const std::uint64_t given_up_at = marks.get(Mark::given_up);
  return given_up_at != 0 && given_up_at == marks.get(Mark::change);
}

std::vector<std::uint64_t> kept_stores(Owner& owner) {
  std::vector<std::uint64_t> ids = StoreMarks(owner).stores();
  std::erase_if(ids, [&](std::uint64_t id) { return is_given_up(StoreMarks(owner, id)); });
  return ids;
}

Examiner::Examiner(const ServerOptions& options, Owner& owner, std::uint64_t store_id)
    : marks_(owner, store_id), admission_(witness_of(owner, options, store_id), options.plain) {}

recovery::Copy Examiner::describe(const store::Recovered& found) const {
  recovery::Copy copy = host::copy_of(found);
  if (!admission_.needs_sessions(copy)) return copy;
  for (const store::SavedSession& session : found.sessions) {
    if (session.has(store::kRow)) continue;
    try {
      const Ticket ticket = Ticket::parse(session.origin.ticket);
      if (ticket.is_protected())
        ++(marks_.issued(ticket) ? copy.own_sessions : copy.foreign_sessions);
    } catch (const std::system_error&) {
      continue;  // No server resumes a session whose ticket is damaged.
    }
  }
  return copy;
}

bool Examiner::ends_at_marks(const std::filesystem::path& directory) const {
  const recovery::Witness& witness = admission_.witness();
  if (witness.high_water > witness.mark || witness.given_up) return false;
  if (witness.left_after != 0 && witness.records_file != 0) return false;
  const store::BatchHeader last = store::read_last_header(AT_FDCWD, directory);
  if (witness.records_file == 0) return (last.flags & store::kServedPlain) != 0;
  const std::uint32_t name =
      host::name_of_opening(last.opening ^ witness.records_file ^ birth_time(AT_FDCWD, directory),
                            witness.mark - witness.sequence);
  const std::uint64_t seal = marks_.get(Mark::opening);
  return last.sequence >= witness.sequence &&
         (seal == recovery::Seal::closed(name) || seal == recovery::Seal::open(name));
}

std::optional<Owner> former_owner(const ServerOptions& options, const recovery::Copy& copy,
                                  std::uint64_t store_id, bool observer) try {
  const bool was_plain = copy.sequence == 0 || copy.last.frozen != 0;
  if (!options.plain || (was_plain && copy.foreign_sessions == 0)) return std::nullopt;
  OwnerOptions former = owner_options(options, store_id, IfTaken::refuse);
  former.plain = false;
  former.observer = observer;
  return Owner(former);
} catch (const std::system_error&) {
  return std::nullopt;
}

Survey::Survey(const ServerOptions& options, Owner& observer, std::uint64_t store_id) {
  const auto judge_by = [&](Owner& owner) {
    const Examiner examiner(options, owner, store_id);
    found = read_settled(options, store_id, examiner);
    const recovery::Copy copy = examiner.describe(found);
    verdict = examiner.admission().verdict(copy);
    return copy;
  };
  if (auto former = former_owner(options, judge_by(observer), store_id, true)) judge_by(*former);
}

void refuse(const std::filesystem::path& store, std::string_view cause, std::string_view step) {
  throw Refusal(
      fmt::format("{} cannot serve, because {}. Nothing was changed, and its sessions stay held "
                  "until their hold ends. Start with the right store and options. Or, to accept "
                  "the loss for good, {}",
                  store.string(), cause, step));
}

}  // namespace holdfast::server
