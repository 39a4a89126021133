// An HTTP server that dies, stays away, drops SYNs, closes idle connections and has spells of
// errors, and messages that it rejects, fails on, never answers or dies of.
#include <optional>

#include "backend/posts.hpp"
#include "schedule.hpp"

namespace holdfast::front {
namespace {

using namespace std::chrono_literals;

class HttpWorld final : Schedule, Posts::World {
 public:
  explicit HttpWorld(std::uint64_t seed)
      : Schedule(seed),
        limits_{.in_flight = 1 + below(24), .tries = 8, .timeout = 2s},
        keeps_alive_(!one_in(4)),
        round_trip_(one_in(4) ? 150ms : 1ms),
        posts_(*this, limits_, seed) {}

  void run() {
    // Sound messages go on long after the others, which then fail while they succeed.
    for (int count = 0; count < 300; ++count) arrive(up_to(count < 150 ? 2s : 300s), Sort::sound);
    for (const Sort sort : {Sort::rejected, Sort::failing, Sort::ignored, Sort::deadly}) {
      if (one_in(2)) arrive(up_to(2s), sort);
    }
    for (unsigned kills = below(3); kills > 0; --kills) after(up_to(3s), [this] { die(20s); });
    if (one_in(2)) after(up_to(3s), [this] { start_spell(); });
    if (one_in(2)) arrive(400s, Sort::failing);
    run_for(600s, [this] { return turn(); });
    require(waiting_.empty() && jobs_.empty(), "stuck");
  }

 private:
  enum class Sort : std::uint8_t { sound, rejected, failing, ignored, deadly };
  struct Job {
    Sort sort = Sort::sound;
    unsigned tries = 0;
    Link link = 0;
  };
  struct Socket {
    unsigned life = 0;  // Of the server that has accepted it.
    Posts::Job job = 0;
    unsigned requests = 0;
  };

  void arrive(Duration delay, Sort sort) {
    after(delay, [=, this] { waiting_.push_back(sort); });
  }

  Time turn() {
    for (; !waiting_.empty() && posts_.room() > 0; waiting_.pop_front()) {
      const auto is_new = [](const auto& each) { return each.second.tries == 0; };
      require(!posts_.is_server_absent() || std::ranges::none_of(jobs_, is_new), "hoarded");
      jobs_[++last_job_] = {waiting_.front()};
      posts_.add(last_job_);
    }
    posts_.advance(now());
    return !waiting_.empty() && posts_.room() > 0 ? now() : posts_.due();
  }

  void start_spell() {
    spell_ = one_in(2) ? 503 : 500;
    after(up_to(spell_ == 503 ? 200s : 40s), [this] { spell_ = 0; });
  }

  void die(Duration longest) {
    if (!is_up_) return;
    is_up_ = false;
    for (const auto& [link, socket] : sockets_) {
      if (socket.life == life_) after(up_to(3ms), [this, dead = link] { end(dead); });
    }
    ++life_;
    after(50ms + up_to(longest), [this] { is_up_ = true; });
  }

  void end(Link link) {
    if (!sockets_.contains(link)) return;
    close(link);
    posts_.ended(link, now());
  }

  Link dial() override {
    const Link link = ++last_link_;
    sockets_[link];
    require(sockets_.size() <= limits_.in_flight, "too many links");
    if (one_in(20)) return link;
    after(round_trip_, [=, this] {
      if (!is_up_ || !sockets_.contains(link)) return end(link);
      sockets_.at(link).life = life_;
      posts_.connected(link, now());
      require(!sockets_.contains(link) || sockets_.at(link).requests > 0, "silent link");
    });
    return link;
  }

  void close(Link link) override {
    require(sockets_.contains(link), "closed twice");
    if (const Posts::Job job = sockets_.at(link).job) jobs_.at(job).link = 0;
    sockets_.erase(link);
  }

  void post(Link link, Posts::Job id) override {
    require(sockets_.contains(link) && sockets_.at(link).job == 0, "busy link");
    Job& job = jobs_.at(id);
    require(std::exchange(job.link, link) == 0, "twice at once");
    require(++job.tries <= limits_.tries || job.sort != Sort::deadly, "repeated too often");
    Socket& socket = sockets_.at(link);
    socket.job = id;
    ++socket.requests;
    if (job.sort == Sort::deadly) return after(up_to(1ms), [this] { die(100ms); });
    if (job.sort != Sort::ignored) after(up_to(10ms), [=, this] { respond(link); });
  }

  void respond(Link link) {
    if (!sockets_.contains(link) || sockets_.at(link).life != life_) return;
    const Posts::Job id = std::exchange(sockets_.at(link).job, 0);
    const unsigned requests = sockets_.at(link).requests;
    const Sort sort = jobs_.at(id).sort;
    jobs_.at(id).link = 0;
    const unsigned own = sort == Sort::sound ? 200 : sort == Sort::rejected ? 400 : 500;
    const unsigned status = spell_ != 0 ? spell_ : own;
    const auto settled = posts_.responded(link, status, keeps_alive_, now());
    require(settled == (status == 200 ? std::optional(id) : std::nullopt), "wrong answer");
    require(status != 400 || !jobs_.contains(id), "repeated too often");
    require(keeps_alive_ || !sockets_.contains(link), "kept a closing link");
    if (settled) jobs_.erase(id);
    after(5s, [=, this] {
      if (sockets_.contains(link) && sockets_.at(link).requests == requests) end(link);
    });
  }

  void give_up(Posts::Job id, unsigned /*status*/) override {
    require(jobs_.at(id).sort != Sort::sound, "gave up a sound message");
    jobs_.erase(id);
  }

  const Limits limits_;
  const bool keeps_alive_;
  const Duration round_trip_;
  Posts posts_;
  bool is_up_ = true;
  unsigned life_ = 1;
  unsigned spell_ = 0;  // The status that every request gets.
  Link last_link_ = 0;
  Posts::Job last_job_ = 0;
  std::deque<Sort> waiting_;
  std::map<Posts::Job, Job> jobs_;
  std::map<Link, Socket> sockets_;
};

}  // namespace

void simulate_http(std::uint64_t seed) { HttpWorld(seed).run(); }

}  // namespace holdfast::front
