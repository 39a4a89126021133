#pragma once

#include <cxxabi.h>

#include <exception>
#include <optional>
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

// Runs the application's code, and gives the text of any other exception from it.
template <typename Body>
std::optional<std::string> failure_of(Body body) {
  try {
    body();
    return std::nullopt;
  } catch (const ProcessFailure&) {
    throw;
  } catch (const abi::__forced_unwind&) {  // The thread is being ended, as by pthread_exit().
    throw;
  } catch (const std::exception& error) {
    return error.what();
  } catch (...) {
    return "not a std::exception";
  }
}

}  // namespace holdfast
