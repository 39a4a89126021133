// Times the client library's calls. Started by bench/calls/run, which makes the network.
//
// Each worker process has a partner that holds its share of the peers. All move in lockstep, so a
// phase's wall time is that of all workers doing the same thing at once.
#include <fcntl.h>
#include <netinet/in.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <sys/wait.h>

#include <array>
#include <chrono>
#include <cstdlib>
#include <functional>

#include "base/check.hpp"
#include "drill/mapping.hpp"
#include "holdfast/stream.hpp"

namespace holdfast {
namespace {

constexpr std::size_t kResumeBatch = 256;
constexpr std::size_t kFewestRepeats = 1000;

struct Plan {
  std::string terminal;  // The path of its network namespace.
  std::string cli;
  std::size_t sessions;
  unsigned workers;
  bool plain;
  bool both_families;
  bool streams;
};

std::vector<Address> gateway_addresses(const Plan& plan) {
  std::vector addresses{Address::parse("198.18.1.2:7000")};
  if (plan.both_families) addresses.push_back(Address::parse("[fd42:1::2]:7000"));
  return addresses;
}

UniqueFd connect_peer(const Address& to, unsigned index) {
  const Address from =
      Address::parse(to.family() == AF_INET ? fmt::format("198.18.0.{}:0", 10 + index)
                                            : fmt::format("[fd42::{}]:0", 10 + index));
  UniqueFd peer(check(socket(to.family(), SOCK_STREAM, 0), "open a peer"));
  const int on = 1;
  setsockopt(peer.get(), IPPROTO_IP, IP_BIND_ADDRESS_NO_PORT, &on, sizeof on);
  sockaddr_storage address;
  auto* const raw = reinterpret_cast<sockaddr*>(&address);
  check(bind(peer.get(), raw, from.to_sockaddr(address)), "bind a peer");
  check(connect(peer.get(), raw, to.to_sockaddr(address)), "connect a peer");
  return peer;
}

// One process's part in the phases. A worker times its half of each, and its partner only waits.
class Player {
 public:
  Player(const Plan& plan, pthread_barrier_t& barrier, unsigned index, bool is_worker)
      : plan_(plan), barrier_(barrier), index_(index), is_worker_(is_worker) {}

  void play() {
    if (!is_worker_) check(setns(open(plan_.terminal.c_str(), O_RDONLY), CLONE_NEWNET), "setns");
    open_sessions();
    if (plan_.streams) return use_streams();
    exchange();
    if (!plan_.plain) recover();
    end_sessions();
  }

 private:
  void meet() const { pthread_barrier_wait(&barrier_); }

  // `work` returns how many calls or sessions it did.
  void timed(std::string_view name, const std::function<std::size_t()>& work) const {
    meet();
    if (is_worker_) {
      const auto start = std::chrono::steady_clock::now();
      const std::size_t count = work();
      const std::chrono::duration<double> took = std::chrono::steady_clock::now() - start;
      fmt::print("{}\t{}\t{}\n", name, count, took.count());
      check(std::fflush(stdout), "print");
    }
    meet();
  }

  void for_each(std::string_view name, bool repeatable, const std::function<void(Session&)>& call) {
    timed(name, [&] {
      std::size_t count = 0;
      do {
        for (Session& session : sessions_) call(session);
        count += sessions_.size();
      } while (repeatable && count > 0 && count < kFewestRepeats);
      return count;
    });
  }

  void open_owner() {
    owner_.emplace(OwnerOptions{.service = "gateway",
                                .store_id = index_ + 1,
                                .plain = plan_.plain,
                                .without_versions = true});
  }

  void listen() {
    for (const Address& address : gateway_addresses(plan_))
      listeners_.push_back(owner().listen(address));
  }

  Owner& owner() { return owner_.value(); }

  void open_sessions() {
    timed("open", [&] { return open_owner(), 1; });
    timed("listen", [&] { return listen(), listeners_.size(); });
    const auto addresses = gateway_addresses(plan_);
    for (std::size_t i = 0; !is_worker_ && i < plan_.sessions / plan_.workers; ++i) {
      peers_.push_back(connect_peer(addresses[i % addresses.size()], index_));
    }
    timed("accept", [&] {
      for (std::size_t before = ~sessions_.size();
           std::exchange(before, sessions_.size()) != sessions_.size();) {
        for (const UniqueFd& listener : listeners_) {
          std::ranges::move(owner().accept(listener.get(), 8), std::back_inserter(sessions_));
        }
      }
      return sessions_.size();
    });
  }

  void send_requests() const {
    for (const UniqueFd& peer : peers_) check(write(peer.get(), "abc", 3), "send");
  }

  void exchange() {
    send_requests();
    std::array<std::byte, 3> bytes{};
    for_each("read", false, [&](Session& session) {
      while (session.read(bytes) == -EAGAIN) sched_yield();
    });
    for_each("commit, reply follows", false,
             [](Session& it) { it.commit(1, {.reply_follows = true}); });
    for_each("commit", false, [](Session& session) { session.commit(2); });
    timed("commit, batch", [&] {
      std::vector<Commit> commits;
      commits.reserve(sessions_.size());
      for (Session& session : sessions_) commits.push_back({&session, 3});
      owner().commit(commits);
      for (const Commit& commit : commits) require(commit.error);
      return commits.size();
    });
    for_each("write", false, [&](Session& session) { check(session.write(bytes), "write"); });
    for_each("acknowledged", true, [](Session& session) { session.acknowledged(); });
    for_each("pause_input", true, [](Session& session) { session.pause_input(false); });
    for_each("end_reason", true, [](Session& session) { require(session.end_reason()); });
    for_each("process_events", true, [&](Session&) { owner().process_events(); });
  }

