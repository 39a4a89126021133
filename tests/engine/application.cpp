#include "application.hpp"

#include <algorithm>

namespace holdfast::simulated {
namespace {

using engine::Kind;

constexpr std::string_view kIssuerRow = "issuer";

}  // namespace

void Application::run() {
  for (;;) {
    const Time now = machine::now();
    if (due() <= now) {
      const auto first = std::ranges::min_element(steps_, {}, &Step::ends);
      end(*first);
      steps_.erase(first);
    } else if (const auto event = engine_.take(now)) {
      steps_.push_back(begin(*event));
    } else if (!engine_.read(now)) {
      return;
    }
  }
}

Time Application::due() const {
  return steps_.empty() ? kNever : std::ranges::min_element(steps_, {}, &Step::ends)->ends;
}

Application::Step Application::begin(const engine::Event& event) {
  const std::uint64_t id = event.id.subject.id;
  const Duration longest = habits_.longest_step / (dice_.one_in(8) ? 1 : 100);
  Step step{.claim = event,
            .commit = {.event = event.id, .text = std::string(event.bytes), .stale = event.stale},
            .ends = machine::now() + dice_.up_to(longest)};
  checker_.given(event);
  if (engine_.options().has_steps()) {
    checker_.delivered(event);
  } else if (event.id.kind == Kind::input) {
    name_message(step);
  }
  switch (step.commit.event.kind) {
    case Kind::closed:
      if (engine_.options().has_steps()) checker_.listed(id, engine_.find(id)->unacknowledged());
      break;
    case Kind::opened:
      if (event.from_upstream) step.transaction.put(kIssuerRow, std::to_string(id));
      break;
    case Kind::message:
      handle(step);
      break;
    case Kind::ended:
      step.commit.closed = id;
      break;
    case Kind::timer:
      step.commit.sent.emplace_back(id, "timer\n");
      break;
    case Kind::due:
      step.commit.sent.emplace_back(std::stoul(step.commit.text), "declined\n");
      step.commit.text = event.key;
      step.commit.deadline = event.since;
      step.commit.may_overtake = event.may_overtake;
      break;
    case Kind::records:
      read_records(event, step);
      break;
    default:
      break;
  }
  return step;
}

// A handler without a framing finds the message by itself.
void Application::name_message(Step& step) {
  Commit& commit = step.commit;
  const std::uint64_t id = commit.event.subject.id;
  commit.text.resize(commit.text.find('\n') + 1);
  if (commit.text.empty()) return;
  step.transaction.consume(commit.text.size());
  commit.event.kind = Kind::message;
  commit.event.sequence = checker_.sequence_at(id, engine_.find(id)->line().consumed());
}

void Application::handle(Step& step) {
  Commit& commit = step.commit;
  const std::uint64_t id = commit.event.subject.id;
  const std::string name = fmt::format("{}.{}", id, commit.event.sequence);
  switch (commit.text.front()) {
    case 'p':
      if (const auto* const issuer = get(step, kIssuerRow)) {
        commit.began_payment = std::string(kPaymentRows) + name;
        step.transaction.put(commit.began_payment, std::to_string(id), kPaymentTimeOut);
        commit.sent.emplace_back(std::stoul(std::string(issuer->value)),
                                 commit.began_payment + "\n");
      }
      break;
    case '=':
      if (const auto* const payment = get(step, commit.text.substr(1, commit.text.size() - 2))) {
        step.transaction.erase(payment->key);
        commit.sent.emplace_back(std::stoul(std::string(payment->value)), "approved\n");
      }
      break;
    case 'n': {
      const auto* const counter = get(step, kCounterRow);
      const std::size_t count = counter != nullptr ? std::stoul(std::string(counter->value)) : 0;
      step.transaction.put(kCounterRow, std::to_string(count + 1));
      commit.counted = true;
      break;
    }
    case 'r':
      step.transaction.append_record(id, commit.appended.emplace_back(name));
      break;
    case 't':
      step.transaction.set_timer(id, dice_.up_to(2s));
      break;
    case 'a':
    case 'c':
      commit.closed = id;
      break;
    case 'k':
      commit.closed = std::stoul(commit.text.substr(1));
      break;
    default:
      step.transaction.set_state(id, name);
      // A reply that is made twice differs.
      commit.sent.emplace_back(id, fmt::format("{} {}\n", name, dice_.below(1'000'000)));
  }
}

void Application::read_records(const engine::Event& event, Step& step) {
  for (const Record& record : event.records) {
    require(!record.damaged || checker_.has_lost(), "damage: a record on a sound disk has some");
    step.commit.forwarded.emplace_back(record.bytes);
  }
  step.transaction.consume(event.records.size());
}

const engine::Rows::Row* Application::get(Step& step, std::string_view key) {
  const auto* const row = engine_.rows().find(key);
  step.transaction.rely_on(key, row != nullptr ? row->id : 0);
  return row;
}

void Application::end(Step& step) {
  auto& [claim, transaction, commit, ends] = step;
  const Time now = machine::now();
  const bool reads_records = commit.event.kind == Kind::records;
  const bool is_message = commit.event.kind == Kind::message;
  if (is_message && commit.text.front() == '!' && habits_.has_bug) {
    if (habits_.bug_throws) {
      checker_.threw(commit.event.subject.id);
      return engine_.fail(claim, "the bug", now);
    }
    checker_.crashed(commit.event);
    throw Crash(claim);
  }
  if ((engine_.options().has_steps() && dice_.one_in(30)) ||
      (reads_records && now < habits_.back_end_returns)) {
    engine_.roll_back(claim, transaction, now);
    return engine_.thread_went_on(claim.id);
  }
  if (reads_records && !habits_.forwards_records) {
    for (std::string& record : commit.forwarded) checker_.back_end_has(std::move(record));
    engine_.commit(claim, transaction, now);
    return;
  }

  std::erase_if(commit.sent,
                [&](const auto& each) { return !engine_.reserve(step.transaction, each.first); });
  for (const auto& [session, bytes] : commit.sent) transaction.send(session, bytes);
  const bool aborts = is_message && commit.text.front() == 'a';
  aborts ? transaction.abort(commit.closed) : transaction.close(commit.closed);
  for (const Step& other : steps_) {
    const engine::EventId& event = other.commit.event;
    if (event.subject.id == commit.closed) commit.spared.insert(event.sequence);
  }
  transaction.put(kCommitsRow, std::to_string(checker_.history().size() + 1));
  if (engine_.commit(claim, transaction, now)) checker_.committed(std::move(commit));
}

}  // namespace holdfast::simulated
