#include "link/far_bottleneck.hpp"

#include <gmock/gmock.h>
#include <sys/socket.h>

namespace drill {
namespace {

std::pair<Channel, Channel> two_ends() {
  std::array<int, 2> fds{};
  EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_CLOEXEC, 0, fds.data()), 0);
  return {Channel(holdfast::UniqueFd(fds[0])), Channel(holdfast::UniqueFd(fds[1]))};
}

// Each packet's wait in units of 100 s, or 0 if it was dropped.
std::vector<long> offer(FarBottleneck& site, bool from_gateway, int packets) {
  std::vector<FarBottleneck::Ticket> tickets(static_cast<std::size_t>(packets));
  for (auto& ticket : tickets) ticket = site.ask(from_gateway, 100);
  wait_until(kNever, [&] { return tickets.back().is_answered(); });
  std::vector<long> waits;
  waits.reserve(tickets.size());
  for (const auto& ticket : tickets) {
    waits.push_back(std::lround(to_seconds(ticket.wait().value_or(0)) / 100));
  }
  return waits;
}

TEST(FarBottleneck, SitesShareOneQueueEachWay) {
  NarrowLink link({.packets_per_s = 0.01, .queue = 5});
  auto [first_end, first_at_link] = two_ends();
  auto [second_end, second_at_link] = two_ends();
  std::vector<Channel> sites;
  sites.push_back(std::move(first_at_link));
  sites.push_back(std::move(second_at_link));
  const std::jthread server([&] { serve_bottleneck(link, std::move(sites)); });
  FirstError error;
  FarBottleneck first(std::move(first_end), error);
  FarBottleneck second(std::move(second_end), error);

  EXPECT_THAT(offer(first, true, 3), testing::ElementsAre(1, 2, 3));
  EXPECT_THAT(offer(second, true, 4), testing::ElementsAre(4, 5, 0, 0));
  EXPECT_THAT(offer(second, false, 2), testing::ElementsAre(1, 2));
  EXPECT_EQ(second.tally(true).carried, 2);
  EXPECT_EQ(second.tally(true).dropped, 2);
  EXPECT_EQ(second.tally(false).carried, 2);
}

TEST(Channel, MessagesArriveWholeHoweverTheStreamIsCut) {
  auto [near, far] = two_ends();
  const std::vector<Bytes> sent{Bytes(3, 1), Bytes(), Bytes(1 << 20, 2), Bytes(1, 3)};
  for (const Bytes& message : sent) near.send(message);
  std::vector<Bytes> got;
  const auto keep = [&](Channel::Message each) { got.emplace_back(each.begin(), each.end()); };
  while (got.size() < sent.size()) {
    near.flush();
    ASSERT_TRUE(far.receive(keep));
  }
  EXPECT_EQ(got, sent);
  near = two_ends().first;
  EXPECT_FALSE(far.receive(keep));
}

TEST(FarClock, GoesByTheQuickestMessage) {
  FarClock clock;
  clock.note(1000, 5030);
  clock.note(1100, 5101);
  clock.note(1200, 5290);
  EXPECT_EQ(clock.to_own(1150), 5151);
  EXPECT_EQ(clock.to_own(0), 0);
}

}  // namespace
}  // namespace drill
