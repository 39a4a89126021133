// What the witness knows of output that is written straight to the descriptor.
#include <sys/socket.h>

#include "stage.hpp"

namespace holdfast {
namespace {

class RawWriter : public Stage {
 protected:
  void send_raw(std::string_view bytes) {
    ASSERT_EQ(send(session_.fd(), bytes.data(), bytes.size(), 0), std::ssize(bytes));
    ASSERT_EQ(peer_.receive(bytes.size()), bytes);
    peer_.send("?");  // It carries the acknowledgment.
    read_from(session_, 1);
  }

  // What becomes of a store with this position if the owner dies and the table is lost.
  std::error_code rebuilding(const Session& session, Position position) {
    owner_.release();
    run_holdfast("drop-state --yes");
    const ResumeRequest request{session.ticket(), position};
    return Owner({.service = "gateway", .observer = true}).dry_run(std::span(&request, 1))[0];
  }

  Peer peer_;
  Session session_ = accept();
};

TEST_F(RawWriter, ThatDeclaresItsOutputIsRebuilt) {
  for (std::uint64_t round = 1; round <= 4; ++round) {
    session_.will_write(round * 2);
    send_raw("ok");
    session_.commit(round);
    EXPECT_EQ(session_.acknowledged().offset, round * 2);
  }
  session_.end_output();
  EXPECT_FALSE(rebuilding(session_, {.input = 4, .output_end = 8, .output_ended = true}));
}

TEST_F(RawWriter, ThatDoesNotIsFoundOutByAnAcknowledgment) {
  send_raw("seen");
  EXPECT_EQ(session_.acknowledged().offset, 4);
  send_raw("unseen");
  EXPECT_EQ(rebuilding(session_, {.output_end = 4}), Errc::unproven);
}

TEST_F(RawWriter, ThatNeverAsksIsFoundOutByItsCommits) {
  for (std::uint64_t round = 1; round <= 2; ++round) {
    send_raw("ok");
    session_.commit(round);
  }
  send_raw("unseen");
  EXPECT_EQ(rebuilding(session_, {.input = 2, .output_end = 4}), Errc::unproven);
}

TEST_F(RawWriter, OnceFoundOutIsTrustedWithNoOtherSession) {
  send_raw("seen");
  session_.acknowledged();
  const Peer later;
  EXPECT_EQ(rebuilding(accept(), {}), Errc::unproven);
}

TEST_F(RawWriter, OnceFoundOutStillSurvivesACrash) {
  send_raw("seen");
  session_.acknowledged();
  restart();
  Session resumed = resume(session_.ticket(), {.output_end = 4});
  write_to(resumed, "more");
  EXPECT_EQ(peer_.receive(4), "more");
}

TEST_F(RawWriter, ASocketThatWasTornDownAddsNoOutput) {
  session_.will_write(2);
  send_raw("ok");
  const sockaddr nowhere{.sa_family = AF_UNSPEC};
  ASSERT_EQ(connect(session_.fd(), &nowhere, sizeof nowhere), 0);
  EXPECT_LT(session_.write(std::as_bytes(std::span("x", 1))), 0);
  EXPECT_TRUE(error_from([&] { session_.end_output(); }));
  EXPECT_FALSE(rebuilding(session_, {.output_end = 2, .output_ended = true}));
}

}  // namespace
}  // namespace holdfast
