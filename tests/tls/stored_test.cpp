// Sessions that release 0.4.0 has stored go on, and that release can take them back.
#include <gtest/gtest.h>

#include <fstream>
#include <sstream>

#include "tls/channel.hpp"
#include "tls/numbers.hpp"
#include "tls/records.hpp"

namespace holdfast::tls {
namespace {

constexpr std::size_t kFirstStateAt = 22;
constexpr std::size_t kBetweenStates = 12;

struct Stored {
  std::string name;
  std::string state;
  std::string input;
  std::string next_input;
  std::string reply;
};

std::vector<Stored> stored_sessions() {
  std::ifstream file(HOLDFAST_STORED_SESSIONS);
  std::vector<Stored> sessions;
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with('#')) continue;
    std::istringstream fields(line);
    Stored& session = sessions.emplace_back();
    fields >> session.name;
    for (auto* bytes : {&session.state, &session.input, &session.next_input, &session.reply}) {
      std::string digits;
      fields >> digits;
      for (std::size_t at = 0; at < digits.size(); at += 2) {
        bytes->push_back(static_cast<char>(std::stoi(digits.substr(at, 2), nullptr, 16)));
      }
    }
  }
  EXPECT_EQ(sessions.size(), 14U);
  return sessions;
}

std::string as_the_peer_reads(const Stored& session, std::string_view records) {
  const Role role = session.name.starts_with("client") ? Role::client : Role::server;
  std::string_view saved = std::string_view(session.state).substr(kFirstStateAt);
  State::load(saved, peer_of(role));
  take(saved, kBetweenStates);
  State ours = State::load(saved, role);
  StreamWindow clear;
  decrypt(ours, records, clear);
  return std::string(clear.view());
}

TEST(StoredSessions, GoOnInBothDirections) {
  for (const Stored& session : stored_sessions()) {
    SCOPED_TRACE(session.name);
    StreamWindow input(5000, session.input);
    StreamWindow output(7000, {});
    Channel channel({session.state}, input, output);
    EXPECT_EQ(channel.input(channel.loaded_offset()), "cred");
    input.append(session.next_input);
    ASSERT_TRUE(channel.receive()) << channel.failure();
    EXPECT_EQ(channel.input(channel.loaded_offset()), "credit;");
    channel.send("approved");
    ASSERT_TRUE(channel.seal());
    EXPECT_EQ(as_the_peer_reads(session, session.reply), "approved");
    EXPECT_EQ(as_the_peer_reads(session, output.view()), "approved");
    // So the nonces continue the old series. CBC has a random IV instead.
    const auto has = [&](const char* part) { return session.name.find(part) != std::string::npos; };
    EXPECT_EQ(output.view() == session.reply, has("GCM") || has("CHACHA20"));
  }
}

TEST(StoredSessions, AreSavedAgainInTheSameLayout) {
  for (const Stored& session : stored_sessions()) {
    SCOPED_TRACE(session.name);
    StreamWindow input(5000, session.input);
    StreamWindow output;
    const Channel channel({session.state}, input, output);
    std::string saved;
    channel.save(channel.loaded_offset(), saved);
    const auto is_kept_or_erased = [](char now, char before) { return now == before || now == 0; };
    EXPECT_TRUE(std::ranges::equal(saved, session.state, is_kept_or_erased));
    EXPECT_EQ(Channel({saved}, input, output).input(channel.loaded_offset()), "cred");
  }
}

TEST(StoredSessions, AreRefusedAndNotResetIfTheirSuiteIsUnknown) {
  constexpr std::size_t kSuiteAt = kFirstStateAt + 11;
  std::string state = stored_sessions().back().state;
  state.replace(kSuiteAt, 2, "\xff\x0c");
  StreamWindow input;
  StreamWindow output;
  EXPECT_THROW(Channel({state}, input, output), std::runtime_error);
}

}  // namespace
}  // namespace holdfast::tls
