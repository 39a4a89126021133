// A Stream whose row is stale, or whose application makes an ordinary mistake.
#include <netinet/in.h>
#include <poll.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <fstream>
#include <sstream>

#include "holdfast/stream.hpp"
#include "stream_stage.hpp"

namespace holdfast {
namespace {

TEST_F(StreamRules, AnOldRowThatIsChangedAndSavedBeforeItsResumeStaysRefused) {
  const std::string old = save(stream_);
  stream_.send("price 99.5\n");
  save(stream_);
  ASSERT_EQ(peer_.receive(11), "price 99.5\n");
  crash_and_load(old);
  stream_.send("price 100000.25\n");
  stream_.end_output();
  EXPECT_EQ(stream_.error(), Errc::stale_store);
  EXPECT_FALSE(stream_.changed());
  EXPECT_EQ(save(stream_), old);
  crash_and_load(old);
  EXPECT_TRUE(session_ended(resume_stream()));
  expect_reset();
}

TEST_F(StreamRules, AnOldRowWithTheSameOffsetsDoesNotShowItsInput) {
  receive("pay;");
  const std::string old = save(stream_);
  stream_.consume(4);
  save(stream_);
  crash_and_load(old);
  EXPECT_EQ(stream_.input(), "");
  EXPECT_EQ(stream_.error(), Errc::stale_store);
  expect_reset();
}

TEST_F(StreamRules, ARowFromAHistoryThatWasLeftIsRefused) {
  const std::string replica = save(stream_);
  stream_.send("pay 100000.25\n");
  const std::string first = stream_.snapshot().encode();
  crash_and_load(replica);
  ASSERT_EQ(resume_stream(), std::error_code());
  stream_.send("pay 99.5\n");
  save(stream_);
  ASSERT_EQ(peer_.receive(9), "pay 99.5\n");
  crash_and_load(first);
  EXPECT_EQ(resume_stream(), Errc::stale_store);
  expect_reset();
}

TEST_F(StreamRules, ARowThatIsChangedBeforeItsResumeSurvivesASecondCrash) {
  crash_and_load(save(stream_));
  stream_.send("one;");
  crash_and_load(save(stream_));
  stream_.send("two;");
  crash_and_load(stream_.snapshot().encode());
  ASSERT_EQ(resume_stream(), std::error_code());
  EXPECT_EQ(peer_.receive(8), "one;two;");
}

TEST_F(StreamRules, ARowCannotBeUsedWhileNoOwnerCanJudgeIt) {
  receive("pay;");
  const std::string row = save(stream_);
  owner_.release();
  stream_ = Stream(Snapshot::decode(row));
  EXPECT_EQ(stream_.input(), "");
  EXPECT_ERROR(stream_.send("reply"), Errc::standing_by);
  EXPECT_ERROR(stream_.snapshot(), Errc::standing_by);
  restart();
  EXPECT_EQ(stream_.input(), "pay;");
  EXPECT_EQ(resume_stream(), std::error_code());
}

TEST_F(StreamRules, ASecondStreamOfALiveSessionTakesNothingFromIt) {
  receive("pay;");
  const Stream copy(Snapshot::decode(save(stream_)));
  EXPECT_EQ(copy.input(), "");
  EXPECT_EQ(copy.error(), Errc::session_owned);
  stream_.send("ok");
  save(stream_);
  EXPECT_EQ(peer_.receive(2), "ok");
}

TEST_F(StreamRules, AnOptionOutlastsACrash) {
  stream_.set_option(IPPROTO_IP, IP_TOS, 0xb8);
  crash_and_load(save(stream_));
  EXPECT_ERROR(stream_.set_option(IPPROTO_IP, IP_TOS, 0), std::errc::not_connected);
  ASSERT_EQ(resume_stream(), std::error_code());
  int value = 0;
  socklen_t length = sizeof value;
  ASSERT_EQ(getsockopt(socket(), IPPROTO_IP, IP_TOS, &value, &length), 0);
  EXPECT_EQ(value, 0xb8);
}

TEST_F(StreamRules, ItsDescriptorsCanOnlyBePolled) {
  save(stream_);
  peer_.send("ask");
  for (const int fd : {stream_.session()->fd(), stream_.event_fd()}) {
    pollfd source{fd, POLLIN};
    ASSERT_EQ(poll(&source, 1, 20'000), 1);
    std::array<char, 8> bytes{};
    EXPECT_EQ(write(fd, "HB", 2), -1);
    EXPECT_LE(read(fd, bytes.data(), bytes.size()), fd == stream_.event_fd() ? -1 : 0);
  }
  EXPECT_EQ(shutdown(stream_.event_fd(), SHUT_RDWR), -1);
  receive("!");
  EXPECT_EQ(stream_.input(), "ask!");
  stream_.send("answer");
  save(stream_);
  EXPECT_EQ(peer_.receive(6), "answer");
}

TEST_F(StreamRules, ShuttingDownItsDescriptorIsReportedAndEndsNothing) {
  save(stream_);
  for (const int how : {SHUT_RD, SHUT_WR, SHUT_RDWR}) {
    const Watcher watcher(stream_);
    ASSERT_EQ(shutdown(stream_.session()->fd(), how), 0);
    peer_.send("ask");
    watcher.run(owner_, stream_);
    EXPECT_EQ(stream_.error(), Errc::socket_closed);
    ASSERT_EQ(resume_stream(), std::error_code());
  }
  receive("!");
  EXPECT_EQ(stream_.input(), "askaskask!");
  stream_.send("answer");
  save(stream_);
  EXPECT_EQ(peer_.receive(6), "answer");
}

TEST_F(StreamRules, APollingDescriptorThatWasClosedAndReusedIsLeftAlone) {
  save(stream_);
  const UniqueFd other(epoll_create1(EPOLL_CLOEXEC));
  const UniqueFd reused(dup2(other.get(), stream_.session()->fd()));
  stream_.pump();
  EXPECT_EQ(stream_.error(), Errc::socket_closed);
  epoll_event event{};
  EXPECT_EQ(epoll_wait(reused.get(), &event, 1, 0), 0);
  EXPECT_EQ(resume_stream(), std::error_code());
}

TEST_F(StreamRules, AnEpollSetOfTheUsersIsToldOfEachSocket) {
  const UniqueFd set(epoll_create1(EPOLL_CLOEXEC));
  crash_and_load(save(stream_));
  stream_.watch(set.get(), 77);
  ASSERT_EQ(resume_stream(), std::error_code());
  peer_.send("ask");
  while (stream_.input().empty()) {
    epoll_event event{};
    ASSERT_EQ(epoll_wait(set.get(), &event, 1, 20'000), 1);
    ASSERT_EQ(std::uint64_t{event.data.u64}, 77);
    stream_.pump();
  }
}

TEST_F(StreamRules, StoredInputIsAnnouncedAlthoughTheSocketIsFull) {
  receive("pay;");
  stream_.send(std::string(8 << 20, 'x'));
  const std::string row = save(stream_);
  // Until the peer's window is shut.
  for (pollfd room{socket(), POLLOUT}; poll(&room, 1, 300) == 1;) stream_.pump();
  crash_and_load(row);
  const int events = stream_.event_fd();
  owner_.finish_recovery();
  wait_until([&] {
    Stream::resume(owner_, std::array{&stream_});
    return !stream_.error();
  });
  pollfd source{events, POLLIN};
  EXPECT_EQ(poll(&source, 1, 5'000), 1);
}

TEST_F(StreamRules, AMessageOverTheLimitIsAnnouncedAlthoughTheSocketIsFull) {
  limits_ = {.input = 4, .output = 16 << 20, .patience = std::chrono::seconds(1)};
  stream_.send(std::string(8 << 20, 'x'));
  crash_and_load(save(stream_));
  ASSERT_EQ(resume_stream(), std::error_code());
  const Watcher watcher(stream_);
  peer_.send("too long");
  watcher.run(owner_, stream_);
  EXPECT_EQ(stream_.error(), Errc::message_too_long);
}

// A Stream never shows its socket, but its user may have had the number before, or may guess it.
TEST_F(StreamRules, AWriteBehindAStreamResetsIt) {
  save(stream_);
  ASSERT_EQ(write(socket(), "HB", 2), 2);
  stream_.send("reply-1;");
  crash_and_load(save(stream_));
  EXPECT_TRUE(session_ended(resume_stream()));
  EXPECT_EQ(peer_.receive(2), "HB");
  expect_reset();
}

TEST_F(StreamRules, AWriteAfterTheLastSnapshotIsNotTakenForStoredOutput) {
  save(stream_);
  stream_.send("reply-1;");
  const std::string row = stream_.snapshot().encode();
  ASSERT_EQ(write(socket(), "HB", 2), 2);
  ASSERT_EQ(peer_.receive(2), "HB");
  crash_and_load(row);
  ASSERT_FALSE(stream_.changed() || stream_.input_ended());  // Judged, and then lost again.
  crash_and_load(row);
  EXPECT_EQ(resume_stream(), Errc::output_missing);
  expect_reset();
}

TEST_F(StreamRules, AWriteAfterTheLastSnapshotIsSeenAfterATableLoss) {
  save(stream_);
  stream_.send("reply-1;");
  const std::string row = stream_.snapshot().encode();
  ASSERT_EQ(write(socket(), "HB", 2), 2);
  ASSERT_EQ(peer_.receive(2), "HB");
  stream_ = Stream(Snapshot::decode(row));
  listener_.reset();
  owner_.release();
  run_holdfast("drop-state --yes");
  restart();
  if (!resume_stream()) {
    wait_until([&] {
      stream_.pump();
      return static_cast<bool>(stream_.error());
    });
  }
  EXPECT_TRUE(session_ended(stream_.error()));
  expect_reset();
}

TEST_F(StreamRules, NoOutputFollowsAWriteBetweenASnapshotAndItsConfirmation) {
  save(stream_);
  stream_.send("reply-1;");
  const std::uint64_t version = stream_.snapshot().version;
  ASSERT_EQ(write(socket(), "HB", 2), 2);
  ASSERT_EQ(peer_.receive(2), "HB");
  stream_.confirm(version);
  EXPECT_EQ(stream_.error(), Errc::socket_misused);
  expect_reset();
}

TEST_F(StreamRules, AReadBehindAStreamResetsItAndShowsNothingAfterTheGap) {
  peer_.send("1250.00");
  std::array<char, 2> stolen{};
  wait_until([&] { return read(socket(), stolen.data(), stolen.size()) == 2; });
  stream_.pump();
  EXPECT_EQ(stream_.error(), Errc::socket_misused);
  EXPECT_EQ(stream_.input(), "");
  expect_reset();
}

TEST_F(StreamRules, ADescriptorThatWasClosedAndReusedIsLeftAlone) {
  stream_.abort();
  peer_ = Peer();
  Session session = accept();
  const int fd = session.fd();
  stream_ = Stream(std::move(session));
  save(stream_);
  stream_.send("for the first");
  const std::uint64_t version = stream_.snapshot().version;
  std::array<int, 2> pair{};
  ASSERT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, pair.data()), 0);
  const UniqueFd near(pair[0]);
  const UniqueFd far(pair[1]);
  const UniqueFd reused(dup2(near.get(), fd));
  ASSERT_EQ(write(far.get(), "theirs", 6), 6);
  stream_.confirm(version);
  stream_.pump();
  EXPECT_EQ(stream_.error(), Errc::socket_closed);
  std::array<char, 16> bytes{};
  EXPECT_EQ(read(far.get(), bytes.data(), bytes.size()), -1);
  EXPECT_EQ(read(reused.get(), bytes.data(), bytes.size()), 6);
  ASSERT_EQ(resume_stream(), std::error_code());
  EXPECT_EQ(peer_.receive(13), "for the first");
}

TEST_F(StreamRules, AMessageOverTheLimitIsAnErrorUnlessTheStreamIsPaused) {
  limits_ = {.input = 4, .patience = std::chrono::seconds(1)};
  crash_and_load(save(stream_));
  ASSERT_EQ(resume_stream(), std::error_code());
  stream_.pause_input(true);
  receive("too long");
  save(stream_);
  sleep(1);
  stream_.pump();
  ASSERT_EQ(stream_.error(), std::error_code());
  stream_.pause_input(false);
  wait_until([&] {
    stream_.pump();
    return stream_.error() == Errc::message_too_long;
  });
  expect_reset();
}

TEST_F(StreamRules, ALoopWithNoTimerHearsOfAMessageOverTheLimit) {
  limits_ = {.input = 4, .patience = std::chrono::seconds(1)};
  crash_and_load(save(stream_));
  ASSERT_EQ(resume_stream(), std::error_code());
  const Watcher watcher(stream_);
  peer_.send("too long");
  watcher.run(owner_, stream_);
  EXPECT_EQ(stream_.error(), Errc::message_too_long);
  expect_reset();
}

TEST_F(StreamRules, WithNoPatienceAMessageOverTheLimitIsRefusedInItsOwnTurn) {
  limits_ = {.input = 4, .patience = {}};
  crash_and_load(save(stream_));
  ASSERT_EQ(resume_stream(), std::error_code());
  peer_.send("a;b;c;");
  wait_until([&] {
    stream_.pump();
    return stream_.changed();
  });
  stream_.pump();  // Input that the application has not seen is no reason.
  stream_.consume(6);
  save(stream_);
  receive("too long");
  ASSERT_EQ(stream_.error(), std::error_code());
  save(stream_);
  EXPECT_EQ(stream_.error(), Errc::message_too_long);
  expect_reset();
}

// Moves the time of its conviction 16 minutes back, by docs/ticket-format.md.
void age_conviction(std::uint64_t id) {
  constexpr std::size_t kFromIdToCrashes = 104;
  constexpr std::uint32_t kTime = 0x7fff'ff80;
  std::fstream file(std::string(secure_getenv("HOLDFAST_SOCKET")) + ".gateway.records");
  std::ostringstream contents;
  contents << file.rdbuf();
  const std::string bytes = contents.str();
  const std::size_t at =
      bytes.find(std::string_view(reinterpret_cast<const char*>(&id), sizeof id)) +
      kFromIdToCrashes;
  std::uint32_t word = 0;
  std::memcpy(&word, &bytes.at(at), sizeof word);
  word = (word & ~kTime) | ((word - (16 * 60 << 7)) & kTime);
  file.clear();
  file.seekp(static_cast<std::streamoff>(at));
  file.write(reinterpret_cast<const char*>(&word), sizeof word);
}

// Destroying a Stream that is being worked on is what an uncaught exception does.
TEST_F(StreamRules, AMessageThatKeepsEndingTheApplicationCostsItsSession) {
  receive("poison");
  const std::string row = save(stream_);
  for (int restarts = 0; restarts < 20; ++restarts) {
    crash_and_load(row);
    ASSERT_EQ(stream_.input(), "poison");
    ASSERT_FALSE(stream_.changed());
  }
  int deaths = 0;
  for (crash_and_load(row); deaths < 20 && !stream_.input().empty(); ++deaths) crash_and_load(row);
  EXPECT_EQ(deaths, 12);
  EXPECT_EQ(stream_.error(), std::error_code());  // Every message may be failing, so it only waits.
  const Peer bystander;
  Stream its(accept());
  bystander.send("ask");
  wait_until([&] { return its.pump(), its.input() == "ask"; });
  its.consume(3);
  save(its);
  ASSERT_EQ(stream_.input(), "poison");
  crash_and_load(row);
  ASSERT_EQ(stream_.input(), "poison");
  stream_ = Stream(Snapshot::decode(row));
  age_conviction(stream_.ticket().id());
  crash_and_load(row);
  ASSERT_EQ(stream_.input(), "poison");
  crash_and_load(row);
  EXPECT_EQ(stream_.input(), "");
  EXPECT_EQ(stream_.error(), Errc::crashes_application);
  expect_reset();  // With no call of resume(), since the row may now be deleted.
}

}  // namespace
}  // namespace holdfast
