#include "run/liaison.hpp"

#include <stdexcept>

#include "rig/cores.hpp"

namespace drill {
namespace {

// A site must hear of a return before the new gateway's first reply has crossed its link.
constexpr Nanos kPeriod = 4 * kMillisecond;

template <typename Visit>
void for_each_count(const Scenario& scenario, Board& board, const Visit& visit) {
  for (ClassTally& tally : std::span(board.classes).first(scenario.classes.size())) {
    for (Counter* count :
         {&tally.replies, &tally.bytes_in, &tally.bytes_out, &tally.connections, &tally.open,
          &tally.waiting, &tally.finished, tally.open_at.data(), tally.finished_at.data()}) {
      visit(*count);
    }
  }
}

Json identity(const Scenario& scenario, const Part& part) {
  return {part.index, scenario.sessions(), scenario.classes.size(), scenario.faults.size()};
}

}  // namespace

Liaison::Liaison(const Scenario& scenario, const Part& part, Board& board, FirstError& error)
    : scenario_(scenario),
      part_(part),
      board_(board),
      channel_(part.meet()),
      thread_([this, &error](const std::stop_token& stop) {
        run_first();
        error.catch_from([&] { run(stop); });
      }) {}

void Liaison::run(const std::stop_token& stop) {
  const auto hear = [&](Channel::Message text) { take(Json::parse(text)); };
  for (Nanos next = 0; !stop.stop_requested(); channel_.await(next)) {
    if (!channel_.receive(hear)) {
      const std::scoped_lock lock(mutex_);
      gone_ = true;
      if (reported_) return;
      throw std::runtime_error(part_.has_hosts() ? "the site has gone" : "the host has gone");
    }
    if (now() < next) continue;
    next = now() + kPeriod;
    const std::string text = news().dump(-1, ' ', false, Json::error_handler_t::replace);
    channel_.send({reinterpret_cast<const std::uint8_t*>(text.data()), text.size()});
    channel_.flush();
  }
}

Json Liaison::news() {
  Json news{{"run", identity(scenario_, part_)}, {"time", now()}};
  if (!part_.has_hosts()) {
    for_each_count(scenario_, board_,
                   [&](const Counter& count) { news["counts"].push_back(count.load()); });
    return news;
  }
  news["may_connect"] = board_.may_connect.load();
  news["started"] = board_.start != 0;
  news["stopped"] = board_.stop != 0;
  news["first_fault"] = board_.first_fault.load();
  news["marks"] = Json::array();
  for (const Mark& mark : std::span(board_.marks).first(board_.mark_count)) {
    if (mark.began != 0) news["marks"].push_back({mark.began.load(), mark.back.load()});
  }
  const std::scoped_lock lock(mutex_);
  if (!report_.is_null() && !std::exchange(reported_, true)) news["report"] = report_;
  return news;
}

void Liaison::take(const Json& news) {
  if (news.at("run") != identity(scenario_, part_)) {
    throw std::runtime_error("host and site differ in their scenario, --scale or --index");
  }
  if (part_.has_hosts()) {
    auto next = news.at("counts").begin();
    return for_each_count(scenario_, board_,
                          [&](Counter& count) { count = (next++)->get<std::int64_t>(); });
  }
  const std::scoped_lock lock(mutex_);
  clock_.note(news.at("time"), now());
  board_.may_connect = news.at("may_connect").get<bool>();
  if (board_.first_fault == 0) board_.first_fault = clock_.to_own(news.at("first_fault"));
  take_marks(news.at("marks"));
  started_ = news.at("started").get<bool>();
  stopped_ = news.at("stopped").get<bool>();
  if (!news.contains("report")) return;
  report_ = news["report"];
  reported_ = true;
}

void Liaison::take_marks(const Json& marks) {
  for (std::size_t index = 0; index < marks.size(); ++index) {
    if (index == board_.mark_count) board_.begin_mark(clock_.to_own(marks[index][0]));
    Mark& mark = board_.marks.at(index);
    const Nanos back = clock_.to_own(marks[index][1]);
    if (mark.back == 0 && back != 0) mark.note_return(0, std::max<Nanos>(back, mark.began));
  }
}

void Liaison::deliver(const Json& report) {
  {
    const std::scoped_lock lock(mutex_);
    report_ = report;
  }
  wait_until(kNever, [&] { return gone_.load(); });
}

void Liaison::await_start() const {
  wait_until(kNever, [&] { return started_.load(); }, kMillisecond);
}

void Liaison::await_stop() const {
  wait_until(kNever, [&] { return stopped_.load(); });
}

Json Liaison::await_report() const {
  wait_until(kNever, [&] {
    const std::scoped_lock lock(mutex_);
    return reported_;
  });
  return report_;
}

Nanos Liaison::to_own(Nanos hosts_time) const {
  const std::scoped_lock lock(mutex_);
  return clock_.to_own(hosts_time);
}

}  // namespace drill
