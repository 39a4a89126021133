// Publishes a loop's health, and closes its sessions while the host is drained.
#pragma once

#include "client/drain.hpp"
#include "server/link.hpp"
#include "server/undelivered.hpp"
#include "server/upstreams.hpp"

namespace holdfast::server {

class Vitals {
 public:
  // The loop sets the figures that only it knows.
  Health health;

  [[nodiscard]] Clock::time_point due() const { return std::min(count_at_, drain_.due()); }

  // True if the drain has begun or ended.
  bool drain(Context& context) {
    drain_.set_rate(context.owner.drain_rate(), context.now);
    for (std::size_t left = kBucketsAtOnce; drain_.due() <= context.now; --left) {
      if (left == 0) {
        drain_.note_none_ready(context.now);
        break;
      }
      visit(context, drained_bucket_++ % context.links.bucket_count(), [&](Link& link) {
        if (drain_.due() > context.now || !is_between_messages(link, context.now)) return;
        context.undo.run(nullptr, [&] { link.end_output(); });
        drain_.note_closed(context.now);
      });
    }
    return std::exchange(context.is_draining, drain_.is_on()) != drain_.is_on();
  }

  // At the end of a turn.
  void publish(Context& context, const Upstreams& upstreams) {
    if (context.now >= count_at_) count(context, upstreams);
    health.at = Clock::now();
    health.busy += health.at - context.now;
    // A socket that has yet to be read for the first time has no date.
    const Clock::time_point oldest = context.horizon.oldest();
    health.oldest_unhandled =
        oldest != order::kLongAgo ? oldest : std::min(health.oldest_unhandled, context.now);
    health.record_backlog_bytes = context.store.records().backlog_bytes();
    health.upstreams = upstreams_;
    context.owner.publish(health);
  }

 private:
  // All sessions at once would delay a turn by milliseconds.
  static constexpr std::size_t kBucketsAtOnce = 1024;

  template <typename Use>
  static void visit(const Context& context, std::size_t bucket, Use use) {
    std::for_each(context.links.begin(bucket), context.links.end(bucket),
                  [&](const auto& each) { use(*each.second); });
  }

  static bool is_between_messages(const Link& link, Clock::time_point now) {
    return !link.outbound() && link.can_send() && !link.is_set_aside() && link.input().empty() &&
           link.core().is(Link::Phase::open) && !link.core().readable() &&
           link.debt().since == kNever && !link.core().record().may_await_answer(now);
  }

  void count(Context& context, const Upstreams& upstreams) {
    count_at_ = context.now + Health::kInterval;
    upstreams_.clear();
    for (const Address& address : context.options.upstreams) {
      const Link* const link = upstreams.link(upstreams_.size());
      upstreams_.push_back({address, link != nullptr && link->can_send()});
    }
    if (context.companion != nullptr) health.lost_races = context.companion->lost_races();
    health.copies = context.options.no_mirror || context.store.lacks_copy() ? 1 : 2;
    const std::size_t end = std::min(bucket_ + kBucketsAtOnce, context.links.bucket_count());
    for (; bucket_ < end; ++bucket_) {
      visit(context, bucket_, [&](const Link& link) {
        if (link.has_event_set_aside() && !link.ending()) ++set_aside_;
        if (link.outbound()) return;
        memory_ += link.saved().state.size() + link.saved().input.size() + link.output_in_budget();
      });
    }
    if (bucket_ < context.links.bucket_count()) return;
    bucket_ = 0;
    health.set_aside = std::exchange(set_aside_, 0);
    health.memory_bytes = std::exchange(memory_, 0);
    health.undelivered = context.table.list(stored_key(KeySpace::application, kUndelivered)).size();
  }

  client::Drain drain_;
  std::size_t drained_bucket_ = 0;
  Clock::time_point count_at_ = kAtOnce;
  std::vector<Health::Upstream> upstreams_;
  // The count of the sessions has come this far.
  std::size_t bucket_ = 0;
  std::uint64_t set_aside_ = 0;
  std::uint64_t memory_ = 0;
};

}  // namespace holdfast::server
