#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "first_error.hpp"
#include "link/bottleneck.hpp"
#include "link/channel.hpp"
#include "terminals/histogram.hpp"

// A bottleneck that many machines share. Its two queues are kept on a machine of their own, which
// is told each packet's size and answers with its wait. The packets stay where they are. They have
// their link's delay to sit out anyway, so the question costs no time if its answer comes sooner.
namespace drill {

// Keeps the queues until all the sites have gone.
void serve_bottleneck(NarrowLink& link, std::vector<Channel> sites);

// One site's end. Safe from any thread.
class FarBottleneck {
  struct Batch;

 public:
  class Ticket {
   public:
    [[nodiscard]] bool is_answered() const;
    // The time in the queue, or nothing if that was full.
    [[nodiscard]] std::optional<Nanos> wait() const;

   private:
    friend FarBottleneck;
    std::shared_ptr<const Batch> batch_;
    std::size_t index_ = 0;
  };

  FarBottleneck(Channel to_link, FirstError& error);

  // Tickets are answered in their order.
  Ticket ask(bool from_gateway, std::size_t bytes);

  // Of this site's packets.
  [[nodiscard]] Bottleneck::Tally tally(bool from_gateway) const;
  // For each packet, how long the oldest of its batch waited for the answer.
  [[nodiscard]] const Histogram& answer_times() const { return answer_times_; }

 private:
  void exchange(const std::stop_token& stop);

  Channel channel_;
  mutable std::mutex mutex_;
  std::shared_ptr<Batch> open_;
  std::array<Bottleneck::Tally, 2> tallies_;
  Histogram answer_times_;
  std::jthread thread_;
};

}  // namespace drill
