#include "cli/store_command.hpp"

#include <set>

#include "base/file.hpp"
#include "cli/owners_directory.hpp"
#include "cli/store_listing.hpp"
#include "holdfast/address.hpp"
#include "host/session_format.hpp"
#include "ports/undelivered.hpp"
#include "store/settlements.hpp"

namespace holdfast::cli {
namespace {

// One run of a subcommand. A store that cannot be read does not hide the others.
class StoreCommand {
 public:
  using Action = void (StoreCommand::*)(StoreReading&);

  explicit StoreCommand(const StoreOptions& options) : options_(options), listing_(options) {}

  void run(Action action) {
    for_each_store(options_, problems_, [&](StoreReading& reading) {
      (this->*action)(reading);
      if (action != &StoreCommand::verify && reading.found().is_damaged()) {
        complain(reading.places().directory, "it is damaged, so this may not be all that it had");
      }
    });
    listing_.finish();
    for (const std::string& key : options_.names) {
      if (!matched_.contains(key)) problems_.add("no undelivered message has the key " + key);
    }
    problems_.throw_if_any();
  }

  void verify(StoreReading& reading) {
    const std::size_t earlier_problems = problems_.count();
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
    if (problems_.count() == earlier_problems) {
      if (!reading.places().mirror.empty()) check_copies(reading);
      item["state"] = problems_.count() == earlier_problems ? "sound" : "repairable";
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
      return std::ranges::count(options_.names, escaped(row.key)) == 0;
    });
    if (rows.empty()) return;
    for (const ports::StoredRow& row : rows) matched_.insert(escaped(row.key));
    const OwnersDirectory owners(leading_copy(reading.places()));
    const std::filesystem::path directory = owners.path();
    for (const ports::StoredRow& row : rows) store::request_settlement(directory, row.id);
    const ServersTime time(directory);
    for (const ports::StoredRow& row : rows) {
      const auto waits = [&] {
        const auto requests = store::requested_settlements(open_directory(directory).get());
        return std::ranges::count(requests, row.id) > 0;
      };
      Json item = item_of(reading);
      item["key"] = escaped(row.key);
      item["state"] = time.wait_while(waits) ? "requested" : "settled";
      listing_.add(item);
    }
  }

 private:
  void complain(const std::filesystem::path& place, std::string_view problem) {
    problems_.add(place, problem);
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
  Problems problems_;
};

}  // namespace

void add_store_command(CLI::App& app) {
  CLI::App* const parent =
      app.add_subcommand("store", "Look into a gateway's stores")->require_subcommand(1);
  const auto options = std::make_shared<StoreOptions>();
  const auto add = [&](const char* name, const char* help, StoreCommand::Action action) {
    CLI::App* const command = parent->add_subcommand(name, help);
    options->add_to(*command);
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
      ->add_option("KEY", options->names, "As `undelivered` lists them")
      ->required();
}

}  // namespace holdfast::cli
