// The `holdfast` program: the daemon, and the operator's commands. docs/cli.md describes them.
#include <absl/strings/numbers.h>

#include <CLI/CLI.hpp>

#include "cli/commands.hpp"
#include "cli/moment.hpp"
#include "cli/set_aside_command.hpp"
#include "cli/store_command.hpp"
#include "daemon/admin/selection.hpp"
#include "daemon/daemon.hpp"
#include "daemon/datapath/census.hpp"
#include "daemon/sys/log.hpp"
#include "daemon/sys/nft.hpp"

namespace holdfast::cli {
namespace {

constexpr int kUsageError = 2;

template <typename Parse>
std::function<std::string(const std::string&)> readable_by(Parse parse) {
  return [parse](const std::string& text) -> std::string {
    try {
      parse(text);
      return "";
    } catch (const std::exception& error) {
      return error.what();
    }
  };
}

// CLI11 would read 0600 as octal, and -1 as the largest number.
CLI::Validator decimal() {
  return {[](std::string& text) -> std::string {
            unsigned value = 0;
            if (!absl::SimpleAtoi(text, &value)) return text + " is not a whole number in range";
            text = std::to_string(value);
            return "";
          },
          ""};
}

// One subcommand, and the options that several share.
class Command {
 public:
  Command(CLI::App& app, Options& options, const std::string& name, const std::string& help,
          void (*run)(const Options&))
      : app_(app.add_subcommand(name, help)), options_(options) {
    app_->callback([&options, name, run] {
      options.request["command"] = name;
      run(options);
    });
  }

  CLI::App* operator->() { return app_; }

  // An option that goes to the daemon as it is.
  template <typename Value>
  CLI::Option* pass(const std::string& key, const std::string& help) {
    return app_->add_option_function<Value>(
        "--" + key,
        [&request = options_.request, key](const Value& value) { request[key] = value; }, help);
  }

  Command& json() {
    app_->add_flag("--json", options_.json, "Print JSON");
    return *this;
  }

  Command& config(const std::string& help = "The configuration file") {
    app_->add_option("-c,--config", options_.config, help)
        ->type_name("FILE")
        ->capture_default_str();
    return *this;
  }

  CLI::Option* since() {
    return app_
        ->add_option("--since", options_.since, "Such as 10m, @1800000000 or an RFC 3339 time")
        ->type_name("MOMENT")
        ->check(readable_by([](const auto& text) { parse_moment(text, daemon::wall_clock()); }));
  }

  Command& service() {
    pass<std::string>("service", "Only this service")->type_name("NAME");
    return *this;
  }

  Command& selectors() {
    service();
    pass<std::string>("peer", "Only this address, address:port or subnet")
        ->type_name("ADDRESS")
        ->check(readable_by(daemon::Selection::parse_peer));
    pass<std::string>("id", "Only the session with this id")
        ->type_name("HEX")
        ->check(readable_by(daemon::Selection::parse_id));
    return *this;
  }

  Command& state() {
    pass<std::string>("state", "Only this state")
        ->check(CLI::IsMember(
            std::vector<std::string>(daemon::kStateNames.begin(), daemon::kStateNames.end())));
    return *this;
  }

