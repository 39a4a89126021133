#include "cli/store_command.hpp"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include <set>
#include <thread>

#include "cli/owners_directory.hpp"
#include "cli/show.hpp"
#include "cli/store_reading.hpp"
#include "holdfast/address.hpp"
#include "host/session_format.hpp"
#include "ports/undelivered.hpp"
#include "store/lease.hpp"
#include "store/settlements.hpp"

namespace holdfast::cli {
namespace {

using namespace std::chrono_literals;

constexpr auto kTimeToSettle = 10s;
constexpr auto kSettlementPoll = 100ms;

struct StoreOptions {
  std::string directory;
  std::string mirror;
  std::vector<std::string> key_files;
  std::string prefix;
  std::vector<std::string> row_keys;
  bool json = false;
  bool payload = false;
};

std::string hex(std::uint64_t id) { return fmt::format("{:016x}", id); }

// Peers choose these bytes, so all but plain ASCII is written as \xNN, and so is a backslash.
std::string escaped(std::string_view bytes) {
  std::string text;
  for (const unsigned char each : bytes) {
    if (each < ' ' || each > '~' || each == '\\') {
      text += fmt::format("\\x{:02x}", each);
    } else {
      text += static_cast<char>(each);
    }
  }
  return text;
}

Json time_of_day(ports::Time time) {
  if (time == ports::kNever) return nullptr;
  const std::int64_t ms = std::max<std::int64_t>(host::this_boot().moment_of(time).wall_ms, 0);
  return fmt::format("{:%FT%T}.{:03}Z", fmt::gmtime(ms / 1000), ms % 1000);
}

// A JSON array that is printed as it grows, or a table with a column for each field.
class Listing {
 public:
  explicit Listing(const StoreOptions& options) : options_(options) {}

  void add_payload(Json& item, const std::string& name, std::string_view bytes) const {
    if (!options_.payload) return;
    if (options_.json) {
      item[name + "_hex"] = absl::BytesToHexString({bytes.data(), bytes.size()});
    } else {
      item[name] = escaped(bytes);
    }
  }

  void add(const Json& item) {
    if (options_.json) return fmt::print("{}\n{}", count_++ == 0 ? '[' : ',', item.dump());
    Table::Row headings;
    Table::Row cells;
    for (const auto& [name, value] : item.items()) {
      headings.push_back(absl::AsciiStrToUpper(name));
      cells.push_back(value.is_string() ? value.get<std::string>() : value.dump());
      if (value.is_null()) cells.back() = "-";
    }
    if (!table_) table_.emplace(std::move(headings));
    table_->add(std::move(cells));
    if (++count_ % kRowsInATable == 0) std::exchange(table_, {})->print();
  }

  void finish() const {
    if (options_.json) fmt::print("{}]\n", count_ == 0 ? "[" : "\n");
    if (table_) table_->print();
  }

 private:
  // A backlog of records may not fit in memory.
  static constexpr std::size_t kRowsInATable = 1000;

  const StoreOptions& options_;
  std::optional<Table> table_;
  std::size_t count_ = 0;
};

// One run of a subcommand. A store that cannot be read does not hide the others.
class StoreCommand {
 public:
  using Action = void (StoreCommand::*)(StoreReading&);

  explicit StoreCommand(const StoreOptions& options) : options_(options), listing_(options) {}

  void run(Action action) {
    std::vector<Key> keys;
    keys.reserve(options_.key_files.size());
    for (const std::string& file : options_.key_files) keys.push_back(Key::read(file));
    for (const store::Places& places : stores_in(options_.directory, options_.mirror)) {
      try {
        StoreReading reading(places, keys.empty() ? Keys() : Keys(keys.front(), keys));
        (this->*action)(reading);
        if (action != &StoreCommand::verify && reading.found().is_damaged()) {
          complain(places.directory, "it is damaged, so this may not be all that it had");
        }
      } catch (const std::runtime_error& error) {
        complain(places.directory, error.what());
      }
    }
    listing_.finish();
    for (const std::string& key : options_.row_keys) {
      if (!matched_.contains(key)) problems_.push_back("no undelivered message has the key " + key);
    }
    if (!problems_.empty()) throw std::runtime_error(fmt::to_string(fmt::join(problems_, "; ")));
  }

