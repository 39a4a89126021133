// The operator's commands.
//
// A request is one `admin` message: a JSON object with "command" and that command's options. The
// answer is lines of JSON, cut into `reply` messages anywhere, and ended by an empty one. A reply
// with a non-zero value ends it too, and holds the error's sentence.
#pragma once

#include <functional>

#include "daemon/admin/report.hpp"
#include "daemon/admin/selection.hpp"

namespace holdfast::daemon {

// Throws for anything but JSON with known options.
Json parse_request(const std::string& text);

class Admin {
 public:
  // What only the daemon as a whole can do.
  struct Actions {
    std::function<void()> reload;
    std::function<void()> drop_state;
    std::function<u64(bool reset)> detach;  // Returns the number of sessions that it reset.
    std::function<void()> stop;
    std::function<void()> sweep_soon;
  };

  Admin(Datapath& datapath, History& history, Sources sources, Actions actions)
      : datapath_(datapath), history_(history), sources_(sources), actions_(std::move(actions)) {}

  // Throws for a request that is refused or fails.
  void serve(const Client& client, const std::string& text);

 private:
  class Answer;

  void read(const std::string& command, const Json& request, uid_t uid, Answer& answer);
  Json change(const std::string& command, const Json& request, const Client& client);
  u64 reset(const Json& request, const Client& client);
  u64 reset_unprotected(const std::vector<Selected>& chosen);
  u64 hold(const Json& request);
  void drain(const Json& request);

  Datapath& datapath_;
  History& history_;
  Sources sources_;
  Actions actions_;
};

}  // namespace holdfast::daemon
