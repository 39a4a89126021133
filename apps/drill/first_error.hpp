#pragma once

#include <exception>
#include <functional>
#include <mutex>

#include "waiting.hpp"

namespace drill {

// An error on one of a run's threads interrupts the others. Only the first names the cause.
class FirstError {
 public:
  void catch_from(const std::function<void()>& work) try { work(); } catch (const std::exception&) {
    const std::scoped_lock lock(mutex_);
    if (!error_) error_ = std::current_exception();
    interrupt();
  }

  void throw_if_any() const {
    const std::scoped_lock lock(mutex_);
    if (error_) std::rethrow_exception(error_);
  }

 private:
  mutable std::mutex mutex_;
  std::exception_ptr error_;
};

}  // namespace drill
