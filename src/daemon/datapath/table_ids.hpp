// Names for tables. Each id counts the tables of this boot, so that a table can pass any SND.WL1
// that the last one left at a peer (see protocol/window.hpp).
#pragma once

#include <optional>

#include "daemon/config/config.hpp"

namespace holdfast::daemon {

std::filesystem::path table_count_path(const Config& config);

// A table must be refilled whatever has become of that file, so neither of these throws.

// Follows `running`, if there is such a table, or else the last one that was saved.
// `noted` is the count in the version records. Applications can write there, so it comes last.
u64 next_table_id(const Config& config, std::optional<u64> running, std::optional<u16> noted = {});
// Call it before that table sends anything.
void save_table_id(const Config& config, u64 id);

}  // namespace holdfast::daemon
