#include "cli/commands.hpp"

#include <fmt/chrono.h>
#include <poll.h>

#include <future>
#include <thread>

#include "cli/checkup.hpp"
#include "cli/show.hpp"
#include "daemon/config/config.hpp"
#include "daemon/daemon.hpp"
#include "daemon/sys/common.hpp"
#include "daemon/sys/log.hpp"
#include "daemon/sys/process.hpp"

namespace holdfast::cli {
namespace {

using daemon::fail;
using daemon::Finding;
using daemon::printable;
using daemon::to_text;

constexpr int kExitPatienceMs = 20'000;

Json status_request() { return {{"command", "status"}}; }

// Parsing is most of the time of a long listing, so batches are parsed while the rest arrives.
void print_table(const Json& request, Table table, Table::Row (*to_row)(const Json&)) {
  constexpr std::size_t kBatch = 8192;
  const auto to_rows = [to_row](const std::vector<std::string>& lines) {
    std::vector<Table::Row> rows;
    rows.reserve(lines.size());
    for (const std::string& line : lines) rows.push_back(to_row(Json::parse(line)));
    return rows;
  };
  std::vector<std::future<std::vector<Table::Row>>> batches;
  std::vector<std::string> lines;
  const auto hand_off = [&] { batches.push_back(std::async(to_rows, std::exchange(lines, {}))); };
  ask(request, [&](std::string_view line) {
    lines.emplace_back(line);
    if (lines.size() == kBatch) hand_off();
  });
  hand_off();
  for (auto& batch : batches) {
    for (Table::Row& row : batch.get()) table.add(std::move(row));
  }
  table.print();
}

void list(const Options& options, Table table, Table::Row (*to_row)(const Json&)) {
  if (!options.json) return print_table(options.request, std::move(table), to_row);
  bool first = true;
  ask(options.request, [&](std::string_view line) {
    fmt::print("{}\n{}", std::exchange(first, false) ? '[' : ',', line);
  });
  fmt::print("{}", first ? "[]\n" : "\n]\n");
}

// Nothing if no daemon is there. Any other failure is thrown.
std::optional<Json> status_if_running() {
  try {
    return ask(status_request());
  } catch (const std::system_error& error) {
    if (error.code() != Errc::no_daemon) throw;
    return std::nullopt;
  }
}

std::vector<std::string> watch_lines(const std::optional<Json>& status) {
  if (!status) return {"no daemon is running; the filter carries on without it"};
  std::vector<std::string> lines;
  for (const Json& service : (*status)["services"]) lines.push_back(progress_line(service));
  return lines;
}

Finding check_daemon() {
  using Level = Finding::Level;
  try {
    const std::optional<Json> status = status_if_running();
    if (!status) return {Level::warning, "daemon", "not running", "systemctl start holdfast"};
    if (const std::string filter = status->value("filter", "current"); filter != "current") {
      return {Level::warning, "daemon", "running an earlier filter: " + filter,
              "put that right and reload, or go back to the earlier version"};
    }
    if ((*status)["self_test"] == "passed") {
      return {Level::ok, "daemon", "running, and its test of a splice passed", ""};
    }
    return {Level::error, "daemon", (*status)["self_test"],
            "accept all loopback traffic, then restart the daemon"};
  } catch (const std::exception& error) {
    return {Level::error, "daemon", error.what(), "run this as root, or restart the daemon"};
  }
}

}  // namespace

void status(const Options& options) {
  const Json answer = ask(options.request);
  if (options.json) return fmt::print("{}\n", to_text(answer));
  print_status(answer);
}

void sessions(const Options& options) { list(options, session_table(), session_row); }

void resets(const Options& options) { list(options, reset_table(), reset_row); }

// A line for each change, so that the story of a recovery stays on the screen or in the file.
void watch(const Options& options) {
  std::vector<std::string> shown;
  for (unsigned round = 1;; ++round) {
    const std::optional<Json> status = status_if_running();
    const std::vector<std::string> lines = watch_lines(status);
    if (options.json) fmt::print("{}\n", to_text(status.value_or(Json())));
    for (const std::string& line : lines) {
      if (options.json || std::ranges::count(shown, line) > 0) continue;
      fmt::print("{:%T} {}\n", fmt::localtime(std::time(nullptr)), line);
    }
    shown = lines;
    if (std::fflush(stdout) != 0 || round == options.count) return;
    std::this_thread::sleep_for(std::chrono::duration<double>(options.interval));
  }
}

void check(const Options& options) {
  static constexpr std::array kLevels{"ok", "warning", "error"};
  std::vector<Finding> findings = daemon::check_host(options.config);
  findings.push_back(check_daemon());
  Json all = Json::array();
  for (const auto& [level, subject, text, fix] : findings) {
    const char* name = kLevels.at(static_cast<std::size_t>(level));
    all.push_back({{"level", name}, {"subject", subject}, {"finding", text}, {"fix", fix}});
    if (options.json) continue;
    fmt::print("{:8}{}: {}\n", name, printable(subject), printable(text));
    if (!fix.empty()) fmt::print("{:8}fix: {}\n", "", fix);
  }
  if (options.json) fmt::print("{}\n", to_text(all));
  const auto errors = std::ranges::count(findings, Finding::Level::error, &Finding::level);
  if (errors > 0) fail("{} of the checks failed", errors);
}

void reset(const Options& options) {
  if (!options.all &&
      std::ranges::none_of(std::array{"service", "peer", "state", "id"},
                           [&](auto key) { return options.request.contains(key); })) {
    throw UsageError("choose sessions with --service, --peer, --state or --id, or say --all");
  }
  fmt::print("sessions {}reset: {}\n", options.request.contains("dry_run") ? "that would be " : "",
             ask(options.request)["reset"].dump());
}

void hold(const Options& options) {
  fmt::print("sessions held for at least {} s more: {}\n", options.request["seconds"].dump(),
             ask(options.request)["held"].dump());
}

void reload(const Options& options) {
  if (options.socket_from.empty()) return void(ask(options.request));
  try {
    ask(
        options.request, [](std::string_view /*line*/) {},
        daemon::load_config(options.socket_from).socket);
  } catch (const std::system_error& error) {
    if (error.code() != Errc::no_daemon) throw;
    fail("{}. A new `socket` takes effect only when the daemon restarts", error.what());
  }
}

void drop_state(const Options& options) {
  if (!options.yes)
    throw UsageError("this throws the session table away, as a rehearsal; add --yes to do it");
  ask(options.request);
}

void detach(const Options& options) {
  std::uint64_t count = 0;
  if (const std::optional<Json> status = status_if_running()) {
    const daemon::Process process((*status)["pid"].get<pid_t>());
    count = ask(options.request)["reset"];
    pollfd exit{process.fd(), POLLIN, 0};  // It deletes its files on the way out.
    if (exit.fd >= 0) poll(&exit, 1, kExitPatienceMs);
  } else {
    count = daemon::detach_alone(options.config, options.request.value("reset", false));
  }
  fmt::print("detached; sessions reset: {}\n", count);
}

}  // namespace holdfast::cli
