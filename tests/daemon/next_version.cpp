// Run as `holdfast-next-version daemon --config FILE`. See next_version.cmake.
#include <exception>
#include <string_view>

#include "daemon/daemon.hpp"
#include "daemon/sys/log.hpp"
#include "daemon/sys/nft.hpp"

int main(int argc, char** argv) {
  try {
    if (std::string_view(argv[argc - 1]) == holdfast::daemon::kListRulesetCommand) {
      holdfast::daemon::print_ruleset_and_exit();
    }
    holdfast::daemon::run(argv[argc - 1]);
    return 0;
  } catch (const std::exception& error) {
    holdfast::daemon::log_line(error.what());
    return 1;
  }
}
