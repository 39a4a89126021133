#include "server/worker.hpp"

#include <atomic>
#include <csignal>

#include "server/server_impl.hpp"

namespace holdfast::server {
namespace {

std::atomic<Server*> running = nullptr;

// Makes SIGTERM and SIGINT stop a server for as long as it lives.
class StopOnSignal {
 public:
  explicit StopOnSignal(Server& server) {
    running = &server;
    for (const int signal : {SIGTERM, SIGINT}) {
      std::signal(signal, [](int) {
        if (Server* const current = running) current->stop();
      });
    }
    sigset_t none;
    sigemptyset(&none);
    pthread_sigmask(SIG_SETMASK, &none, nullptr);
  }
  ~StopOnSignal() { running = nullptr; }
};

}  // namespace

bool run_worker(ServerOptions options, const Handler& handler, Role role) {
  Server server(std::move(options), handler);
  Server::Impl::of(server).role = std::move(role);
  const StopOnSignal stop_on_signal(server);
  server.run();
  return !Server::Impl::of(server).mailbox.stopped();
}

}  // namespace holdfast::server
