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

// Gives `target` files of its own in place of hard links. A file that it shares with its twin is no
// second copy, and a backup whose logs go on changing with the store's would pass for current.
void separate_linked_files(const Lease& lease, const Copy& target, const Copies& copies);

// Overwrites the copy's files with zeros, and removes them.
void erase_copy(const Lease& lease);

}  // namespace holdfast::store
