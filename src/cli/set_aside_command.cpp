#include "cli/set_aside_command.hpp"

#include <set>

#include "api/notes_file.hpp"
#include "base/file.hpp"
#include "cli/owners_directory.hpp"
#include "cli/store_listing.hpp"
#include "engine/visit.hpp"
#include "holdfast/address.hpp"
#include "host/row_format.hpp"
#include "host/session_format.hpp"
#include "store/settlements.hpp"

namespace holdfast::cli {
namespace {

using engine::Kind;
using Suspect = api::NotesFile::Suspect;

// What the store has of an event. It lacks one whose process has always died before saving it.
struct Found {
  Kind kind = Kind::none;
  std::optional<std::uint64_t> connection;
  std::optional<std::uint64_t> sequence;
  std::optional<Address> peer;
  std::optional<std::string> key;
  std::optional<std::string> bytes;
};

const char* name_of(Kind kind) {
  static constexpr std::array kNames{"opened", "resumed", "input",  "drained",
                                     "timer",  "ended",   "closed", "message",
                                     "due",    "record",  "begun",  "undelivered"};
  return kNames.at(static_cast<std::size_t>(kind));
}

Found find_in_session(const StoreReading& reading, const engine::EventId& event) {
  const host::SessionFormat format{host::this_boot(), ports::Time::clock::now()};
  const host::OwnKey carried{host::KeySpace::message, event.subject.id, event.sequence};
  const bool is_message = event.kind == Kind::message;
  Found found{.kind = event.kind, .connection = event.subject.id};
  if (is_message) found.sequence = event.sequence;
  for (const store::SavedSession& each : reading.found().sessions) {
    if (each.has(store::kRow)) {
      if (is_message && host::OwnKey::of(each) == carried) {
        found.bytes = format.carried_of(each, event.sequence).bytes;
      }
    } else if (each.id == event.subject.id) {
      found.peer = Address{each.origin.peer_ip, each.origin.peer_port};
      const bool has_input = is_message || event.kind == Kind::input || event.kind == Kind::closed;
      // An encrypted session's input is TLS records.
      if (has_input && !found.bytes && !each.input.empty() &&
          !each.extras.contains(store::kTlsSection)) {
        found.bytes = each.input.view();
      }
    }
  }
  return found;
}

Found find_in_rows(const std::vector<ports::StoredRow>& rows, std::uint64_t id) {
  for (const ports::StoredRow& row : rows) {
    if (row.key.starts_with(engine::Visits::kPrefix)) {
      engine::Visit visit = engine::Visit::decode(row.value);
      if (row.id != id && visit.name() != id) continue;
      return {.kind = visit.kind,
              .connection = visit.connection,
              .sequence = visit.sequence,
              .bytes = std::move(visit.bytes)};
    }
    if (row.id == id) {
      return {.kind = Kind::due, .key = std::string(row.key), .bytes = std::string(row.value)};
    }
  }
  return {.kind = Kind::due};
}

Found find_in_records(StoreReading& reading, std::uint64_t number) {
  Found found{.kind = Kind::records, .sequence = number};
  reading.for_each_record([&](const Record& record) {
    if (record.number == number) found.bytes = record.bytes;
  });
  return found;
}

const char* state_of(const Suspect& suspect) {
  if (suspect.trace.discarded == engine::discard_mark(suspect.note.event)) return "discarded";
  const bool waits = suspect.trace.is_aside || suspect.note.strikes >= engine::Blame::kGuilty;
  return waits ? "set_aside" : "suspected";
}

class SetAsideCommand {
 public:
  using Action = void (SetAsideCommand::*)(StoreReading&, const std::vector<Suspect>&);

  explicit SetAsideCommand(const StoreOptions& options) : options_(options), listing_(options) {}

