// Where an HTTP server POSTs a message for a terminal that has asked for none.
#pragma once

#include <unordered_map>

#include "backend/counter.hpp"
#include "backend/http_reader.hpp"
#include "backend/links.hpp"

namespace holdfast::front {

class PushPort final : Links::Owner {
 public:
  static constexpr std::size_t kMostClients = 256;

  PushPort(Counter& counter, Links& links, const Address& address);

 private:
  void on_connected(Link link, Time now) override;
  std::size_t on_input(Link link, std::string_view input, Time now) override;
  void on_flushed(Link link, Time now) override;
  void on_end(Link link, bool is_orderly, Time now) override;
  // Gives the response's status.
  std::string_view push(const HttpMessage& request);
  void respond(Link link, std::string_view status, bool keeps_alive);

  Counter& counter_;
  Links& links_;
  std::unordered_map<Link, HttpReader> readers_;  // Of those that are not about to be closed.
};

}  // namespace holdfast::front
