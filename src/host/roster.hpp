// What a gateway's directory says of its workers: how many there are, and which store each has.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <map>

namespace holdfast::host {

// A worker's place in a gateway.
struct Seat {
  std::filesystem::path gateway;
  unsigned worker = 0;
};

// Throws std::runtime_error if the gateway exists with another number of workers.
void require_workers(const std::filesystem::path& gateway, std::size_t workers);

// A store does this before its first batch, and so before it has marks. Throws std::runtime_error
// if the gateway has another number of workers, or another store there that this may not `replace`.
void take_seat(const Seat& seat, std::size_t workers, std::uint64_t store, bool replace);

// The stores' ids, by worker. It creates nothing, and is empty if the directory cannot be read.
std::map<unsigned, std::uint64_t> seated_stores(const std::filesystem::path& gateway);

}  // namespace holdfast::host
