#include "link/far_bottleneck.hpp"

#include <poll.h>

#include <cstring>
#include <list>
#include <stdexcept>

#include "rig/cores.hpp"

namespace drill {
namespace {

// Forty sites then ask 13,000 times a second.
constexpr Nanos kPeriod = 3 * kMillisecond;
constexpr Nanos kLookUp = 50 * kMillisecond;

// A question is the site's time, and then a word for each packet. Its answer has a word for each.
using Word = std::int32_t;
constexpr Word kDropped = -1;  // Other answers are in microseconds.

Word to_word(bool from_gateway, std::size_t bytes) {
  return static_cast<Word>(bytes * 2 + (from_gateway ? 1 : 0));
}

std::vector<Word> to_words(Channel::Message bytes) {
  std::vector<Word> words(bytes.size() / sizeof(Word));
  std::copy_n(bytes.data(), words.size() * sizeof(Word),
              reinterpret_cast<std::uint8_t*>(words.data()));
  return words;
}

Channel::Message to_bytes(const std::vector<Word>& words) {
  return {reinterpret_cast<const std::uint8_t*>(words.data()), words.size() * sizeof(Word)};
}

struct Site {
  Channel channel;
  FarClock clock;
};

// The queues go by the sites' stamps, so a stall of this machine does not look like a burst.
void answer(NarrowLink& link, Nanos& time, Site& site, Channel::Message question) {
  Nanos stamp = 0;
  if (question.size() < sizeof stamp) throw std::runtime_error("the other end is not a site");
  std::memcpy(&stamp, question.data(), sizeof stamp);
  site.clock.note(stamp, now());
  time = std::max(time, site.clock.to_own(stamp));
  std::vector<Word> words = to_words(question.subspan(sizeof stamp));
  for (Word& word : words) {
    const auto through = link.way(word % 2 != 0).admit(time, static_cast<std::size_t>(word / 2));
    word = through ? static_cast<Word>((*through - time) / kMicrosecond) : kDropped;
  }
  site.channel.send(to_bytes(words));
}

}  // namespace

void serve_bottleneck(NarrowLink& link, std::vector<Channel> sites) {
  run_first();
  std::list<Site> present;
  for (Channel& site : sites) present.push_back({std::move(site)});
  Nanos time = 0;
  for (std::vector<pollfd> watched; !present.empty(); watched.clear()) {
    for (const Site& site : present) {
      const auto events = static_cast<short>(POLLIN | (site.channel.has_output() ? POLLOUT : 0));
      watched.push_back({.fd = site.channel.fd(), .events = events});
    }
    poll(watched.data(), watched.size(), -1);
    auto site = present.begin();
    for (const pollfd& each : watched) {
      const auto take = [&](Channel::Message question) { answer(link, time, *site, question); };
      const bool stays = each.revents == 0 || site->channel.receive(take);
      site->channel.flush();
      site = stays ? std::next(site) : present.erase(site);
    }
  }
}

struct FarBottleneck::Batch {
  Nanos opened = now();
  std::vector<Word> packets;
  std::vector<Word> waits;
  std::atomic<bool> answered = false;
};

bool FarBottleneck::Ticket::is_answered() const { return batch_->answered; }

std::optional<Nanos> FarBottleneck::Ticket::wait() const {
  const Word word = batch_->waits.at(index_);
  return word == kDropped ? std::nullopt : std::optional(word * kMicrosecond);
}

FarBottleneck::FarBottleneck(Channel to_link, FirstError& error)
    : channel_(std::move(to_link)), thread_([this, &error](const std::stop_token& stop) {
        run_first();
        error.catch_from([&] {
          while (!stop.stop_requested()) exchange(stop);
        });
      }) {}

FarBottleneck::Ticket FarBottleneck::ask(bool from_gateway, std::size_t bytes) {
  const std::scoped_lock lock(mutex_);
  if (!open_) open_ = std::make_shared<Batch>();
  Ticket ticket;
  ticket.batch_ = open_;
  ticket.index_ = open_->packets.size();
  open_->packets.push_back(to_word(from_gateway, bytes));
  return ticket;
}

void FarBottleneck::exchange(const std::stop_token& stop) {
  const Nanos stamp = now();
  std::unique_lock lock(mutex_);
  const std::shared_ptr<Batch> batch = std::move(open_);
  lock.unlock();
  if (!batch) return nap(kPeriod);
  Bytes question(sizeof stamp);
  std::memcpy(question.data(), &stamp, sizeof stamp);
  std::ranges::copy(to_bytes(batch->packets), back_inserter(question));
  channel_.send(question);
  while (batch->waits.empty()) {
    if (stop.stop_requested()) return;
    channel_.flush();
    channel_.await(now() + (channel_.has_output() ? kMillisecond : kLookUp));
    if (!channel_.receive([&](Channel::Message words) { batch->waits = to_words(words); })) {
      throw std::runtime_error("the link's machine has gone");
    }
  }
  if (batch->waits.size() != batch->packets.size()) {
    throw std::runtime_error("the other end is not a link");
  }
  batch->answered = true;
  answer_times_.add(now() - batch->opened, static_cast<std::uint32_t>(batch->waits.size()));
  lock.lock();
  for (std::size_t index = 0; index < batch->waits.size(); ++index) {
    Bottleneck::Tally& tally = tallies_.at(static_cast<std::size_t>(batch->packets[index] % 2));
    ++(batch->waits[index] == kDropped ? tally.dropped : tally.carried);
  }
  lock.unlock();
  nap(stamp + kPeriod - now());
}

Bottleneck::Tally FarBottleneck::tally(bool from_gateway) const {
  const std::scoped_lock lock(mutex_);
  return tallies_.at(from_gateway ? 1 : 0);
}

}  // namespace drill
