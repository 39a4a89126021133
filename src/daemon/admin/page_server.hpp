// Serves one page over HTTP, to anyone who can reach the port. So a client's memory, time and
// descriptor are all bounded, which the HTTP libraries at hand do not see to.
#pragma once

#include <functional>
#include <list>
#include <thread>

#include "daemon/sys/common.hpp"
#include "holdfast/address.hpp"
#include "holdfast/unique_fd.hpp"

namespace holdfast::daemon {

class PageServer {
 public:
  struct Page {
    std::string path;
    std::string content_type;
    std::function<std::string()> make;  // It is called on the server's one thread.
  };

  // Throws std::system_error if the address cannot be had.
  PageServer(const Address& address, Page page);

 private:
  struct Visit {
    UniqueFd socket;
    Millis deadline = 0;
    bool is_answered = false;
    std::string text;  // The request so far, and then the rest of the answer.
  };

  void run(const std::stop_token& stop);
  void admit();
  // False once the connection is to be closed.
  bool advance(Visit& visit);
  [[nodiscard]] std::string answer(std::string_view request) const;

  Page page_;
  UniqueFd listener_;
  std::list<Visit> visits_;  // Oldest first.
  std::jthread thread_;
};

}  // namespace holdfast::daemon
