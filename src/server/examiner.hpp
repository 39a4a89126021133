// Gathers what recovery::Admission judges by, from a store's files and from its marks. Nothing here
// writes to either.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "holdfast/server.hpp"
#include "holdfast/store_marks.hpp"
#include "recovery/admission.hpp"
#include "store/recovery.hpp"

namespace holdfast::server {

// Once another has acted in its place, a store that is given up needs an acceptance to serve again.
void give_up(const StoreMarks& marks);
bool is_given_up(const StoreMarks& marks);
// The ids of the service's marked stores that are not given up.
std::vector<std::uint64_t> kept_stores(Owner& owner);

class Examiner {
 public:
  // Reads the marks. Beside a running server, do that before reading the store.
  Examiner(const ServerOptions& options, Owner& owner, std::uint64_t store_id);

  [[nodiscard]] const recovery::Admission& admission() const { return admission_; }
  [[nodiscard]] recovery::Copy describe(const store::Recovered& found) const;
  // Whether the logs in that directory end with the opening that set the marks, and reach them. It
  // reads only the batches' headers, so that a restart need not read its store twice.
  [[nodiscard]] bool ends_at_marks(const std::filesystem::path& directory) const;

 private:
  StoreMarks marks_;
  recovery::Admission admission_;
};

// A plain server needs no daemon, but heeds one's marks if its store has been protected until now.
// Gives that service's owner, or nothing if it is not needed or cannot be had.
std::optional<Owner> former_owner(const ServerOptions& options, const recovery::Copy& copy,
                                  std::uint64_t store_id, bool observer);

// The store in options.directory, as a start would now find it. It may have a running server.
struct Survey {
  Survey(const ServerOptions& options, Owner& observer, std::uint64_t store_id);

  store::Recovered found;
  recovery::Verdict verdict = recovery::Verdict::admitted;
};

// Throws Errc::store_refused. `step` says how the loss is accepted.
[[noreturn]] void refuse(const std::filesystem::path& store, std::string_view cause,
                         std::string_view step =
                             "stop any server that has the store, and start "
                             "once with accept_loss (--accept-loss)");

}  // namespace holdfast::server
