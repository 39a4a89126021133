// The PostgreSQL example's relay, on streams in memory.
#include "common/relay.hpp"

#include <gtest/gtest.h>

namespace payments {
namespace {

struct MemoryStream {
  void pump() {}
  void abort() { broken = true; }
  void consume(std::size_t size) { received.erase(0, size); }
  void send(std::string_view bytes) { sent += bytes; }
  void end_output() { ended = true; }
  [[nodiscard]] bool error() const { return broken; }
  [[nodiscard]] std::string_view input() const { return received; }
  [[nodiscard]] holdfast::Frame message(const holdfast::Framing& framing) const {
    return framing.find(received);
  }
  [[nodiscard]] bool input_ended() const { return ended; }
  [[nodiscard]] bool output_ended() const { return ended; }
  [[nodiscard]] std::size_t room() const { return free; }

  std::string received;
  std::string sent;
  std::size_t free = 1;
  bool ended = false;
  bool broken = false;
};

TEST(Relay, ForwardsARequestOnceItsTerminalHasRoomThoughNoEventComes) {
  Database database("", "unused");
  Books books(database, 1);
  Relay<MemoryStream> relay(books);
  std::string request = message::no_answer("terminal", "000001", 100);
  request.replace(message::kType.at, message::kType.size, message::kRequest);
  const MemoryStream& link = relay.add(1, {}, true);
  MemoryStream& terminal = relay.add(2, {.received = request, .free = 0}, false);
  relay.wake(2);
  relay.serve();
  ASSERT_EQ(link.sent, "");
  ASSERT_FALSE(relay.busy());
  terminal.free = 1;
  ASSERT_TRUE(relay.busy());
  relay.serve();
  EXPECT_EQ(link.sent.size(), request.size());
}

}  // namespace
}  // namespace payments
