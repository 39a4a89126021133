#include "run/system.hpp"

#include "rig/programs.hpp"

namespace drill {

System System::named(const std::string& name, const std::filesystem::path& bin) {
  const auto program = [&](const std::string& file) { return existing(bin / file); };
  if (name == "holdfast") {
    return {.name = name, .daemon = program("holdfast"), .gateway = program("holdfast-gateway")};
  }
  System rival{.name = name, .proxied = name == "proxy", .terminals_reconnect = true};
  if (name == "plain" || rival.proxied) {
    rival.gateway = program("holdfast-gateway");
    rival.gateway_args = {"--plain"};
  } else {
    rival.daemon = program("holdfast-rival-" + name);
    rival.gateway = program("holdfast-rival-" + name + "-gateway");
  }
  return rival;
}

}  // namespace drill
