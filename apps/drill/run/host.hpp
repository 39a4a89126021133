#pragma once

#include <string>

#include "run/conditions.hpp"
#include "run/daemon.hpp"
#include "run/gateway.hpp"
#include "run/proxy.hpp"

namespace drill {

// One gateway host, with its disk and its programs.
struct Host {
  explicit Host(Stage place);

  // Brings it from a link that is down to the point where a gateway can start.
  void boot();
  void drop_table();
  // The text, after the host's name if there are several.
  [[nodiscard]] std::string about(std::string_view text) const;

  Stage stage;
  Watcher watcher;
  Conditions disk;
  Daemon daemon;
  Proxy proxy;
  Gateway gateway;
};

}  // namespace drill
