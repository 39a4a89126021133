#include <poll.h>
#include <sched.h>
#include <sys/wait.h>

#include <array>
#include <atomic>
#include <future>
#include <thread>

#include "stage.hpp"

namespace holdfast {
namespace {

using Concurrency = Stage;

// Returns the child's exit status.
int in_child(const std::function<bool()>& body) {
  const pid_t child = fork();
  if (child == 0) _exit(body() ? 0 : 1);
  int status = -1;
  waitpid(child, &status, 0);
  return status;
}

TEST_F(Concurrency, AChildCanOnlyLetGo) {
  const Peer peer;
  Session session = accept();
  peer.send("debit;");
  read_from(session, 6);
  EXPECT_EQ(in_child([&] {
              const bool refused =
                  error_from([&] { session.commit(6); }) == Errc::forked &&
                  error_from([&] { owner_.accept(listener_.get()); }) == Errc::forked &&
                  error_from([&] { owner_.process_events(); }) == Errc::forked &&
                  session.write(std::as_bytes(std::span("no"))) == -EPERM;
              session.abort();
              owner_.release();
              {
                const Session last = std::move(session);
              }
              {
                const Owner last = std::move(owner_);
              }
              return refused;
            }),
            0);
  EXPECT_EQ(peer.unacknowledged(), 6);
  session.commit(6);
  write_to(session, "ok");
  EXPECT_EQ(peer.receive(2), "ok");
  EXPECT_ERROR(Owner{options()}, Errc::store_taken);
}

TEST_F(Concurrency, AChildWithItsParentsProcessIdIsStillAChild) {
  const auto as_first_process = [](const std::function<bool()>& body) {
    return unshare(CLONE_NEWPID) == 0 && in_child([&] { return getpid() == 1 && body(); }) == 0;
  };
  const auto parent = [&] {
    const Owner owner({.plain = true});
    return as_first_process([&] { return !owner.active(); });
  };
  EXPECT_EQ(in_child([&] { return as_first_process(parent); }), 0);
}

TEST_F(Concurrency, AChildMayOpenAnOwnerOfItsOwn) {
  const Peer peer;
  const Ticket ticket = accept().ticket();
  EXPECT_EQ(in_child([&] {
              owner_ = Owner({.service = "gateway", .store_id = 2, .without_versions = true});
              Session session = resume(ticket, {});
              write_to(session, "child");
              wait_until([&] { return session.acknowledged().offset == 5; });
              return true;
            }),
            0);
  EXPECT_EQ(peer.receive(5), "child");
  EXPECT_TRUE(owner_.active());
}

// Threads share one Owner. Each crashes and resumes its own session, while the table is lost.
TEST_F(Concurrency, ThreadsCommitAndResumeWhileAnotherRestoresTheTable) {
  std::atomic<bool> stopping = false;
  std::array<std::atomic<int>, 8> rounds{};
  const auto work = [&](const Peer& peer, Session first, int number) {
    try {
      const bool crashes = number % 2 == 0;
      const Ticket ticket = first.ticket();
      std::optional<Session> session(std::move(first));
      session->record().promise_versions();
      Position saved;
      std::uint64_t at = 0;
      for (int round = 1; !stopping || round < 200; ++round) {
        rounds.at(number) = round;
        const std::string message = std::to_string(round) + ";";
        peer.send(message);
        if (crashes && round % 20 == 0) {
          wait_until([&] { return session->acknowledged().offset == at; });
          session.reset();
          saved.output_begin = at;
          session = resume(ticket, saved);
        }
        ASSERT_EQ(read_from(*session, message.size()), message);
        at += message.size();
        saved = {.input = at, .output_end = at, .version = session->record().next_version()};
        ASSERT_FALSE(session->record().confirm(saved));
        session->commit(at, {.reply_follows = true});
        write_to(*session, message);
        ASSERT_EQ(peer.receive(message.size()), message);
      }
    } catch (const std::exception& error) {
      ADD_FAILURE() << "thread " << number << ": " << error.what();
    }
  };
  const std::jthread events([&](const std::stop_token& stop) {
    for (pollfd ready{.fd = owner_.event_fd(), .events = POLLIN}; !stop.stop_requested();) {
      if (poll(&ready, 1, 20) == 1) owner_.process_events();
    }
  });
  std::vector<std::future<void>> workers;
  for (int i = 0; i < 8; ++i) {
    Peer peer;
    workers.push_back(std::async(std::launch::async, work, std::move(peer), accept(), i));
  }
  for (int i = 0; i < 5; ++i) {
    std::this_thread::sleep_for(std::chrono::milliseconds(200));
    EXPECT_NO_THROW(run_holdfast("drop-state --yes"));
    if (HasFailure()) break;
    // A rebuilt session waits for its peer to retransmit. Were the next loss to come first, that
    // thread would sit it out, and its peer would back off for longer than any wait here.
    for (const std::atomic<int>& round : rounds) {
      EXPECT_NO_THROW(
          wait_until([&round, goal = round + 2] { return round >= goal || HasFailure(); }));
    }
  }
  stopping = true;
  for (auto& worker : workers) worker.get();
}

}  // namespace
}  // namespace holdfast
