#include "link/delay_line.hpp"

#include <sys/epoll.h>

#include <algorithm>
#include <map>

#include "base/check.hpp"

namespace drill {
namespace {

using holdfast::check;

constexpr std::uint32_t kRouterEnd = kMaxClasses;
constexpr std::uint32_t kFarEnd = kMaxClasses + 1;
constexpr int kFar = -1;                    // In place of a device's descriptor.
constexpr Nanos kFarPeriod = kMillisecond;  // Packets cross between machines in batches.
constexpr std::uint64_t kLaneStreams = 0x1a9e00;
constexpr Nanos kReorderHold = 10 * kMillisecond;
constexpr int kBurst = 64;  // Packets from one queue before the others get their turn.

bool harms_segments(const Link& link) {
  return link.loss_percent + link.reorder_percent + link.duplicate_percent + link.corrupt_percent >
         0;
}

}  // namespace

class DelayLine::Lane {
 public:
  Lane(const DelayLine& line, const LaneEnds& ends, std::optional<Channel> channel, Random random)
      : line_(line),
        channel_(std::move(channel)),
        random_(random),
        epoll_(check(epoll_create1(EPOLL_CLOEXEC), "make an epoll set")) {
    if (ends.router) router_fd_ = watch(ends.router.get(), kRouterEnd);
    for (Way& way : to_router_) way.fd = router_fd_;
    for (std::uint32_t i = 0; i < ends.classes.size(); ++i) {
      to_terminals_.at(i).fd = watch(ends.classes[i].get(), i);
    }
    if (channel_) watch(channel_->fd(), kFarEnd);
  }

  void run(const std::stop_token& stop) {
    run_first();
    std::array<epoll_event, kMaxClasses + 1> events{};
    while (!stop.stop_requested()) {
      const timespec timeout = to_timespec(next_work() - now());
      const int ready = epoll_pwait2(epoll_.get(), events.data(), events.size(), &timeout, nullptr);
      for (int i = 0; i < ready; ++i) receive(events.at(i).data.u32);
      take_answers();
      release_due();
      flush_if_due();
    }
  }

  void hand_over(std::vector<Sighting>& all) {
    const std::scoped_lock lock(sightings_mutex_);
    all.insert(all.end(), sightings_.begin(), sightings_.end());
    sightings_.clear();
  }

 private:
  // One direction of one class's link.
  struct Way {
    int fd = kFar;
    std::array<Nanos, kHostsPerClass> last_due{};  // Each branch keeps its packets in order.
    std::size_t held = 0;
  };
  struct Held {
    Way* way;
    Bytes frame;
  };

  // What a packet meets after the shared bottleneck.
  struct Path {
    const Link* link;
    Way* way;
    std::size_t branch;
    Bottleneck* narrow;  // The branch's, or null.
  };
  struct Asked {
    FarBottleneck::Ticket ticket;
    Nanos time;
    Path path;
    Bytes frame;
  };

  int watch(int fd, std::uint32_t end) {
    epoll_event event{.events = EPOLLIN, .data{.u32 = end}};
    check(epoll_ctl(epoll_.get(), EPOLL_CTL_ADD, fd, &event), "watch a TUN queue");
    return fd;
  }

  [[nodiscard]] Nanos next_work() const {
    Nanos time = held_.empty() ? now() + 50 * kMillisecond : held_.begin()->first;
    if (!asked_.empty()) time = std::min(time, now() + kFarPeriod);
    return channel_ && channel_->has_output() ? std::min(time, next_flush_) : time;
  }

  // A device that refuses a packet has lost it, as a link may.
  void transmit(int fd, std::span<const std::uint8_t> frame) {
    if (fd == kFar) return channel_->send(frame);
    [[maybe_unused]] const ssize_t written = write(fd, frame.data(), frame.size());
  }

  void flush_if_due() {
    if (!channel_ || !channel_->has_output() || now() < next_flush_) return;
    channel_->flush();
    next_flush_ = now() + kFarPeriod;
  }

  // The liaison reports it if the other machine has gone.
  void receive_from_far() {
    const bool open = channel_->receive([&](Channel::Message frame) {
      if (const auto packet = Packet::parse(frame)) route(*packet, router_fd_ == kFar);
    });
    if (!open) epoll_ctl(epoll_.get(), EPOLL_CTL_DEL, channel_->fd(), nullptr);
  }

  void receive(std::uint32_t end) {
    if (end == kFarEnd) return receive_from_far();
    const int fd = end == kRouterEnd ? router_fd_ : to_terminals_.at(end).fd;
    for (int i = 0; i < kBurst; ++i) {
      const ssize_t size = read(fd, buffer_.data(), buffer_.size());
      if (size <= 0) return;
      const auto packet = Packet::parse({buffer_.data(), static_cast<std::size_t>(size)});
      if (packet) route(*packet, end == kRouterEnd);
    }
  }

