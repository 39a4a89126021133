#pragma once

#include <exception>
#include <string>
#include <utility>

namespace holdfast {

// The process has failed, and no session is at fault. It ends a server's loop with every session
// held. It is no std::runtime_error, so that code which blames a peer for those lets it pass.
class ProcessFailure : public std::exception {
 public:
  explicit ProcessFailure(std::string what) : what_(std::move(what)) {}
  [[nodiscard]] const char* what() const noexcept override { return what_.c_str(); }

 private:
  std::string what_;
};

}  // namespace holdfast
