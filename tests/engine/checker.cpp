#include "checker.hpp"

#include <algorithm>
#include <ranges>

#include "holdfast/error.hpp"

namespace holdfast::simulated {
namespace {

using engine::Kind;

std::vector<std::string_view> messages_in(std::string_view bytes) {
  std::vector<std::string_view> messages;
  while (const std::size_t size = bytes.find('\n') + 1) {
    messages.push_back(bytes.substr(0, size));
    bytes.remove_prefix(size);
  }
  return messages;
}

std::size_t number_in(const engine::Rows& rows, std::string_view key) {
  const auto* const row = rows.find(key);
  return row == nullptr ? 0 : std::stoul(std::string(row->value));
}

bool is_poison(std::string_view bytes) { return bytes.find('!') != std::string_view::npos; }

}  // namespace

bool Checker::has(std::uint64_t session, Kind kind, std::uint64_t sequence) const {
  const engine::EventId event{engine::Subject::session(session), kind, sequence};
  return std::ranges::count(history_, event, &Commit::event) > 0;
}

void Checker::committed(Commit commit) {
  const auto& [subject, kind, sequence] = commit.event;
  trace("commits kind {} of {}, number {}: {:?}", static_cast<int>(kind), subject.id, sequence,
        commit.text.substr(0, 20));
  if (kind == Kind::opened || (kind >= Kind::ended && kind <= Kind::due)) {
    require(std::ranges::count(history_, commit.event, &Commit::event) == 0 &&
                (commit.stale || !ever_released_.contains(commit.event)),
            "twice: event {} of {} was committed again", sequence, subject.id);
  }
  if (subject.type == engine::Subject::Type::session) check_order(commit);
  if (kind == Kind::due && !commit.stale) check_time_out(commit);
  // An abort does not wait for the disk, so a crash can undo the rest of its commit.
  if (kind == Kind::message && commit.text.starts_with('a')) aborted_.insert(subject.id);
  if (commit.closed != 0) {
    commit.owed =
        sequence_at(commit.closed, network_.connections.at(commit.closed).acknowledged) - 1;
  }
  history_.push_back(std::move(commit));
}

void Checker::check_order(const Commit& commit) const {
  const auto& [subject, kind, sequence] = commit.event;
  const Connection& peer = network_.connections.at(subject.id);
  require(kind == Kind::opened || has(peer.id, Kind::opened), "order: {} was not opened", peer.id);
  require(!has(peer.id, Kind::closed), "order: {} had an event after its close", peer.id);
  require(kind != Kind::closed || peer.error, "order: {} was closed while it lasted", peer.id);
  const auto messages = messages_in(peer.sent);
  if (kind == Kind::message) {
    require(sequence - 1 < messages.size() && messages[sequence - 1] == commit.text,
            "bytes: message {} of {} is not what was sent", sequence, peer.id);
  }
  if (kind == Kind::message && peer.sender) {
    check_redials(peer, messages[sequence - 1].end() - std::string_view(peer.sent).begin());
  }
}

// The message that ends at that offset is being committed.
void Checker::check_redials(const Connection& peer, std::uint64_t end) const {
  for (const Commit& each : history_) {
    if (each.event.kind != Kind::message || each.event.subject.id <= peer.id) continue;
    const Sender& later = *network_.connections.at(each.event.subject.id).sender;
    require(peer.upstream || later.name().peer != peer.sender->name().peer ||
                later.opened_at() <= peer.sender->plain_arrival(end),
            "redial: {} went ahead of input that {} had written before", later.name().id, peer.id);
  }
}

// Time-outs wait only 5 s for a terminal whose input stands behind a full backlog of records.
bool Checker::has_outwaited_a_terminal() const {
  return std::ranges::any_of(network_.connections | std::views::values, [&](const auto& peer) {
    if (!peer.sender || peer.upstream) return false;
    return std::ranges::any_of(peer.arrivals, [&](const auto& arrival) {
      const std::uint64_t whole = sequence_at(peer.id, arrival.first) - 1;
      return arrival.second <= machine::now() - 5s && whole > 0 && !has(peer.id, Kind::closed) &&
             !has(peer.id, Kind::message, whole);
    });
  });
}

bool Checker::may_be_in_doubt(Time deadline) const {
  return network_.doubt_time > 0s &&
         (deadline < held_up_at_ + network_.doubt_time + 1s || is_stalled());
}

void Checker::given(const engine::Event& event) const {
  if (machine::now() >= held_up_at_ + network_.doubt_time) return;
  const Kind kind = event.id.kind;
  const bool is_input = kind == Kind::message || kind == Kind::input;
  const bool may_pass =
      kind == Kind::timer || kind == Kind::due || (is_input && !event.from_upstream);
  require((event.may_overtake || !may_pass) && (event.overtaken || !is_input),
          "no doubt: an event of {} just after a hold-up lacks a mark", event.id.subject.id);
}

void Checker::check_time_out(const Commit& commit) const {
  if (const auto left = requests_left_.find(commit.text); left != requests_left_.end()) {
    require(machine::now() - left->second >= kPaymentTimeOut - 250ms,
            "hasty time-out: the issuer did not get its time for {}", commit.text);
  }
  if (commit.may_overtake) {
    const auto may_have_blocked = [](const Connection& peer) {
      return peer.upstream && peer.sender && peer.sender->may_have_blocked();
    };
    require(options_.order_limit > 0s || !first_crashes_.empty() || !throwers_.empty() ||
                has_outwaited_a_terminal() || may_be_in_doubt(commit.deadline) ||
                std::ranges::any_of(network_.connections | std::views::values, may_have_blocked),
            "needless mark: {} could have waited for all input", commit.text);
    // Nothing else ends the wait for an upstream.
    const auto has_failed = [&](const Connection& peer) {
      return peer.upstream && (first_crashes_.contains(peer.id) || throwers_.contains(peer.id));
    };
    if (options_.order_limit > 0s ||
        std::ranges::any_of(network_.connections | std::views::values, has_failed))
      return;
  }
  const std::string answer = "=" + commit.text + "\n";
  for (const Connection& peer : network_.connections | std::views::values) {
    const std::size_t at = peer.written().find(answer);
    if (at == std::string::npos || (peer.error && peer.acknowledged < at + answer.size())) continue;
    // What follows a message that has cost the link is never handled.
    if (throwers_.contains(peer.id) || (!options_.framing && is_poison(peer.sent.substr(0, at))))
      continue;
    const std::size_t end = at + answer.size();
    const Time came =
        peer.sender ? peer.sender->plain_arrival(end) : peer.arrivals.lower_bound(end)->second;
    require(came >= commit.deadline, "overtaken: {} timed out although it was answered in time",
            commit.text);
  }
}

void Checker::crashed(const engine::EventId& cause) {
  first_crashes_.emplace(cause.subject.id, machine::now());
  if (early_tries_.erase(cause) > 0) return;
  // Two set it aside, and four follow its pauses. A step's first changes nothing about its company.
  const int most = options_.has_steps() ? 7 : 6;
  require(++crashes_[cause] <= most, "crash loop: message {} of {} has ended too many processes",
          cause.sequence, cause.subject.id);
}

void Checker::delivered(const engine::Event& event) {
  if (event.id.kind != Kind::message || has_lost()) return;
  require(event.deliveries == ++deliveries_[event.id], "count: message {} of {} has the wrong one",
          event.id.sequence, event.id.subject.id);
}

void Checker::listed(std::uint64_t session, const std::vector<std::string>& unacknowledged) const {
  std::string all;
  for (const std::string& each : unacknowledged) all += each;
  const std::string sent = committed_for(session);
  require(sent.ends_with(all) &&
              network_.connections.at(session).received.size() + all.size() >= sent.size(),
          "unlisted: the close of {} does not say what it never got", session);
}

std::uint64_t Checker::sequence_at(std::uint64_t session, std::uint64_t offset) const {
  return 1 + messages_in(std::string_view(network_.connections.at(session).sent).substr(0, offset))
                 .size();
}

void Checker::batch_has_started() {
  batched_ = history_.size();
  batch_started_at_ = machine::now();
}

void Checker::batch_is_released() {
  if (is_stalled()) held_up_at_ = machine::now();
  batch_started_at_ = kNever;
  for (; released_ < batched_; ++released_) {
    ever_released_.insert(history_[released_].event);
    requests_left_.emplace(history_[released_].began_payment, machine::now());
  }
}

void Checker::started(const History& before, const engine::Rows& rows, bool loss_was_accepted) {
  if (std::exchange(started_at_, machine::now()) != kNever) held_up_at_ = machine::now();
  batch_started_at_ = kNever;
  batched_ = number_in(rows, kCommitsRow);
  require(batched_ <= before.size(), "invented: the store has commits that were never made");
  require(batched_ >= released_ || loss_was_accepted,
          "rolled back: a store serves without {} released commits", released_ - batched_);
  history_ = History(before.begin(), before.begin() + static_cast<std::ptrdiff_t>(batched_));
  released_ = std::min(released_, batched_);
  requests_left_.clear();
  for (Commit& commit : history_) commit.began_payment.clear();
  const auto& connections = network_.connections;
  process_ = {history_.size(), connections.empty() ? 0 : connections.rbegin()->first, {}};
  if (loss_was_accepted) lost_through_ = process_.newest_session;
}

void Checker::threw(std::uint64_t session) {
  throwers_.insert(session);
  if (session <= process_.newest_session) process_.witnesses.insert(session);
}

void Checker::gave_up() const {
  std::set<std::uint64_t> served;
  for (const Commit& commit : std::span(history_).subspan(process_.first_commit)) {
    const std::uint64_t id = commit.event.subject.id;
    if (commit.event.kind == Kind::message && !network_.connections.at(id).upstream)
      served.insert(id);
  }
  require(process_.witnesses.size() > std::max<std::size_t>(3, served.size()),
          "unfit: a release gave up although {} stored sessions threw and {} were served",
          process_.witnesses.size(), served.size());
}

// The limit that Connection::close() states for a handler without on_close.
bool Checker::has_overrun_a_close(const Connection& peer, const engine::Rows& rows) const {
  if (options_.has_steps() || options_.takes_input_at_close) return false;
  const auto* const kept = rows.find(fmt::format("holdfast/undelivered/{}/input", peer.id));
  return std::ranges::find(history_, peer.id, &Commit::closed) != history_.end() &&
         kept != nullptr &&
         kept->value.size() >= std::min<std::size_t>(options_.max_input, 16'384) &&
         (peer.received == committed_for(peer.id) || peer.reads_up_to <= peer.received.size());
}

void Checker::ended(const engine::Rows& rows) const {
  for (const Connection& peer : network_.connections | std::views::values) {
    if (peer.id <= lost_through_) continue;
    require(peer.error != Errc::stale_store &&
                (peer.error != Errc::aborted || aborted_.contains(peer.id) ||
                 throwers_.contains(peer.id) || has_overrun_a_close(peer, rows) ||
                 ((!peer.upstream || !options_.framing) && is_poison(peer.sent))),
            "lost session: {} was reset for no fault of its own", peer.id);
    require(has(peer.id, Kind::opened) == has(peer.id, Kind::closed),
            "unfinished: {} was never closed", peer.id);
    const auto crash = first_crashes_.find(peer.id);
    require(
        peer.upstream || crash == first_crashes_.end() || peer.given_up_at >= crash->second + 15min,
        "hasty reset: {} was given up before a rollback had had its time", peer.id);
    check_messages(peer, rows);
    check_output(peer);
  }
  check_records();
  require(rows.list(kPaymentRows).empty(), "unfinished: a payment never timed out");
  require(std::cmp_equal(number_in(rows, kCounterRow),
                         std::ranges::count_if(history_, &Commit::counted)),
          "conflict: an update of the counter was lost");
}

void Checker::check_messages(const Connection& peer, const engine::Rows& rows) const {
  const auto close = std::ranges::find(history_, peer.id, &Commit::closed);
  const auto own_rows = rows.list(fmt::format("holdfast/undelivered/{}/", peer.id));
  const auto* const input = rows.find(fmt::format("holdfast/undelivered/{}/input", peer.id));
  std::string_view unframed = input != nullptr && options_.has_steps() ? input->value : "";
  std::uint64_t sequence = 0;
  for (const auto message : messages_in(std::string_view(peer.sent).substr(0, peer.acknowledged))) {
    const bool handled = has(peer.id, Kind::message, ++sequence);
    const auto* kept = rows.find(fmt::format("holdfast/undelivered/{}/{:020}", peer.id, sequence));
    // A handler's rows have all the input that was left.
    const bool is_in_a_row = std::ranges::any_of(own_rows, [&](const engine::Rows::Row* row) {
      return row->value.find(message) != std::string_view::npos;
    });
    const bool is_kept = options_.has_steps() ? kept != nullptr : is_in_a_row && !handled;
    const bool is_cut_off = close != history_.end() && !close->spared.contains(sequence);
    if (is_cut_off && !handled && !is_kept && unframed.starts_with(message)) {
      unframed.remove_prefix(message.size());
      continue;
    }
    require(handled || is_kept || (is_cut_off && sequence > close->owed),
            "lost message: number {} of {} was acknowledged and never handled", sequence, peer.id);
    const bool link_goes_on = peer.upstream && options_.framing && !throwers_.contains(peer.id);
    const bool may_be_kept =
        !handled && (is_cut_off || is_poison(link_goes_on ? message : peer.sent));
    require(!is_kept || (may_be_kept && (!options_.has_steps() || kept->value == message)),
            "undelivered: message {} of {} was kept without cause", sequence, peer.id);
  }
}

std::string Checker::committed_for(std::uint64_t session) const {
  std::string sent;
  for (const Commit& commit : history_) {
    for (const auto& [receiver, bytes] : commit.sent) sent += receiver == session ? bytes : "";
  }
  return sent;
}

void Checker::check_output(const Connection& peer) const {
  const std::string sent = committed_for(peer.id);
  require(peer.received_fin ? sent == peer.received : sent.starts_with(peer.received),
          "bytes: {} did not get what was committed for it", peer.id);
}

void Checker::check_records() const {
  std::multiset<std::string> forwarded;
  for (const Commit& each : history_)
    forwarded.insert(each.forwarded.begin(), each.forwarded.end());
  for (const Commit& commit : history_) {
    for (const std::string& record : commit.appended) {
      const std::size_t count = forwarded.count(record) + back_end_.count(record);
      require(count > 0, "lost record: the reader never kept {}", record);
      require(count < 2, "twice: the reader forwarded {} again", record);
    }
  }
}

}  // namespace holdfast::simulated
