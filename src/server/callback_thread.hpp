#pragma once

#include <condition_variable>
#include <exception>
#include <functional>
#include <mutex>
#include <thread>
#include <utility>

namespace holdfast::server {

// Lends the thread that made it to others, which must call one at a time.
class CallbackThread {
 public:
  [[nodiscard]] bool is_current() const { return std::this_thread::get_id() == id_; }

  // Waits until that thread has run the task, and passes on its exception.
  void call(const std::function<void()>& task) {
    std::unique_lock lock(mutex_);
    task_ = &task;
    changed_.notify_all();
    changed_.wait(lock, [this] { return task_ == nullptr; });
    if (failure_) std::rethrow_exception(std::exchange(failure_, nullptr));
  }

  // For that thread: runs tasks until end() is called.
  void serve() {
    std::unique_lock lock(mutex_);
    while (true) {
      changed_.wait(lock, [this] { return task_ != nullptr || has_ended_; });
      if (task_ == nullptr) return;
      try {
        (*task_)();
      } catch (...) {
        failure_ = std::current_exception();
      }
      task_ = nullptr;
      changed_.notify_all();
    }
  }

  void end() {
    const std::scoped_lock lock(mutex_);
    has_ended_ = true;
    changed_.notify_all();
  }

 private:
  const std::thread::id id_ = std::this_thread::get_id();
  std::mutex mutex_;
  std::condition_variable changed_;
  const std::function<void()>* task_ = nullptr;
  std::exception_ptr failure_;
  bool has_ended_ = false;
};

}  // namespace holdfast::server
