#pragma once

#include <sys/uio.h>

#include <array>
#include <list>
#include <span>

#include "clock.hpp"
#include "random.hpp"
#include "scenario/scenario.hpp"
#include "terminals/replies.hpp"

namespace drill {

struct Request {
  Nanos due = 0;
  std::array<std::uint8_t, kHeaderBytes> header{};
  std::span<const std::uint8_t> body;
  Expected reply;
  bool last = false;

  [[nodiscard]] std::size_t length() const { return kHeaderBytes + body.size(); }
};

// One session's unanswered requests, and how much of them is written.
class Requests {
 public:
  Requests() = default;
  Requests(const Requests&) = delete;
  Requests& operator=(const Requests&) = delete;

  void add(Nanos due, bool last, const TrafficClass& traffic, Random& random);
  // Starts over, for a new connection.
  void rewind();

  [[nodiscard]] bool empty() const { return queue_.empty(); }
  [[nodiscard]] std::size_t size() const { return queue_.size(); }
  [[nodiscard]] const std::list<Request>& all() const { return queue_; }
  [[nodiscard]] const Request& oldest() const { return queue_.front(); }
  [[nodiscard]] bool oldest_is_written() const { return unwritten_ != queue_.begin(); }
  void pop() { queue_.pop_front(); }

  [[nodiscard]] bool all_written() const { return unwritten_ == queue_.end(); }
  [[nodiscard]] bool inside_frame() const { return offset_ != 0; }
  // The bytes of the next write, which stops at the next of `split` if there are any.
  [[nodiscard]] std::span<iovec> gather(std::span<iovec> room,
                                        std::span<const std::uint64_t> split) const;
  void wrote(std::size_t bytes);

 private:
  void number(Request& request);

  std::list<Request> queue_;
  std::list<Request>::iterator unwritten_ = queue_.end();
  std::size_t offset_ = 0;
  std::uint32_t next_number_ = 0;
  std::uint32_t crc_ = 0;
};

}  // namespace drill