  void verify(StoreReading& reading) {
    const std::size_t earlier_problems = problems_.size();
    Json item = item_of(reading);
    item["id"] = hex(reading.id());
    item["batch"] = reading.batch();
    item["sessions"] = std::ranges::count_if(
        reading.found().sessions, [](const auto& each) { return !each.has(store::kRow); });
    item["rows"] = reading.rows("").size();
    item["undelivered"] = reading.rows(ports::kUndelivered).size();
    item["records"] = check_for_damage(reading);
    item["copies"] = reading.places().mirror.empty() ? 1 : 2;
    item["state"] = "damaged";
    if (problems_.size() == earlier_problems) {
      if (!reading.places().mirror.empty()) check_copies(reading);
      item["state"] = problems_.size() == earlier_problems ? "sound" : "repairable";
    }
    listing_.add(item);
  }

  void sessions(StoreReading& reading) {
    const host::SessionFormat format{host::this_boot(), ports::Time::clock::now()};
    for (const store::SavedSession& each : reading.found().sessions) {
      if (each.has(store::kRow)) continue;
      const ports::Progress progress = format.progress_of(each);
      Json item = item_of(reading);
      item["id"] = hex(each.id);
      item["peer"] = Address{each.origin.peer_ip, each.origin.peer_port}.to_string();
      item["tls"] = each.extras.contains(store::kTlsSection);
      item["input_bytes"] = each.input.size();
      item["output_bytes"] = each.output.size();
      item["state_bytes"] = each.state.size();
      item["carried"] = progress.carried;
      item["timer"] = time_of_day(progress.timer);
      listing_.add_payload(item, "state", each.state.view());
      listing_.add_payload(item, "input", each.input.view());
      listing_.add_payload(item, "output", each.output.view());
      listing_.add(item);
    }
  }

  void rows(StoreReading& reading) { list_rows(reading, options_.prefix); }
  void undelivered(StoreReading& reading) { list_rows(reading, ports::kUndelivered); }

  void records(StoreReading& reading) {
    reading.for_each_record([&](const Record& record) {
      Json item = item_of(reading);
      item["store_id"] = hex(record.store_id);
      item["number"] = record.number;
      item["session"] = hex(record.session);
      item["bytes"] = record.bytes.size();
      item["damaged"] = record.damaged;
      listing_.add_payload(item, "value", record.bytes);
      listing_.add(item);
    });
  }

  void settle(StoreReading& reading) {
    std::vector<ports::StoredRow> rows = reading.rows(ports::kUndelivered);
    std::erase_if(rows, [&](const ports::StoredRow& row) {
      return std::ranges::count(options_.row_keys, escaped(row.key)) == 0;
    });
    if (rows.empty()) return;
    for (const ports::StoredRow& row : rows) matched_.insert(escaped(row.key));
    const store::Places& places = reading.places();
    const OwnersDirectory owners(leads(places.mirror) ? places.mirror : places.directory);
    const std::filesystem::path directory = owners.path();
    for (const ports::StoredRow& row : rows) store::request_settlement(directory, row.id);
    const auto patience = std::chrono::steady_clock::now() + kTimeToSettle;
    for (const ports::StoredRow& row : rows) {
      const auto waits = [&] {
        const auto requests = store::requested_settlements(open_directory(directory).get());
        return std::ranges::count(requests, row.id) > 0;
      };
      while (waits() && is_served(directory) && std::chrono::steady_clock::now() < patience) {
        std::this_thread::sleep_for(kSettlementPoll);
      }
      Json item = item_of(reading);
      item["key"] = escaped(row.key);
      item["state"] = waits() ? "requested" : "settled";
      listing_.add(item);
    }
  }

 private:
  static Json item_of(const StoreReading& reading) {
    return {{"store", escaped(reading.places().directory.string())}};
  }

  static bool is_served(const std::filesystem::path& directory) {
    return store::Lease::has_had_holder(directory) && store::Lease::Watch(directory).is_held();
  }

