// What the commands that look into a gateway's directory have in common.
#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "cli/show.hpp"
#include "cli/store_reading.hpp"

namespace holdfast::cli {

struct StoreOptions {
  // DIR, and the options that say how to read it and how to print.
  void add_to(CLI::App& command);

  std::string directory;
  std::string mirror;
  std::vector<std::string> key_files;
  std::string prefix;
  std::vector<std::string> names;  // Of the rows or events that are chosen.
  bool json = false;
  bool payload = false;
};

std::string hex(std::uint64_t id);
// Peers choose these bytes, so all but plain ASCII is written as \xNN, and so is a backslash.
std::string escaped(std::string_view bytes);
Json time_of_day(ports::Time time);
// The start of a line that is about that store.
Json item_of(const StoreReading& reading);

// A JSON array that is printed as it grows, or a table with a column for each field.
class Listing {
 public:
  explicit Listing(const StoreOptions& options) : options_(options) {}

  void add_payload(Json& item, const std::string& name, std::string_view bytes) const;
  void add(const Json& item);
  void finish() const;

 private:
  const StoreOptions& options_;
  std::optional<Table> table_;
  std::size_t count_ = 0;
};

// What has gone wrong so far, so that one store does not hide the others.
class Problems {
 public:
  void add(std::string problem) { all_.push_back(std::move(problem)); }
  void add(const std::filesystem::path& place, std::string_view problem);
  [[nodiscard]] std::size_t count() const { return all_.size(); }
  void throw_if_any() const;

 private:
  std::vector<std::string> all_;
};

void for_each_store(const StoreOptions& options, Problems& problems,
                    const std::function<void(StoreReading&)>& visit);

// The copy in which a server has its notes, and looks for requests.
std::filesystem::path leading_copy(const store::Places& places);

// Waits for a server to act, for a limited time, and not at all if the store has none.
class ServersTime {
 public:
  explicit ServersTime(std::filesystem::path directory);

  // True if it still waits.
  bool wait_while(const std::function<bool()>& waits) const;

 private:
  std::filesystem::path directory_;
  std::chrono::steady_clock::time_point ends_;
};

}  // namespace holdfast::cli
