// The rules of the HTTP back end: which request goes on which connection, what is repeated, and
// what is given up. It does no I/O. See journal/back-ends.md.
#pragma once

#include <deque>
#include <optional>
#include <set>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "backend/dialler.hpp"

namespace holdfast::front {

class Posts {
 public:
  using Job = std::uint64_t;

  // Steps come seldom in a recovery, and a link must not stand idle until the next do.
  static constexpr std::size_t kJobsForALink = 4;
  // Requests that wait to be repeated leave room for others, up to so many.
  static constexpr std::size_t kMostResting = 1024;
  // Errors that every request gets say nothing about one of them, until they have lasted this long.
  static constexpr Duration kPatience = std::chrono::minutes(1);

  class World : public Wires {
   public:
    virtual void post(Link link, Job job) = 0;
    // `status` is that of the last response, or zero if the last try had none.
    virtual void give_up(Job job, unsigned status) = 0;

   protected:
    ~World() = default;
  };

  Posts(World& world, Limits limits, std::uint64_t seed)
      : world_(world), limits_(limits), dialler_(world), pauses_(seed) {}

  [[nodiscard]] std::size_t room() const;
  [[nodiscard]] std::size_t in_flight() const { return posted_.size(); }
  [[nodiscard]] bool is_server_absent() const { return dialler_.is_absent(); }
  [[nodiscard]] bool awaits_response(Link link) const { return posted_.contains(link); }
  [[nodiscard]] Time due() const;

  void add(Job job);
  // While it is held, nothing is sent.
  void hold(bool held) { is_held_ = held; }
  void connected(Link link, Time now);
  // The link is closed already.
  void ended(Link link, Time now);
  // Gives the job if this response settles it.
  std::optional<Job> responded(Link link, unsigned status, bool keeps_alive, Time now);
  void advance(Time now);

 private:
  enum class Failure : std::uint8_t {
    broken,  // The connection ended, perhaps because this request killed the server.
    busy,    // The server, or a proxy in front of it, says or shows that it cannot answer now.
    error,
    rejected,  // The server finds fault with the message itself.
  };
  struct Tries {
    unsigned failures = 0;
    unsigned counted = 0;
    unsigned breaks = 0;
    std::uint64_t successes_seen = 0;  // At its last failure, or else at its arrival.
    Time first_error = kNever;
  };
  struct Posted {
    Job job = 0;
    Time deadline;
  };

  static Failure failure_of(unsigned status);
  [[nodiscard]] bool wants_a_link() const;
  void post(Link link, Time now);
  Job take_back(Link link);
  void fail(Job job, Failure failure, unsigned status, Time now);
  void spread_out(Time now);

  World& world_;
  const Limits limits_;
  Dialler dialler_;
  Pauses pauses_;
  bool is_held_ = false;
  std::uint64_t successes_ = 0;
  std::unordered_map<Job, Tries> jobs_;
  std::deque<Job> ready_;
  std::set<std::pair<Time, Job>> resting_;
  std::unordered_map<Link, Posted> posted_;
  std::set<std::pair<Time, Link>> deadlines_;
  std::vector<Link> idle_;  // The last is the least likely to have been closed by the server.
};

}  // namespace holdfast::front
