#include <gtest/gtest.h>

#include <array>
#include <cerrno>
#include <string>
#include <thread>

#include "../client/sample_ticket.hpp"
#include "holdfast/holdfast.h"

namespace holdfast {
namespace {

TEST(CApi, DescribesATicket) {
  const auto ticket = sample_ticket();
  std::uint64_t id = 0;
  std::array<char, HOLDFAST_ADDRESS_SIZE> peer{};
  EXPECT_EQ(holdfast_ticket_describe(ticket.data(), ticket.size(), &id, nullptr, peer.data()),
            HOLDFAST_TICKET_PROTECTED);
  EXPECT_EQ(id, 0x0123'4567'89ab'cdefU);
  EXPECT_STREQ(peer.data(), "198.18.0.2:40000");
}

TEST(CApi, AFailureLeavesItsCauseWithItsOwnThread) {
  EXPECT_EQ(holdfast_ticket_describe("short", 5, nullptr, nullptr, nullptr), -EBADMSG);
  std::thread([] { EXPECT_EQ(holdfast_session_fd(nullptr), -EINVAL); }).join();
  EXPECT_EQ(holdfast_last_status(), HOLDFAST_DAMAGED_TICKET);
  EXPECT_STREQ(holdfast_last_message(), "5 bytes instead of 128: the ticket is damaged");
}

TEST(CApi, EveryStatusHasAMessageAndAnErrno) {
  for (int status = HOLDFAST_NO_DAEMON; status <= HOLDFAST_TLS_TRUNCATED; ++status) {
    if (status > HOLDFAST_STORE_REFUSED && status < HOLDFAST_FINISHED) continue;
    EXPECT_NE(holdfast_status_errno(status), EIO) << status;
    EXPECT_FALSE(std::string(holdfast_status_message(status)).starts_with("Holdfast error"));
    EXPECT_EQ(holdfast_status_ended(status) == 1, status >= HOLDFAST_FINISHED);
  }
  EXPECT_EQ(holdfast_status_errno(-ENOMEM), ENOMEM);
  EXPECT_EQ(holdfast_status_ended(-ECONNRESET), 0);
}

TEST(CApi, BadOptionsAreRefused) {
  holdfast_options* options = nullptr;
  ASSERT_EQ(holdfast_options_new(&options), 0);
  EXPECT_EQ(holdfast_options_set_number(options, HOLDFAST_OPTION_PORT, 65536), -EINVAL);
  EXPECT_EQ(holdfast_options_set_number(options, HOLDFAST_OPTION_IF_TAKEN, 3), -EINVAL);
  EXPECT_EQ(holdfast_options_set_number(options, HOLDFAST_OPTION_SERVICE, 1), -EINVAL);
  EXPECT_EQ(holdfast_options_set_text(options, HOLDFAST_OPTION_LISTEN, "nowhere"), -EINVAL);
  EXPECT_EQ(holdfast_options_set_text(options, HOLDFAST_OPTION_SERVICE, nullptr), -EINVAL);
  EXPECT_EQ(holdfast_owner_open(options, nullptr), -EINVAL);
  holdfast_options_free(options);
}

TEST(CApi, ABatchTakesNoDamagedTicketOrStrayFlag) {
  const auto ticket = sample_ticket();
  holdfast_batch* batch = nullptr;
  ASSERT_EQ(holdfast_batch_new(&batch), 0);
  EXPECT_EQ(holdfast_batch_set_version(batch, 1, nullptr), -EINVAL);
  EXPECT_EQ(holdfast_batch_add(batch, ticket.data(), 127, 0, 0, 0, 0), -EBADMSG);
  EXPECT_EQ(holdfast_batch_add(batch, ticket.data(), 128, 0, 0, 0, HOLDFAST_REPLY_FOLLOWS),
            -EINVAL);
  EXPECT_EQ(holdfast_batch_add(batch, ticket.data(), 128, 0, 0, 0, HOLDFAST_INPUT_ENDED), 0);
  holdfast_batch_free(batch);
}

TEST(CApi, NullHandlesAreErrors) {
  EXPECT_EQ(holdfast_owner_process_events(nullptr), -EINVAL);
  EXPECT_EQ(holdfast_session_commit(nullptr, 0, 0), -EINVAL);
  EXPECT_EQ(holdfast_version_record_next(nullptr), -EINVAL);
  EXPECT_EQ(holdfast_stream_pump(nullptr), -EINVAL);
  EXPECT_EQ(holdfast_conn_send(nullptr, "x", 1), -EINVAL);
  EXPECT_EQ(holdfast_server_run(nullptr), -EINVAL);
  holdfast_owner_free(nullptr);
  holdfast_server_free(nullptr);
}

}  // namespace
}  // namespace holdfast
