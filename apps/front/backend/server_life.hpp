#pragma once

#include <cstdint>
#include <filesystem>

namespace holdfast::front {

// Names the process whose id is in that file, and differs for each later process with that id.
// Zero if there is no such file or process, if /proc hides it, or if it has begun to exit.
std::uint64_t life_of_server(const std::filesystem::path& pidfile);

}  // namespace holdfast::front
