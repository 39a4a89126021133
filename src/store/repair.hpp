// Changes to a whole copy of a store, which are made before its writer starts.
#pragma once

#include "store/lease.hpp"
#include "store/survey.hpp"

namespace holdfast::store {

// Makes `target`, whose lease this is, durably hold what the survey found. It writes only the
// blocks that differ, in place. If that is cut short, the chosen copy is still the better one.
void repair_copy(const Lease& lease, const Copy& target, const Copies& copies,
                 const Survey& survey);

// Overwrites the copy's files with zeros, and removes them.
void erase_copy(const Lease& lease);

}  // namespace holdfast::store
