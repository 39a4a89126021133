// Makes each step a POST, and commits it with the response. Posts has the rules.
#include <fmt/compile.h>

#include "backend/backend.hpp"
#include "backend/http_reader.hpp"
#include "backend/posts.hpp"
#include "backend/push_port.hpp"
#include "base/random.hpp"
#include "log.hpp"

namespace holdfast::front {
namespace {

class HttpBackend final : public Backend, Links::Owner, Posts::World {
 public:
  HttpBackend(Counter& counter, Links& links, const BackendSettings& settings)
      : counter_(counter),
        links_(links),
        settings_(settings),
        http_(settings.http.value()),
        store_(counter.steps().high_water().store),
        posts_(*this, settings.limits, random_id()) {
    if (http_.push_listen) push_port_.emplace(counter, links, *http_.push_listen);
  }

  [[nodiscard]] std::size_t room() const override { return posts_.room(); }
  [[nodiscard]] std::size_t in_flight() const override { return posts_.in_flight(); }
  [[nodiscard]] bool is_server_absent() const override { return posts_.is_server_absent(); }
  [[nodiscard]] Time due() const override { return posts_.due(); }

  void take(Counter::Fetched fetched) override {
    Step& step = fetched.step;
    if (target_of(step).empty()) return counter_.commit_soon(std::move(step));
    const Posts::Job job = step.number();
    jobs_.emplace(job, Job{std::move(step), fetched.arrived, fetched.peer});
    posts_.add(job);
  }

  void advance(Time now, bool is_held) override {
    posts_.hold(is_held);
    posts_.advance(now);
  }

 private:
  struct Job {
    Step step;
    Time arrived;
    std::optional<Address> peer;
  };

  [[nodiscard]] const std::string& target_of(const Step& step) const {
    if (step.kind() == Step::Kind::message) return http_.message;
    return step.kind() == Step::Kind::opened ? http_.opened : http_.closed;
  }

  // The store's id and the connection's number are both random, and both outlive the process.
  [[nodiscard]] std::string key_of(const Step& step) const {
    const std::string event = step.kind() == Step::Kind::message  ? std::to_string(step.sequence())
                              : step.kind() == Step::Kind::opened ? "opened"
                                                                  : "closed";
    return fmt::format(FMT_COMPILE("{:016x}-{}-{}"), store_, step.connection(), event);
  }

  Link dial() override { return links_.dial(*this); }

  void close(Link link) override {
    links_.close(link);
    readers_.erase(link);
  }

  void post(Link link, Posts::Job id) override {
    const auto& [step, arrived, peer] = jobs_.at(id);
    const std::string_view body = step.kind() == Step::Kind::message ? step.body() : "";
    links_.write(link,
                 fmt::format(FMT_COMPILE("POST {} HTTP/1.1\r\nHost: {}\r\nIdempotency-Key: {}\r\n"
                                         "Holdfast-Terminal: {}\r\nHoldfast-Peer: {}\r\n"
                                         "Holdfast-Age-Ms: {}\r\n"
                                         "Content-Type: application/octet-stream\r\n"
                                         "Content-Length: {}\r\n\r\n"),
                             target_of(step), http_.host, key_of(step), step.connection(),
                             peer ? peer->to_string() : "unknown",
                             (Clock::now() - arrived) / std::chrono::milliseconds(1), body.size()));
    links_.write(link, body);
  }

  void give_up(Posts::Job id, unsigned status) override {
    Step step = std::move(jobs_.extract(id).mapped().step);
    log("keeping {} for the operator: {}", key_of(step),
        status == 0 ? "the server did not answer" : fmt::format("the server said {}", status));
    keep_request(std::move(step), "failed");
  }

  void keep_request(Step step, std::string_view what) {
    Counter::Ending ending;
    if (step.kind() == Step::Kind::message) {
      keep(step, what, step.bytes());
      ending.output = settings_.dialect.fallback_for(step.bytes());
    } else {
      keep(step, what, step.kind() == Step::Kind::opened ? "opened" : "closed");
    }
    counter_.commit_soon(std::move(step), std::move(ending));
  }

  void on_connected(Link link, Time now) override {
    readers_.try_emplace(link, HttpReader::Reads::responses, Framing::kDefaultLimit);
    posts_.connected(link, now);
  }

  std::size_t on_input(Link link, std::string_view input, Time now) override {
    std::string_view rest = input;
    try {
      // Some servers announce that they close an idle connection with a 408.
      if (!posts_.awaits_response(link)) return drop(link, now), 0;
      if (auto response = readers_.at(link).read(rest)) {
        // Bytes that nothing has asked for must not pass for the next response.
        response->keeps_alive = response->keeps_alive && rest.empty();
        settle(link, *response, now);
      }
    } catch (const BadHttp& error) {
      log("the server's response cannot be read: {}", error.what());
      drop(link, now);
    }
    return input.size() - rest.size();
  }

  void on_end(Link link, bool is_orderly, Time now) override {
    const bool may_be_whole = is_orderly && posts_.awaits_response(link);
    const auto response = may_be_whole ? readers_.at(link).read_end() : std::nullopt;
    response ? settle(link, *response, now) : drop(link, now);
  }

  void drop(Link link, Time now) {
    close(link);
    posts_.ended(link, now);
  }

  void settle(Link link, const HttpMessage& response, Time now) {
    const auto id = posts_.responded(link, response.status, response.keeps_alive, now);
    if (!id) return;
    Step step = std::move(jobs_.extract(*id).mapped().step);
    const bool has_reply = response.status == 200 || !response.body.empty();
    Counter::Ending ending;
    try {
      if (has_reply && step.kind() != Step::Kind::closed) {
        ending.output = settings_.dialect.frame_reply(step.bytes(), response.body,
                                                      settings_.framing_of(step.endpoint()));
      }
    } catch (const std::invalid_argument& error) {
      log("keeping {} and its reply for the operator: {}", key_of(step), error.what());
      keep(step, "unfit-reply", response.body);
      return keep_request(std::move(step), "handled");
    }
    counter_.commit_soon(std::move(step), std::move(ending));
  }

  Counter& counter_;
  Links& links_;
  const BackendSettings& settings_;
  const HttpSettings& http_;
  const std::uint64_t store_;
  Posts posts_;
  std::optional<PushPort> push_port_;
  std::unordered_map<Posts::Job, Job> jobs_;
  std::unordered_map<Link, HttpReader> readers_;
};

}  // namespace

std::unique_ptr<Backend> make_http_backend(Counter& counter, Links& links, const Config& config) {
  return std::make_unique<HttpBackend>(counter, links, config.backend.value());
}

}  // namespace holdfast::front