  void recover() {
    if (is_worker_ && index_ == 0) {
      // NOLINTNEXTLINE(cert-env33-c, concurrency-mt-unsafe)
      if (std::system((plan_.cli + " drop-state --yes >&2").c_str()) != 0) _exit(1);
    }
    timed("rejoin and adopt", [&] {
      for (pollfd ready{.fd = owner().event_fd(), .events = POLLIN};
           poll(&ready, 1, 0) == 1 || !adopted();) {
        owner().process_events();
      }
      return sessions_.size();
    });
    std::vector<ResumeRequest> requests;
    requests.reserve(sessions_.size());
    for (const Session& session : sessions_) requests.push_back({session.ticket(), {3, 0, 3}});
    timed("waiting", [&] { return owner().waiting(requests).size(); });
    timed("dry_run", [&] {
      for (const std::error_code error : owner().dry_run(requests)) require(error);
      return requests.size();
    });
    timed("release", [&] { return listeners_.clear(), owner().release(), 1; });
    timed("destroy", [&] { return std::exchange(sessions_, {}).size(); });
    if (is_worker_) open_owner();
    timed("resume", [&] {
      if (index_ == 0) listen();  // As a worker with few sessions would, ahead of the others.
      for (std::span rest = requests; !rest.empty();) {
        const auto batch = rest.first(std::min(kResumeBatch, rest.size()));
        rest = rest.subspan(batch.size());
        for (Resumed& resumed : owner().resume(batch)) {
          require(resumed.error);
          sessions_.push_back(std::move(resumed.session.value()));
        }
      }
      return requests.size();
    });
  }

  // Only the filter refuses this.
  bool adopted() {
    if (sessions_.empty()) return true;
    const ResumeRequest stale{sessions_.back().ticket()};
    return owner().dry_run(std::span(&stale, 1))[0] == Errc::input_behind;
  }

  void end_sessions() {
    for_each("end_output", false, [](Session& session) {
      const std::array<std::byte, 3> again{};
      if (session.ticket().is_protected())
        session.write(std::span(again).subspan(session.output_start()));
      session.end_output();
    });
    for (Session& session : sessions_) {
      while (!session.acknowledged().ended) sched_yield();
    }
    std::size_t turn = 0;
    for_each("close or abort", false,
             [&](Session& it) { turn++ % 2 == 0 ? it.close() : it.abort(); });
  }

  void use_streams() {
    std::vector<Stream> streams;
    for (Session& session : std::exchange(sessions_, {})) streams.emplace_back(std::move(session));
    std::vector<std::string> rows(streams.size());
    const auto each = [&](std::string_view name, const auto& call) {
      timed(name, [&] {
        for (std::size_t i = 0; i < streams.size(); ++i) call(streams[i], rows[i]);
        return streams.size();
      });
    };
    send_requests();
    each("Stream::pump", [](Stream& stream, std::string&) {
      for (stream.pump(); stream.input().empty(); stream.pump()) require(stream.error());
    });
    std::vector<std::uint64_t> versions;
    versions.reserve(streams.size());
    each("Stream::snapshot", [&](Stream& stream, std::string& row) {
      stream.send(stream.input());
      stream.consume(stream.input().size());
      const Snapshot snapshot = stream.snapshot();
      row = snapshot.encode();
      versions.push_back(snapshot.version);
    });
    auto version = versions.begin();
    each("Stream::confirm", [&](Stream& stream, std::string&) {
      stream.confirm(*version++);
      require(stream.error());
    });
    if (plan_.plain) return;
    if (is_worker_) owner().release();
    streams.clear();
    if (is_worker_) open_owner();
    timed("Stream::resume", [&] { return resume_streams(rows, streams), streams.size(); });
    each("Stream::abort", [](Stream& stream, std::string&) { stream.abort(); });
  }

  void resume_streams(std::span<const std::string> rows, std::vector<Stream>& streams) {
    streams.reserve(rows.size());
    std::vector<Stream*> batch;
    for (const std::string& row : rows) {
      batch.push_back(&streams.emplace_back(Snapshot::decode(row)));
      if (batch.size() < kResumeBatch && streams.size() < rows.size()) continue;
      Stream::resume(owner(), batch);
      for (const Stream* const stream : std::exchange(batch, {})) require(stream->error());
    }
  }

  static void require(std::error_code error) {
    if (error) throw std::system_error(error);
  }

  const Plan& plan_;
  pthread_barrier_t& barrier_;
  unsigned index_;
  bool is_worker_;
  std::optional<Owner> owner_;
  std::vector<UniqueFd> listeners_;
  std::vector<Session> sessions_;
  std::vector<UniqueFd> peers_;
};

int run(const Plan& plan) {
  const auto barrier = drill::map_shared<pthread_barrier_t>();
  pthread_barrierattr_t shared;
  pthread_barrierattr_init(&shared);
  pthread_barrierattr_setpshared(&shared, PTHREAD_PROCESS_SHARED);
  pthread_barrier_init(barrier.get(), &shared, 2 * plan.workers);
  for (unsigned i = 0; i < 2 * plan.workers; ++i) {
    if (check(fork(), "fork") != 0) continue;
    Player(plan, *barrier, i / 2, i % 2 == 0).play();
    return 0;
  }
  for (int status = 0; wait(&status) > 0;) {
    if (status != 0) return 1;
  }
  return 0;
}

}  // namespace
}  // namespace holdfast

int main(int argc, char** argv) try {
  const std::vector<std::string> words(argv, argv + argc);
  return holdfast::run({words.at(1), words.at(2), std::stoul(words.at(3)),
                        static_cast<unsigned>(std::stoul(words.at(4))), words.at(5) == "plain",
                        words.at(6) == "both", words.at(7) == "stream"});
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
