#include "run/proxy.hpp"

#include <algorithm>
#include <fstream>
#include <stdexcept>

#include "rig/addresses.hpp"
#include "rig/errand.hpp"
#include "waiting.hpp"

namespace drill {
namespace {

// A session takes two descriptors, so several processes share the port. The margin between these
// two numbers covers the kernel's uneven spreading.
constexpr std::uint64_t kSessionsPerProcess = 7500;
constexpr int kMaxConnections = 9500;

std::string configuration(const Stage& stage, std::size_t index, std::size_t threads) {
  const auto address = holdfast::Address::parse(public_address(stage.scenario, stage.host));
  std::string bind = address.to_string();
  std::erase_if(bind, [](char c) { return c == '[' || c == ']'; });
  return fmt::format(R"(global
  maxconn {}
  nbthread {}
  tune.bufsize 65536
defaults
  mode tcp
  timeout connect 1s
  timeout client 1h
  timeout server 1h
  retries 30
listen gateway
  bind {} {} backlog 65535
  server gateway {} source 127.0.1.{}
)",
                     kMaxConnections, threads, bind, address.family() == AF_INET6 ? "v4v6" : "",
                     kBehindProxy, index + 1);
}

std::size_t count_listeners(const Stage& stage) {
  const auto host = stage.space();
  const Outcome sockets = run_to_end(
      {.argv{"ss", "-Hltn", fmt::format("sport = {}", kServicePort)}, .where = host.get()});
  return static_cast<std::size_t>(std::ranges::count(sockets.output, '\n'));
}

}  // namespace

void Proxy::start() {
  if (!stage_.system.proxied) return;
  const std::size_t count = (stage_.scenario.sessions() - 1) / kSessionsPerProcess + 1;
  const std::size_t threads = std::max<std::size_t>(stage_.cores.gateway.size() / 2 / count, 1);
  for (std::size_t index = 0; index < count; ++index) {
    const auto file = stage_.directory / fmt::format("haproxy-{}.cfg", index);
    std::ofstream(file) << configuration(stage_, index, threads);
    processes_.push_back(stage_.launch({.argv{"haproxy", "-db", "-f", file}}, log_.fd()));
  }
  if (!wait_until(now() + 10 * kSecond, [&] { return count_listeners(stage_) >= count; })) {
    throw std::runtime_error("HAProxy did not start:\n" + log_.tail());
  }
}

}  // namespace drill
