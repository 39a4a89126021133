// An operator's requests that rows of undelivered messages be erased. Only a store's holder may
// write to it, so each request is an empty file that waits for that, and is named by the row's id.
#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

namespace holdfast::store {

// It is durable on return, and a holder sees Lease::settlements() change.
void request_settlement(const std::filesystem::path& path, std::uint64_t row);
std::vector<std::uint64_t> requested_settlements(int directory);
// Once the row is durably gone.
void remove_settlement(int directory, std::uint64_t row);

}  // namespace holdfast::store