 private:
  CLI::App* app_;
  Options& options_;
};

void add_readers(CLI::App& app, Options& options) {
  Command(app, options, "status", "Show the services, their sessions and the table", status).json();
  Command(app, options, "sessions", "List sessions", sessions).json().selectors().state();
  Command(app, options, "resets", "Show why sessions were reset", resets)
      .json()
      .selectors()
      .pass<unsigned>("last", "Only the newest N")
      ->transform(decimal())
      ->type_name("N");
  Command asking(app, options, "why", "Say why a peer waited or was dropped", why);
  asking.json().service().since()->capture_default_str();
  asking
      ->add_option_function<std::string>(
          "peer", [&](const std::string& peer) { options.request["peer"] = peer; },
          "An address, address:port or subnet")
      ->check(readable_by(daemon::Selection::parse_peer))
      ->required();
  Command verifying(app, options, "verify", "Succeed only if this host has been well", verify);
  verifying.json().service().since()->required();
  verifying->add_option("--watch", options.watch, "Keep judging for this long")
      ->transform(decimal())
      ->type_name("SECONDS")
      ->check(CLI::Range(0U, 86'400U));
  Command watching(app, options, "watch", "Follow the services, and any recovery, live", watch);
  watching.json()
      ->add_option("--interval", options.interval, "Seconds between looks")
      ->check(CLI::Range(0.01, 3600.0))
      ->capture_default_str();
  watching->add_option("--count", options.count, "Stop after this many looks")
      ->transform(decimal());
  Command(app, options, "check", "Test the kernel, configuration, limits and interfaces", check)
      .json()
      .config();
}

void add_changers(CLI::App& app, Options& options) {
  Command resetting(app, options, "reset", "Reset the chosen sessions", reset);
  resetting.selectors().state()->add_flag("--all", options.all, "Every protected session");
  resetting.pass<double>("rate", "At most this many a second")->check(CLI::Range(0.001, 1e9));
  resetting->add_flag_callback(
      "--dry-run", [&] { options.request["dry_run"] = true; }, "Only count them");
  Command(app, options, "hold", "Put off the deadline of sessions that are held", hold)
      .selectors()
      .pass<unsigned>("seconds", "Hold them for this long from now")
      ->transform(decimal())
      ->check(CLI::Range(1U, daemon::kMaxHoldSeconds))
      ->required();
  Command draining(app, options, "drain", "Refuse new sessions, and close the rest in order",
                   drain);
  CLI::Option* const rate = draining.service()
                                .pass<double>("rate", "At most this many a second")
                                ->check(CLI::Range(0.1, 1e9));
  draining->add_option("--patience", options.patience, "Fail if no session closes for this long")
      ->transform(decimal())
      ->type_name("SECONDS")
      ->check(CLI::Range(1U, 86'400U))
      ->capture_default_str();
  draining->add_flag_callback(
              "--cancel", [&] { options.request["rate"] = 0; }, "End the drain")
      ->excludes(rate);
  Command(app, options, "reload", "Make the daemon read its configuration again", reload)
      ->add_option("-c,--config", options.socket_from, "Find the daemon by this file's `socket`")
      ->type_name("FILE");
  Command(app, options, "drop-state", "Lose the session table, as a rehearsal", drop_state)
      ->add_flag("--yes", options.yes, "Really do it");
  Command(app, options, "detach", "Take Holdfast off this host, and stop the daemon", detach)
      .config("The configuration file, used if no daemon is running")
      ->add_flag_callback(
          "--reset", [&] { options.request["reset"] = true; },
          "Reset the sessions that depend on the filter");
}

int run(int argc, char** argv) {
  CLI::App app("Lets a server crash and restart while its TCP peers keep their connections.",
               "holdfast");
  app.set_version_flag("--version", "holdfast " HOLDFAST_VERSION);
  app.footer(fmt::format("Commands find the daemon at $HOLDFAST_SOCKET, or else {}.",
                         control::kDefaultSocket));
  app.require_subcommand(0, 1);
  Options options{.config = daemon::kDefaultConfig};
  Command(app, options, "daemon", "Attach the filter and serve, in the foreground",
          [](const Options& given) { daemon::run(given.config); })
      .config();
  add_readers(app, options);
  add_changers(app, options);
  add_store_command(app);
  add_set_aside_command(app);
  app.add_subcommand(daemon::kListRulesetCommand)
      ->group("")  // Leaves it out of the help.
      ->callback(daemon::print_ruleset_and_exit);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kUsageError;
  }
  if (app.get_subcommands().empty()) {
    std::cerr << app.help();
    return kUsageError;
  }
  if (std::fflush(stdout) != 0) daemon::fail("cannot write the output");
  return 0;
}

}  // namespace
}  // namespace holdfast::cli

int main(int argc, char** argv) {
  try {
    return holdfast::cli::run(argc, argv);
  } catch (const std::exception& error) {
    holdfast::daemon::log_line(std::string("holdfast: ") + error.what());
    return dynamic_cast<const holdfast::cli::UsageError*>(&error) ? holdfast::cli::kUsageError : 1;
  }
}
