// Serves the requests of one owner's connection.
#pragma once

#include "daemon/owners/nudges.hpp"
#include "daemon/owners/owners.hpp"
#include "daemon/sys/sockets.hpp"

namespace holdfast::daemon {

class OwnerService {
 public:
  OwnerService(std::shared_ptr<Client> client, Datapath& datapath, Owners& owners, Nudges& nudges)
      : client_(std::move(client)), datapath_(datapath), owners_(owners), nudges_(nudges) {}
  ~OwnerService();
  OwnerService(const OwnerService&) = delete;
  OwnerService& operator=(const OwnerService&) = delete;

  // Both throw Refusal. A hello that is accepted has been answered; a request has not.
  void hello(const control::Message& message);
  void handle(const control::Message& message);

 private:
  // Whether the client's control group has the exit guard.
  bool cover(const Setup& setup);
  void guard(int socket, const Setup& setup, filter::OwnSocket kind);
  void protect(const control::Message& message);
  void listens(const control::Message& message);
  void recovered();
  void evict(const control::Message& message);

  std::shared_ptr<Client> client_;
  Datapath& datapath_;
  Owners& owners_;
  Nudges& nudges_;
  std::optional<Sockets> sockets_;
  std::optional<bool> has_exit_guard_;  // Unknown until its first socket.
};

}  // namespace holdfast::daemon
