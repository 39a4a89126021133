// The control socket. Each connection gets a thread, so that owners resume in parallel and a slow
// reader delays nobody else.
#pragma once

#include <functional>
#include <list>
#include <semaphore>
#include <thread>

#include "daemon/owners/owner_service.hpp"

namespace holdfast::daemon {

class ControlServer {
 public:
  using AdminHandler = std::function<void(const Client&, const std::string& request)>;

  // Throws if a daemon answers on that path already.
  ControlServer(std::filesystem::path path, Datapath& datapath, Owners& owners, Nudges& nudges,
                AdminHandler admin);
  // Ends the connections, but leaves their owners in place for the next daemon.
  ~ControlServer();
  ControlServer(const ControlServer&) = delete;
  ControlServer& operator=(const ControlServer&) = delete;

  [[nodiscard]] bool has_lost_its_name() const;
  // The connections that it has go on.
  void listen_again();

 private:
  struct Connection {
    std::weak_ptr<Client> client;
    uid_t uid;
    bool stranger;
    std::atomic<bool> done{false};
    std::jthread thread;
  };

  void stop_accepting();
  void accept_all(const std::stop_token& stop);
  void admit(UniqueFd socket);
  void serve(const std::shared_ptr<Client>& client);
  void serve_owner(const std::shared_ptr<Client>& client, control::Message hello);

  std::filesystem::path path_;
  Datapath& datapath_;
  Owners& owners_;
  Nudges& nudges_;
  AdminHandler admin_;
  UniqueFd listener_;
  std::counting_semaphore<> room_for_descriptors_;
  std::list<Connection> connections_;  // The acceptor's, until it has stopped.
  std::jthread acceptor_;
};

}  // namespace holdfast::daemon
