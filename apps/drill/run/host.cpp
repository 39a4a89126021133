#include "run/host.hpp"

namespace drill {

Host::Host(Stage place)
    : stage(std::move(place)),
      watcher(stage.directory),
      disk(stage.scenario, watcher.disk()),
      daemon(stage),
      proxy(stage),
      gateway(stage, watcher) {}

void Host::boot() {
  daemon.start();
  stage.network.raise_host_link(stage.host);
  proxy.start();
}

void Host::drop_table() {
  const std::scoped_lock turn(daemon.turn());
  daemon.drop_state();
}

std::string Host::about(std::string_view text) const {
  return stage.scenario.hosts == 1 ? std::string(text)
                                   : fmt::format("host {}: {}", stage.host, text);
}

}  // namespace drill
