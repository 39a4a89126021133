#pragma once

#include <CLI/CLI.hpp>

namespace holdfast::cli {

// `holdfast set-aside`, which needs no daemon. docs/cli.md describes it.
void add_set_aside_command(CLI::App& app);

}  // namespace holdfast::cli
