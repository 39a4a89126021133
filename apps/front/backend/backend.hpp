// The one loop of a front that has a back end, and what it asks of each kind.
#pragma once

#include <memory>

#include "backend/counter.hpp"
#include "backend/links.hpp"
#include "config.hpp"

namespace holdfast::front {

class Backend {
 public:
  virtual ~Backend() = default;

  // For so many more steps.
  [[nodiscard]] virtual std::size_t room() const = 0;
  // Requests that the server has been sent, and has not answered.
  [[nodiscard]] virtual std::size_t in_flight() const = 0;
  [[nodiscard]] virtual bool is_server_absent() const = 0;
  [[nodiscard]] virtual Time due() const = 0;

  // An `opened`, a `message` or a `closed` step.
  virtual void take(Counter::Fetched fetched) = 0;
  // While it is held, it sends no request.
  virtual void advance(Time now, bool is_held) = 0;
  // The last call, at a stop.
  virtual void leave() {}
};

std::unique_ptr<Backend> make_http_backend(Counter& counter, Links& links, const Config& config);
std::unique_ptr<Backend> make_tcp_backend(Counter& counter, Links& links, const Config& config);

// The files that a back end needs, of a process that may open `limit`.
std::size_t descriptors_for(const BackendSettings& settings, std::size_t limit);

// The steps must be serving. Returns once the steps take no more commits. SIGTERM and SIGINT stop
// them when the requests in flight are answered. SIGUSR1 holds new requests back until SIGUSR2.
void serve_backend(Steps& steps, const Config& config);

}  // namespace holdfast::front
