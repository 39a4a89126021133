// What every Session does, protected or plain, and what only a protected one does.
#include <poll.h>

#include <array>

#include "stage.hpp"

namespace holdfast {
namespace {

class EitherMode : public Stage, public testing::WithParamInterface<bool> {
 protected:
  EitherMode() : Stage(GetParam() ? OwnerOptions{.plain = true} : options()) {}
};
INSTANTIATE_TEST_SUITE_P(Plain, EitherMode, testing::Bool());

TEST_P(EitherMode, ASessionRunsFromAcceptToClose) {
  const Peer peer;
  Session session = accept();
  EXPECT_EQ(session.ticket().is_protected(), !GetParam());
  EXPECT_EQ(session.ticket().peer(), Address::local_of(peer.fd()));
  EXPECT_FALSE(session.ticket().outbound());
  peer.send("debit;");
  peer.end_output();
  EXPECT_EQ(read_from(session, 7), "debit;");
  session.commit(6, {.input_ended = true});
  write_to(session, "ok");
  EXPECT_ERROR(session.close(), Errc::unfinished);
  session.end_output();
  EXPECT_EQ(peer.receive(3), "ok");
  wait_until([&] { return session.acknowledged().ended; });
  EXPECT_EQ(session.acknowledged().offset, 2U);
  session.close();
  EXPECT_EQ(session.end_reason(), Errc::finished);
  wait_until([&] { return peer.unacknowledged() == 0; });
}

TEST_P(EitherMode, AResetNeverReadsAsAnOrderlyEnd) {
  Peer peer;
  Session session = accept();
  peer.reset();
  EXPECT_ERROR(read_from(session, 1), std::errc::connection_reset);
  EXPECT_ERROR(read_from(session, 1), std::errc::connection_reset);
  EXPECT_EQ(session.end_reason(), Errc::reset_by_peer);
}

TEST_P(EitherMode, AbortResetsThePeer) {
  const Peer peer;
  accept().abort();
  EXPECT_ERROR(static_cast<void>(peer.receive(1)), std::errc::connection_reset);
}

TEST_P(EitherMode, ACallerMayReadTheDescriptorItself) {
  const Peer peer;
  Session session = accept();
  peer.send("debit;credit;");
  peer.end_output();
  pollfd ended{.fd = session.fd(), .events = POLLRDHUP};
  wait_until([&] { return poll(&ended, 1, 0) == 1; });
  std::array<char, 16> buffer{};
  ASSERT_EQ(read(session.fd(), buffer.data(), 6), 6);
  EXPECT_ERROR(session.commit(7), Errc::past_read);
  EXPECT_ERROR(session.commit(6, {.input_ended = true}), Errc::past_read);
  session.commit(6);
  ASSERT_EQ(read(session.fd(), buffer.data(), buffer.size()), 7);
  EXPECT_ERROR(session.commit(14), Errc::past_read);
  session.commit(13, {.input_ended = true});
  wait_until([&] { return peer.unacknowledged() == 0; });
}

TEST_P(EitherMode, APausedSessionStopsThePeer) {
  const Peer peer;
  Session session = accept();
  session.pause_input(true);
  std::string chunk(1 << 16, 'x');
  const auto room = std::as_writable_bytes(std::span(chunk));
  std::uint64_t sent = 0;
  std::uint64_t read = 0;
  const auto drain = [&] {
    for (ssize_t count = 0; (count = session.read(room)) > 0;) session.commit(read += count);
  };
  for (pollfd writable{.fd = peer.fd(), .events = POLLOUT}; poll(&writable, 1, 500) == 1; drain()) {
    sent += std::max<ssize_t>(send(peer.fd(), chunk.data(), chunk.size(), MSG_DONTWAIT), 0);
    ASSERT_LT(sent, 64U << 20);
  }
  session.pause_input(false);
  wait_until([&] {
    drain();
    return read == sent;
  });
}

using Protected = Stage;

TEST_F(Protected, InputThatWasNotCommittedIsCarried) {
  const Peer peer;
  Session old = accept();
  peer.send("debit;credit;");
  read_from(old, 13);
  old.commit(6);
  wait_until([&] { return peer.unacknowledged() == 7; });
  restart();
  Session session = resume(old.ticket(), {.input = 6});
  EXPECT_EQ(session.carried_input().size(), 7U);
  EXPECT_ERROR(session.commit(13), Errc::past_read);
  session.drop_carried_input();
  session.commit(13);
  wait_until([&] { return peer.unacknowledged() == 0; });
}

TEST_F(Protected, ASuccessorListensAlthoughTheDaemonHasStoppedSinceTheResume) {
  const Peer peer;
  const Session old = accept();
  listener_.reset();
  owner_.release();
  owner_ = Owner(options());
  const Session resumed = resume(old.ticket(), {});
  const FrozenDaemon frozen;
  listener_ = owner_.listen(Address::parse(kGateway));
  const Peer newcomer;
  EXPECT_TRUE(accept().ticket().is_protected());
}

TEST_F(Protected, OneCallResumesAndCommitsMoreThanADatagramHolds) {
  constexpr std::size_t kCount = 700;
  std::vector<Peer> peers;
  std::vector<Session> old;
  std::vector<ResumeRequest> requests;
  for (std::size_t i = 0; i < kCount; ++i) {
    peers.emplace_back().send(std::to_string(1000 + i));
    old.push_back(accept());
    requests.push_back({old.back().ticket()});
  }
  peers[300].reset();
  wait_until([&] { return old[300].end_reason() == Errc::reset_by_peer; });
  restart();  // The old sockets stay open, so each has to be evicted.
  std::vector<Resumed> results = owner_.resume(requests);
  EXPECT_EQ(results[300].error, Errc::reset_by_peer);
  std::vector<Commit> commits;
  for (std::size_t i = 0; i < kCount; ++i) {
    if (i == 300) continue;
    ASSERT_TRUE(results[i].session) << i << ": " << results[i].error.message();
    Session& session = results[i].session.value();
    EXPECT_EQ(read_from(session, 4), std::to_string(1000 + i));
    commits.push_back({&session, i == 100 ? 5U : 4U});
  }
  owner_.commit(commits);
  for (std::size_t i = 0; i < commits.size(); ++i) {
    EXPECT_EQ(commits[i].error, i == 100 ? Errc::past_read : std::error_code());
    wait_until([&] { return peers[i < 300 ? i : i + 1].unacknowledged() == (i == 100 ? 4 : 0); });
  }
}

TEST_F(Protected, PeersThatSeemToKeepInputBackAreResumedFirst) {
  const std::array<std::size_t, 5> sent{300, 0, 4, 0, 100};
  const std::array<Peer, sent.size()> peers;
  std::vector<Session> sessions;
  std::vector<ResumeRequest> requests;
  for (std::size_t i = 0; i < peers.size(); ++i) {
    Session& session = sessions.emplace_back(accept());
    ASSERT_EQ(session.ticket().peer(), Address::local_of(peers.at(i).fd()));
    requests.push_back({session.ticket(), {}});
    if (sent.at(i) == 0) continue;
    peers.at(i).send(std::string(sent.at(i), 'x'));
    read_from(session, sent.at(i));
  }
  requests[3].position.output_end = 2;  // Stored, and never written.
  restart();
  EXPECT_EQ(owner_.waiting_order(requests), (std::vector<std::size_t>{3, 2, 4, 0}));
  EXPECT_EQ(owner_.waiting(requests), (std::vector{true, false, true, true, true}));
}

TEST_F(Protected, AnIdleUpstreamIsResumedBeforeTheTerminalsThatWait) {
  const Peer terminal;
  Session inbound = accept();
  terminal.send(std::string(20'000, 'x'));
  read_from(inbound, 1);
  UniqueFd socket;
  const auto connect = [&] { return owner_.connect(Address::parse(kUpstream)); };
  const Peer far([&] { socket = patiently(connect); });
  const Session upstream = owner_.claim(std::move(socket));
  const std::vector<ResumeRequest> requests{{inbound.ticket(), {}}, {upstream.ticket(), {}}};
  restart();
  EXPECT_EQ(owner_.waiting_order(requests), (std::vector<std::size_t>{1, 0}));
}

TEST_F(Protected, AnObserverMakesDryRunsAndNeverTakesTheStore) {
  const Peer peer;
  const Session old = accept();
  Owner observer({.service = "gateway", .store_id = 1, .observer = true});
  restart();
  observer.process_events();
  EXPECT_FALSE(observer.active());
  EXPECT_ERROR(observer.take_over(), Errc::standing_by);
  const ResumeRequest good{old.ticket()};
  const ResumeRequest ahead{old.ticket(), {.input = 1}};
  EXPECT_EQ(observer.dry_run(std::span(&ahead, 1))[0], Errc::input_ahead);
  EXPECT_EQ(observer.dry_run(std::span(&good, 1))[0], std::error_code());
  EXPECT_TRUE(try_resume(old.ticket(), {}).session);
}

TEST_F(Protected, AbandonResetsOnlyAHeldSession) {
  const Peer peer;
  const Session old = accept();
  Owner other({.service = "gateway", .store_id = 2});
  EXPECT_ERROR(other.abandon(old.ticket()), Errc::session_owned);
  EXPECT_ERROR(owner_.abandon(old.ticket()), Errc::session_owned);
  restart();
  owner_.abandon(old.ticket());
  EXPECT_ERROR(static_cast<void>(peer.receive(1)), std::errc::connection_reset);
  EXPECT_EQ(try_resume(old.ticket(), {}).error, Errc::aborted);
}

TEST_F(Protected, WhatIsDoneWhileTheTableIsLostTakesEffectAfterwards) {
  const Peer kept;
  Session session = accept();
  const Peer dropped;
  Session doomed = accept();
  kept.send("debit;");
  read_from(session, 6);
  run_holdfast("drop-state --yes");
  session.commit(6);
  write_to(session, "ok");
  session.end_output();
  doomed.abort();
  wait_until([&] {
    owner_.process_events();
    return kept.unacknowledged() == 0 && session.acknowledged().ended;
  });
  EXPECT_EQ(kept.receive(3), "ok");
  EXPECT_ERROR(static_cast<void>(dropped.receive(1)), std::errc::connection_reset);
}

}  // namespace
}  // namespace holdfast
