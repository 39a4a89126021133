#pragma once

// How one process follows another of the same name, at the shim and then at the database.

#include <vector>

#include "common/books.hpp"
#include "common/program.hpp"
#include "holdfast/owner.hpp"
#include "holdfast/stream.hpp"

namespace payments {

// Returns an active Owner. A standby waits here.
holdfast::Owner become_owner(Database& database, const Options& options,
                             holdfast::IfTaken if_taken);

// Ends the predecessor's right to write, and returns a writer for each worker: --threads of them,
// or as many as have sessions. Call it before reading any session, even after a plain crash, since
// the database may still be working on the dead process's last COMMIT.
std::vector<Id> replace_writers(Database& database, const Options& options, holdfast::Owner& owner);

// The order to resume in: upstream links, which everyone needs, then terminals that are waiting.
// Returns how many those are.
std::size_t put_waiting_first(holdfast::Owner& owner, std::vector<holdfast::Stream*>& streams);

// Prints how many stored sessions could be resumed, and returns 0 if all. Changes nothing.
int dry_run(const Options& options);

}  // namespace payments
