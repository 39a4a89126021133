#include "host/listener.hpp"

#include <pthread.h>

#include <mutex>
#include <vector>

namespace holdfast::host {
namespace {

std::mutex mutex;
std::vector<Listener*> listeners;

}  // namespace

Listener::Listener(UniqueFd socket) : socket_(std::move(socket)) {
  [[maybe_unused]] static const int registered =
      pthread_atfork([] { mutex.lock(); }, [] { mutex.unlock(); }, close_all_in_child);
  const std::scoped_lock lock(mutex);
  listeners.push_back(this);
}

Listener::~Listener() {
  const std::scoped_lock lock(mutex);
  std::erase(listeners, this);
  socket_.reset();
}

void Listener::close_all_in_child() {
  for (Listener* const listener : listeners) listener->socket_.reset();
  mutex.unlock();
}

}  // namespace holdfast::host
