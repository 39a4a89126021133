// The one loop of a front that has a back end, and what it asks of each kind.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "backend/links.hpp"
#include "config.hpp"

namespace holdfast::front {

class Backend {
 public:
  explicit Backend(Steps& steps) : steps_(steps) {}
  virtual ~Backend() = default;

  // For so many more steps.
  [[nodiscard]] virtual std::size_t room() const = 0;
  // Requests that the server has been sent, and has not answered.
  [[nodiscard]] virtual std::size_t in_flight() const = 0;
  [[nodiscard]] virtual bool is_server_absent() const = 0;
  [[nodiscard]] virtual bool is_dialling() const = 0;
  [[nodiscard]] virtual Time due() const = 0;

  // An `opened`, a `message` or a `closed` step.
  virtual void take(Step step, Time now) = 0;
  // While it is held, it sends no request.
  virtual void advance(Time now, bool is_held) = 0;
  // The last call, at a stop.
  virtual void leave() {}

  [[nodiscard]] bool has_finished() const { return !finished_.empty(); }
  // The library is then woken once for all the replies of a turn, and syncs them together.
  void commit_finished();

 protected:
  // What a step sends to its own terminal. The output is kept for the operator if that has gone.
  struct Ending {
    std::string output;
    bool hangs_up = false;
  };

  [[nodiscard]] Steps& steps() const { return steps_; }
  // Even a send needs the library's lock, which a recovery holds for milliseconds at a time.
  void commit_soon(Step step, Ending ending) {
    finished_.push_back(std::move(step));
    endings_.push_back(std::move(ending));
  }
  void commit_soon(Step step) { commit_soon(std::move(step), {}); }

 private:
  Steps& steps_;
  std::vector<Step> finished_;
  std::vector<Ending> endings_;  // One for each of those.
};

std::unique_ptr<Backend> make_http_backend(Steps& steps, Links& links, const Config& config);
std::unique_ptr<Backend> make_tcp_backend(Steps& steps, Links& links, const Config& config);

// The files that a back end needs, of a process that may open `limit`.
std::size_t descriptors_for(const BackendSettings& settings, std::size_t limit);

// The steps must be serving. Returns once the steps take no more commits. SIGTERM and SIGINT stop
// them when the requests in flight are answered. SIGUSR1 holds new requests back until SIGUSR2.
void serve_backend(Steps& steps, const Config& config);

// Keeps those bytes in a row for the operator, as a part of the step's commit. `what` is the first
// word of the row's name.
void keep(Step& step, std::string_view what, std::string_view bytes);

}  // namespace holdfast::front
