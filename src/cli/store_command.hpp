#pragma once

#include <CLI/CLI.hpp>

namespace holdfast::cli {

// Adds `holdfast store`, whose subcommands read a gateway's files and need no daemon.
void add_store_command(CLI::App& app);

}  // namespace holdfast::cli
