// The [backend] table of the front's file.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "backend/dialect.hpp"
#include "backend/wires.hpp"
#include "holdfast/address.hpp"

namespace holdfast::front {

struct HttpSettings {
  std::string host;  // For the Host field.
  // The targets of the POSTs. An empty one is not posted.
  std::string message;
  std::string opened;
  std::string closed;
  std::optional<Address> push_listen;
};

struct BackendSettings {
  // A terminal whose endpoint is no longer listed has the file's own framing.
  [[nodiscard]] const Framing& framing_of(std::optional<std::size_t> endpoint) const {
    return endpoint ? framings.at(*endpoint) : framings.back();
  }

  Address server;
  std::optional<HttpSettings> http;  // Otherwise the server speaks the terminals' protocol.
  Dialect dialect;
  std::vector<Framing> framings;  // By Step::endpoint(), and then the file's own.
  Limits limits;
  Duration stop_wait{};

  std::filesystem::path pidfile;
  bool repeats = false;
  Duration hang_up_wait = std::chrono::seconds(1);
};

}  // namespace holdfast::front