  // A server that has changed its copies' roles looks for requests in the mirror.
  static bool leads(const std::filesystem::path& mirror) try {
    const OwnersDirectory owners(mirror);
    return store::Lease::has_had_holder(owners.path()) &&
           store::Lease::Watch(owners.path()).leads();
  } catch (const std::system_error&) {
    return false;
  }

  void complain(const std::filesystem::path& place, std::string_view problem) {
    problems_.push_back(fmt::format("{}: {}", place.string(), problem));
  }

  void list_rows(const StoreReading& reading, std::string_view prefix) {
    for (const ports::StoredRow& row : reading.rows(prefix)) {
      Json item = item_of(reading);
      item["key"] = escaped(row.key);
      item["bytes"] = row.value.size();
      item["due"] = time_of_day(row.due);
      item["stale"] = row.stale;
      listing_.add_payload(item, "value", row.value);
      listing_.add(item);
    }
  }

  // Gives the number of records that wait.
  std::size_t check_for_damage(StoreReading& reading) {
    std::size_t records = 0;
    std::size_t lost = 0;
    reading.for_each_record([&](const Record& record) {
      ++records;
      if (record.damaged && record.bytes.empty()) ++lost;
    });
    if (const store::Recovered& found = reading.found(); found.is_damaged() || lost > 0) {
      complain(reading.places().directory,
               fmt::format("it lacks {} batches, {} entries and {} records, and {} of its sessions "
                           "or pages of rows are in doubt",
                           found.lost_batches, found.damaged_entries, lost, found.doubted.size()));
    }
    return records;
  }

  void check_copies(const StoreReading& whole) {
    std::error_code missing;
    for (const auto& file : std::filesystem::directory_iterator(whole.places().mirror, missing)) {
      if (equivalent(file.path(), whole.places().directory / file.path().filename(), missing)) {
        complain(file.path(), "it is a link to its twin, and no second copy");
      }
    }
    for (const std::filesystem::path& place : {whole.places().directory, whole.places().mirror}) {
      try {
        StoreReading copy({place}, whole.keys(), StoreReading::From::directory_alone);
        if (copy.batch() + 1 < whole.batch()) complain(place, "it is behind its twin");
        check_for_damage(copy);
      } catch (const std::runtime_error& error) {
        complain(place, error.what());
      }
    }
  }

  const StoreOptions& options_;
  Listing listing_;
  std::set<std::string> matched_;
  std::vector<std::string> problems_;
};

}  // namespace

void add_store_command(CLI::App& app) {
  CLI::App* const parent =
      app.add_subcommand("store", "Look into a gateway's stores")->require_subcommand(1);
  const auto options = std::make_shared<StoreOptions>();
  const auto add = [&](const char* name, const char* help, StoreCommand::Action action) {
    CLI::App* const command = parent->add_subcommand(name, help);
    command->add_option("DIR", options->directory, "The gateway's directory, or one store")
        ->required();
    command->add_option("--mirror", options->mirror, "Its mirror, if that is not inside DIR")
        ->type_name("DIR");
    command->add_option("--store-key", options->key_files, "Its key. Repeat this for an old one")
        ->type_name("FILE")
        ->allow_extra_args(false);
    command->add_flag("--json", options->json, "Print JSON");
    return command->callback([options, action] { StoreCommand(*options).run(action); });
  };
  const auto with_payload = [&](CLI::App* command) {
    command->add_flag("--payload", options->payload, "Also print the bytes, which may be secret");
    return command;
  };
  add("verify", "Check every checksum in each copy", &StoreCommand::verify);
  with_payload(add("sessions", "List the stored sessions", &StoreCommand::sessions));
  with_payload(add("rows", "List the table's rows", &StoreCommand::rows))
      ->add_option("--prefix", options->prefix, "Only keys that begin with this");
  with_payload(add("records", "List the records that wait", &StoreCommand::records));
  with_payload(add("undelivered", "List the undelivered messages", &StoreCommand::undelivered));
  add("settle", "Erase undelivered messages that have been dealt with", &StoreCommand::settle)
      ->add_option("KEY", options->row_keys, "As `undelivered` lists them")
      ->required();
}

}  // namespace holdfast::cli
