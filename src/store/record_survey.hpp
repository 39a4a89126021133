// The part of a survey that reads records. It sees to it that a record which is about to be dropped
// as a duplicate, or as part of another history, is not the only one that can still be read.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "store/survey.hpp"

namespace holdfast::store {

// The number below which the twin's records are seen to be of the history in `found`.
std::uint64_t find_shared_end(const Copy& twin, const Copies& copies, const FoundRecords& found,
                              std::uint64_t store_id);

// A crash can leave the same records in a log and a file, or in two files. Gives what the file that
// is kept needs from the others. Throws Unusable if they have different records under one number.
std::vector<RecordPatch> reconcile_runs(FoundRecords& found, const Copies& copies,
                                        std::uint64_t store_id, Cipher& cipher);

}  // namespace holdfast::store