  void run(Action action) {
    std::set<std::string> missing(options_.names.begin(), options_.names.end());
    for_each_store(options_, problems_, [&](StoreReading& reading) {
      std::vector<Suspect> suspects =
          suspects_in(OwnersDirectory(leading_copy(reading.places())).path());
      std::erase_if(suspects, [&](const Suspect& each) {
        return !options_.names.empty() && missing.erase(id_of(reading, each)) == 0;
      });
      if (!suspects.empty()) (this->*action)(reading, suspects);
    });
    listing_.finish();
    for (const std::string& id : missing)
      problems_.add("nothing is set aside or suspected as " + id);
    problems_.throw_if_any();
  }

  void list(StoreReading& reading, const std::vector<Suspect>& suspects) {
    for (const Suspect& suspect : suspects) {
      const Found found = find(reading, suspect.note.event);
      Json item = item_of(reading);
      item["id"] = id_of(reading, suspect);
      item["state"] = state_of(suspect);
      item["kind"] = name_of(found.kind);
      item["peer"] = found.peer ? Json(found.peer->to_string()) : Json();
      item["connection"] = found.connection ? Json(hex(*found.connection)) : Json();
      item["sequence"] = found.sequence ? Json(*found.sequence) : Json();
      item["key"] = found.key ? Json(escaped(*found.key)) : Json();
      item["deliveries"] = suspect.note.deliveries;
      item["bytes"] = found.bytes ? Json(found.bytes->size()) : Json();
      listing_.add_payload(item, "value", found.bytes.value_or(""));
      listing_.add(item);
    }
  }

  void discard(StoreReading& reading, const std::vector<Suspect>& suspects) {
    const OwnersDirectory owners(leading_copy(reading.places()));
    for (const Suspect& suspect : suspects) {
      store::request_settlement(owners.path(), suspect.note.event.name());
    }
    const ServersTime time(owners.path());
    for (const Suspect& suspect : suspects) {
      const auto is_same = [&](const Suspect& each) {
        return each.note.event == suspect.note.event;
      };
      const bool waits =
          time.wait_while([&] { return std::ranges::any_of(suspects_in(owners.path()), is_same); });
      Json item = item_of(reading);
      item["id"] = id_of(reading, suspect);
      item["state"] = waits ? "requested" : "done";
      listing_.add(item);
    }
  }

 private:
  static std::vector<Suspect> suspects_in(const std::filesystem::path& directory) {
    return api::NotesFile::read_suspects(open_directory(directory).get());
  }

  // Each store numbers its own records.
  static std::string id_of(const StoreReading& reading, const Suspect& suspect) {
    return hex(suspect.note.event.name() ^ reading.id());
  }

  static Found find(StoreReading& reading, const engine::EventId& event) {
    if (event.kind == Kind::records) return find_in_records(reading, event.sequence);
    if (event.kind == Kind::due) return find_in_rows(reading.rows(""), event.subject.id);
    return find_in_session(reading, event);
  }

  const StoreOptions& options_;
  Listing listing_;
  Problems problems_;
};

}  // namespace

void add_set_aside_command(CLI::App& app) {
  CLI::App* const parent = app.add_subcommand("set-aside", "Deal with what keeps failing a gateway")
                               ->require_subcommand(1);
  const auto options = std::make_shared<StoreOptions>();
  const auto add = [&](const char* name, const char* help, SetAsideCommand::Action action,
                       bool shows_bytes = false) {
    CLI::App* const command = parent->add_subcommand(name, help);
    options->add_to(*command);
    return command->callback([options, action, shows_bytes] {
      options->payload = shows_bytes;
      SetAsideCommand(*options).run(action);
    });
  };
  add("list", "List the events that are set aside or suspected", &SetAsideCommand::list);
  for (CLI::App* const command :
       {add("show", "Also print their bytes, which may be secret", &SetAsideCommand::list, true),
        add("discard", "Never try them again, and keep their bytes as undelivered rows",
            &SetAsideCommand::discard)}) {
    command->add_option("ID", options->names, "As `list` gives them")->required();
  }
}

}  // namespace holdfast::cli