  void route(const Packet& packet, bool from_gateway) {
    const End terminal = from_gateway ? packet.destination() : packet.source();
    if (terminal.net >= line_.classes_) return;
    const Nanos time = now();
    const auto flow = line_.flows_.find(terminal.net, terminal.host, terminal.port);
    if (flow) note({time, *flow, packet.segment(), from_gateway});
    const std::size_t class_index = flow ? flow->class_index : terminal.net;
    const Link& link = *line_.current_.at(class_index).load(std::memory_order_acquire);
    Way& way = (from_gateway ? to_terminals_ : to_router_).at(class_index);
    if (link.loss_percent >= 100) return;
    const NarrowLinks& branches = line_.branches(class_index);
    const std::size_t branch = branches.empty() ? 0 : terminal.host % branches.size();
    const bool narrow =
        line_.narrow_ && (line_.far_ || !line_.shared_.empty() || !branches.empty());
    if (packet.is_tcp() && (narrow || harms_segments(link))) {
      const Path path{&link, &way, branch,
                      narrow && !branches.empty() ? &branches[branch]->way(from_gateway) : nullptr};
      // A queue needs its arrivals in order of time, so the shared one is first both ways.
      for (Bytes& piece : packet.split()) {
        const std::size_t bytes = ip_bytes(piece);
        if (narrow && line_.far_) {
          asked_.push_back({line_.far_->ask(from_gateway, bytes), time, path, std::move(piece)});
        } else if (narrow && !line_.shared_.empty()) {
          carry(path, std::move(piece), line_.shared_[0]->way(from_gateway).admit(time, bytes));
        } else {
          carry(path, std::move(piece), time);
        }
      }
    } else if (link.rtt_ms + link.jitter_ms == 0 && way.held == 0) {
      transmit(way.fd, packet.frame());
    } else {
      hold(way, due(link, way.last_due.at(branch), time),
           {packet.frame().begin(), packet.frame().end()});
    }
  }

  void note(const Sighting& sighting) {
    const std::scoped_lock lock(sightings_mutex_);
    sightings_.push_back(sighting);
  }

  void take_answers() {
    for (; !asked_.empty() && asked_.front().ticket.is_answered(); asked_.pop_front()) {
      Asked& asked = asked_.front();
      if (const auto wait = asked.ticket.wait()) {
        carry(asked.path, std::move(asked.frame), asked.time + *wait);
      }
    }
  }

  // `through` is when the shared bottleneck has let it out, if it did.
  void carry(const Path& path, Bytes piece, std::optional<Nanos> through) {
    const Link& link = *path.link;
    Way& way = *path.way;
    if (through && path.narrow != nullptr) through = path.narrow->admit(*through, ip_bytes(piece));
    if (!through || random_.percent(link.loss_percent)) return;
    const Nanos on_time = due(link, way.last_due.at(path.branch), *through);
    if (random_.percent(link.duplicate_percent)) hold(way, on_time, piece);
    if (random_.percent(link.corrupt_percent)) {
      if (const auto packet = Packet::parse(piece)) packet->corrupt(piece, random_);
    }
    const bool overtaken = random_.percent(link.reorder_percent);
    hold(way, on_time + (overtaken ? kReorderHold : 0), std::move(piece));
  }

  Nanos due(const Link& link, Nanos& last_due, Nanos time) {
    const Nanos delay = from_millis((link.rtt_ms + random_.unit() * link.jitter_ms) / 2);
    return last_due = std::max(last_due, time + delay);
  }

  void hold(Way& way, Nanos until, Bytes frame) {
    ++way.held;
    held_.emplace(until, Held{&way, std::move(frame)});
  }

  void release_due() {
    const Nanos time = now();
    for (auto next = held_.begin(); next != held_.end() && next->first <= time;) {
      transmit(next->second.way->fd, next->second.frame);
      --next->second.way->held;
      next = held_.erase(next);
    }
  }

  const DelayLine& line_;
  std::optional<Channel> channel_;
  Nanos next_flush_ = 0;
  std::deque<Asked> asked_;
  Random random_;
  holdfast::UniqueFd epoll_;
  int router_fd_ = kFar;
  std::array<Way, kMaxClasses> to_terminals_{};
  std::array<Way, kMaxClasses> to_router_{};
  std::multimap<Nanos, Held> held_;  // Equal times keep their order.
  Bytes buffer_ = Bytes(128 << 10);
  std::mutex sightings_mutex_;
  std::vector<Sighting> sightings_;
};

DelayLine::DelayLine(const Scenario& scenario, const Network& network, const Part& part,
                     FirstError& error)
    : flows_(network.flows()), classes_(scenario.classes.size()) {
  for (std::size_t i = 0; i < classes_; ++i) {
    const TrafficClass traffic = part.has_terminals() ? scenario.classes[i] : TrafficClass{};
    set_link(i, traffic.link);
    while (traffic.bottleneck && branches_.at(i).size() < traffic.branches) {
      branches_.at(i).push_back(std::make_unique<NarrowLink>(*traffic.bottleneck));
    }
  }
  if (part.link) far_ = std::make_unique<FarBottleneck>(Channel::dial(*part.link), error);
  if (scenario.bottleneck && part.is_whole()) {
    shared_.push_back(std::make_unique<NarrowLink>(*scenario.bottleneck));
  }
  for (const LaneEnds& lane_ends : network.lanes()) {
    const Random random(scenario.seed, kLaneStreams + lanes_.size());
    std::optional<Channel> channel;
    if (!part.is_whole()) channel = part.meet();
    Lane& lane =
        *lanes_.emplace_back(std::make_unique<Lane>(*this, lane_ends, std::move(channel), random));
    threads_.emplace_back([&lane](const std::stop_token& stop) { lane.run(stop); });
  }
}

DelayLine::~DelayLine() {
  for (std::jthread& thread : threads_) thread.request_stop();
}

void DelayLine::set_link(std::size_t class_index, const Link& link) {
  const std::scoped_lock lock(links_mutex_);
  current_.at(class_index) = &links_.emplace_back(link);
}

std::vector<Sighting> DelayLine::take_sightings() {
  std::vector<Sighting> all;
  for (const auto& lane : lanes_) lane->hand_over(all);
  std::ranges::sort(all, {}, &Sighting::time);
  return all;
}

}  // namespace drill
