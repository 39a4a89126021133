#pragma once

#include "holdfast/server.hpp"
#include "server/lineage.hpp"
#include "server/mailbox.hpp"
#include "server/worker.hpp"

namespace holdfast {
namespace server {

class Companion;
class Loop;

// Throws std::invalid_argument.
void validate(const ServerOptions& options, const Handler& handler);

}  // namespace server

class Server::Impl {
 public:
  static Impl& of(Server& server) { return *server.impl_; }

  ServerOptions options;
  Handler handler;
  server::Role role;
  server::Companion* companion = nullptr;
  server::Mailbox mailbox;
  server::SharedHighWater high_water;
  server::Loop* loop = nullptr;  // Set while run() is serving.
};

}  // namespace holdfast
