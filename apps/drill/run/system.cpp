#include "run/system.hpp"

#include "rig/programs.hpp"

namespace drill {

System System::named(const std::string& name, const std::filesystem::path& bin,
                     const Scenario& scenario) {
  const auto program = [&](const std::string& file) { return existing(bin / file); };
  const char* gateway =
      scenario.application ? "../lib/holdfast/drill-application" : "holdfast-gateway";
  if (name == "holdfast") {
    return {.name = name, .bin = bin, .daemon = program("holdfast"), .gateway = program(gateway)};
  }
  System rival{.name = name, .bin = bin, .proxied = name == "proxy", .terminals_reconnect = true};
  if (scenario.hosts > 1) throw std::runtime_error(name + " cannot run on several hosts");
  if (scenario.application && name != "plain") {
    throw std::runtime_error(name + " cannot run a scenario that has an [application]");
  }
  if (name == "plain" || rival.proxied) {
    rival.gateway = program(gateway);
    rival.gateway_args = {"--plain"};
  } else {
    rival.daemon = program("holdfast-rival-" + name);
    rival.gateway = program("holdfast-rival-" + name + "-gateway");
  }
  return rival;
}

}  // namespace drill
