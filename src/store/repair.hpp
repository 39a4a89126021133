// Changes to a whole copy of a store, which are made before its writer starts.
#pragma once

#include "store/lease.hpp"
#include "store/survey.hpp"

namespace holdfast::store {

// Makes `target`, whose lease this is, durably hold what the survey found. It writes only the
// blocks that differ, in place. It may be cut short: a target that is not in step with the chosen
// copy is marked as half-made meanwhile, and no survey chooses such a copy.
void repair_copy(const Lease& lease, const Copy& target, const Copies& copies, const Survey& survey,
                 const Identity& identity);

// Replaces each file that `target` shares with its twin, since a hard link is no second copy. Links
// to a backup stay: admission tells such a backup from the store by its directory.
void separate_linked_files(const Lease& lease, const Copy& target, const Copies& copies);

// Overwrites the copy's files with zeros, and removes them.
void erase_copy(const Lease& lease);

}  // namespace holdfast::store
