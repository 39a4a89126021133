#pragma once

#include <functional>

#include "holdfast/server.hpp"
#include "server/mailbox.hpp"
#include "server/siblings.hpp"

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
  std::function<void()> on_standing_by;  // Set only in a worker of serve().
  std::function<void()> on_serving;
  bool spare = false;                  // run() also returns once the store is empty.
  std::uint64_t undivided_memory = 0;  // What options.max_memory is a share of, if anything.
  server::Siblings siblings;
  server::Companion* companion = nullptr;
  server::Mailbox mailbox;
  server::Loop* loop = nullptr;  // Set while run() is serving.
};

}  // namespace holdfast
