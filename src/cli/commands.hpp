// The subcommands. Each throws on failure, and prints its result.
#pragma once

#include <string>

#include "cli/request.hpp"

namespace holdfast::cli {

// A command line that is wrong whatever the daemon's state.
struct UsageError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

struct Options {
  Json request = Json::object();  // For the daemon: the command, and the options that were given.
  std::string config;
  std::string socket_from;  // A configuration file, or empty for the usual socket.
  bool json = false;
  bool yes = false;
  bool all = false;
  double interval = 0.5;
  unsigned count = 0;
  std::string since = "24h";
  unsigned watch = 0;
  unsigned patience = 60;
};

void status(const Options& options);
void sessions(const Options& options);
void resets(const Options& options);
void why(const Options& options);
void verify(const Options& options);
void watch(const Options& options);
void check(const Options& options);
void reset(const Options& options);
void hold(const Options& options);
void drain(const Options& options);
void reload(const Options& options);
void drop_state(const Options& options);
void detach(const Options& options);

}  // namespace holdfast::cli
