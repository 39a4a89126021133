#include "server/steps/step_handler.hpp"

#include <algorithm>

#include "server/loop.hpp"
#include "server/moment.hpp"
#include "server/server_impl.hpp"
#include "server/undelivered.hpp"

namespace holdfast::server {
namespace {

using namespace std::chrono_literals;
using Kind = Step::Kind;

// A connection's window closes once this much waits behind the messages that may be out.
constexpr std::size_t kWaitingMessages = 256;
constexpr std::size_t kWaitingBytes = std::size_t{256} << 10;
// A message that was never durable comes again within this time, if it does at all.
constexpr auto kNotesKept = 5min;

// The key of a row that holds a message. It is big-endian, so that such rows are in order.
struct MessageKey {
  std::uint64_t connection;
  std::uint64_t sequence;
};

// The row's value is this, and then the message.
struct MessageHead {
  std::int64_t arrived_ms;
  std::uint32_t body_offset;
  std::uint32_t body_size;
};

std::string message_key(std::uint64_t connection, std::uint64_t sequence) {
  return stored_key(KeySpace::message,
                    store::bytes_of(MessageKey{htobe64(connection), htobe64(sequence)}));
}

MessageKey key_of(const StoredRow& row) {
  const auto key = store::load<MessageKey>(row.key());
  return {be64toh(key.connection), be64toh(key.sequence)};
}

void set_content(Step::Impl& step, std::string_view content) {
  step.content = content;
  step.bytes = step.body = step.content.data();
  step.size = step.body_size = content.size();
}

}  // namespace

Handler StepHandler::handler() {
  return {
      .on_message = [this](Connection& connection,
                           const Frame& frame) { on_message(peer_of(connection), frame); },
      .on_open = [this](Connection& connection) { peer_of(connection); },
      .on_resume = [this](Connection& connection) { peer_of(connection); },
      .on_end = [this](Connection& connection) { make_step(Kind::ended, &peer_of(connection)); },
      .on_close = [this](Connection& connection,
                         std::error_code) { on_close(peer_of(connection)); },
      .on_start = [this](Server&) { on_start(); },
      .on_log = queue_.step_options_.on_log,
  };
}

void StepHandler::attach(Context& context) {
  context_ = &context;
  most_pending_bytes_ = memory_budget(context.options) / 2;
  forget_notes_at_ = context.now + kNotesKept;
  if (const StoredRow* const row = context.table.find(stored_key(KeySpace::number))) {
    reserved_numbers_ = store::load<std::uint64_t>(row->value());
  }
  const Lock lock(queue_.mutex_);
  queue_.notes_.emplace(Server::Impl::of(context.server).loop->directory());
  queue_.next_number_ = reserved_numbers_;
  queue_.upstreams_.resize(context.options.upstreams.size());
}

void StepHandler::detach() noexcept {
  const Lock lock(queue_.mutex_);
  stop_serving(true);
}

// REQUIRES: the lock.
void StepHandler::stop_serving(bool failed) {
  if (queue_.serving()) queue_.notes_->note_stop(failed);
  queue_.table_ = nullptr;
  queue_.loop_sleeps_ = false;
}

// The messages of a session that was stale or damaged may have been handled, or may follow a gap.
void StepHandler::keep_orphans() {
  RowTable& table = context_->table;
  std::map<std::uint64_t, std::size_t> counts;
  for (const StoredRow* row : table.list(stored_key(KeySpace::message))) {
    const auto [connection, sequence] = key_of(*row);
    if (context_->find(connection) != nullptr) continue;
    table.insert(undelivered_message_key(connection, sequence),
                 row->value().substr(sizeof(MessageHead)));
    table.erase(message_key(connection, sequence));
    ++counts[connection];
  }
  for (const auto& [connection, count] : counts) {
    log("{} messages of a stale or damaged session are kept under {}", count,
        undelivered_prefix(connection));
  }
}

void StepHandler::on_start() {
  keep_orphans();
  ConnectionNotes::erase_orphans(*context_);
}

StepPeer& StepHandler::peer_of(Connection& connection) {
  const auto found = queue_.peers_.find(connection.id());
  if (found != queue_.peers_.end()) return found->second;
  Link& link = *context_->find(connection.id());
  Lock lock(queue_.mutex_);
  StepPeer& peer = queue_.peers_.try_emplace(link.id(), link, context_->table).first->second;
  describe(peer);
  if (peer.notes.needs_rows()) with_rows_.insert(&peer);
  lock.unlock();
  restore_steps(peer);
  return peer;
}

void StepHandler::describe(StepPeer& peer) {
  const Link& link = peer.notes.link();
  const Loop& loop = *Server::Impl::of(context_->server).loop;
  if (link.outbound()) {
    const std::size_t index = loop.upstreams().index_of(link);
    peer.upstream = static_cast<int>(index);
    if (loop.upstream(index) == &link) queue_.upstreams_[index] = link.id();
  }
  peer.framing = framing_for(queue_.options_, link.outbound());
  peer.phase = link.can_send() ? StepPeer::Phase::open : StepPeer::Phase::silent;
  // A close drops the messages that wait, so any that were stored after one had been given out.
  peer.broken = peer.notes.has(ConnectionNotes::kBroken);
  peer.known = peer.notes.has(ConnectionNotes::kOpened);
  peer.state = link.state();
}

// What follows a message that cannot be handled would have a gap. REQUIRES: the lock.
void StepHandler::break_off(StepPeer& peer, Errc reason, std::string_view why) {
  log("resetting {}: {}; its messages are kept under {}", peer.address.to_string(), why,
      undelivered_prefix(peer.notes.link().id()));
  peer.notes.link().end(reason);
  peer.notes.reach(ConnectionNotes::kBroken);
  peer.phase = std::max(peer.phase, StepPeer::Phase::silent);
  peer.broken = true;
}

void StepHandler::restore_steps(StepPeer& peer) {
  const Link& link = peer.notes.link();
  if (!peer.notes.has(ConnectionNotes::kOpened)) make_step(Kind::opened, &peer);
  const std::string prefix = message_key(link.id(), 0).substr(0, 1 + sizeof link.id());
  const std::vector<const StoredRow*> rows = context_->table.list(prefix);
  if (rows.size() != peer.notes.uncommitted() && !peer.broken) {
    const Lock lock(queue_.mutex_);
    break_off(peer, Errc::input_behind, "the store has lost one of its messages");
  }
  for (const StoredRow* row : rows) {
    const auto head = store::load<MessageHead>(row->value());
    const std::string_view message = row->value().substr(sizeof head);
    const auto arrival = row->saved.extras.find(store::kArrivalSection);
    Step::Impl& step = make_message(
        peer, key_of(*row).sequence, {message, message.substr(head.body_offset, head.body_size)},
        arrival != row->saved.extras.end() ? store::load<Moment>(arrival->second).time()
                                           : past_time(head.arrived_ms));
    step.row = message_key(step.connection, step.sequence);
  }
  if (!rows.empty()) peer.notes.link().ask_filter();
  peer.closed = link.peer_closed();
  if (link.saved().has(store::kEndDelivered) && !peer.notes.has(ConnectionNotes::kEnded)) {
    make_step(Kind::ended, &peer);
  }
}

Step::Impl& StepHandler::make_step(Kind kind, StepPeer* peer, std::uint64_t sequence) {
  Step::Impl& step = StepQueue::make_step(made_, spare_, kind);
  step.sequence = sequence;
  step.arrived = context_->now;
  due_ = kAtOnce;
  if (peer == nullptr) return step;
  step.peer = peer;
  step.connection = peer->notes.link().id();
  step.upstream = peer->upstream;
  step.may_repeat = peer->notes.link().may_repeat() ? 1 : 0;
  ++peer->pending;
  return step;
}

Step::Impl& StepHandler::make_message(StepPeer& peer, std::uint64_t sequence, const Frame& frame,
                                      Clock::time_point arrived) {
  Step::Impl& step = make_step(Kind::message, &peer, sequence);
  set_content(step, frame.message);
  step.body = step.content.data() + (frame.body.data() - frame.message.data());
  step.body_size = frame.body.size();
  peer.pending_bytes += step.size;
  pending_bytes_ += step.size;
  peer.arrivals.emplace(sequence, step.arrived = arrived);
  review_pause(peer);
  tell_link(peer);
  return step;
}

void StepHandler::tell_link(const StepPeer& peer) {
  peer.notes.link().note_steps(peer.arrivals.empty() ? kNever : peer.arrivals.begin()->second,
                               peer.set_aside > 0);
}

void StepHandler::on_peer_closed(const Link& link) {
  const auto found = queue_.peers_.find(link.id());
  if (found != queue_.peers_.end()) found->second.closed = true;
}

void StepHandler::on_message(StepPeer& peer, const Frame& frame) {
  Step::Impl& step =
      make_message(peer, peer.notes.next_sequence(), frame, peer.notes.link().arrival());
  // The zero window may have kept it with its sender since any time in the outage.
  if (step.arrived >= context_->started && peer.notes.link().reads_backlog()) {
    step.arrived = queue_.notes_->outage_began();
  }
  step.awaited = true;
  unsaved_.push_back(&step);
}

void StepHandler::save_message(Step::Impl& step) {
  const MessageHead head{
      to_ms(step.arrived),
      static_cast<std::uint32_t>(static_cast<const char*>(step.body) - step.content.data()),
      static_cast<std::uint32_t>(step.body_size)};
  step.row = message_key(step.connection, step.sequence);
  StoredRow& row =
      context_->table.insert(step.row, std::string(store::bytes_of(head)).append(step.content));
  const Moment arrival = Moment::of(step.arrived);
  row.saved.extras[store::kArrivalSection] = store::bytes_of(arrival);
}

// It goes on at half of what stopped it.
void StepHandler::review_pause(StepPeer& peer) const {
  const std::size_t scale = peer.paused ? 2 : 1;
  const std::size_t most_out = queue_.step_options_.per_connection;
  const bool has_enough =
      peer.pending > most_out && (scale * (peer.pending - most_out) >= kWaitingMessages ||
                                  scale * peer.pending_bytes >= kWaitingBytes);
  const bool pause = has_enough || (peer.pending_bytes > 0 && pending_bytes_ > most_pending_bytes_);
  if (pause != std::exchange(peer.paused, pause)) peer.notes.link().pause_input(pause);
}

void StepHandler::on_close(StepPeer& peer) {
  closing_.push_back(peer.notes.link().id());
  due_ = kAtOnce;
  if (std::exchange(peer.over, true)) return;
  peer.notes.note_change();  // Saves what the peer acknowledged last.
  const Lock lock(queue_.mutex_);
  peer.phase = StepPeer::Phase::silent;
}

// REQUIRES: every commit has been applied, under this hold of the lock.
void StepHandler::make_closed_steps() {
  for (const std::uint64_t id : std::exchange(closing_, {})) {
    const auto found = queue_.peers_.find(id);
    if (found == queue_.peers_.end()) continue;
    StepPeer& peer = found->second;
    const Link& link = peer.notes.link();
    if (peer.pending > 0 || link.can_offer()) continue;  // It will be listed again.
    if (peer.senders > 0) {
      closing_.push_back(id);
      continue;
    }
    peer.phase = StepPeer::Phase::sealed;
    Step::Impl& step = make_step(Kind::closed, &peer);
    if (!link.saved().has(store::kDiscardsInput)) set_content(step, link.input());
    step.undelivered = !step.content.empty() && link.has_stranded_input();
    if (step.undelivered) {
      log("input from {} could not be framed, and is kept under {}", peer.address.to_string(),
          undelivered_prefix(id));
    }
    step.reason = link.core().error();
    step.lost = peer.notes.unacknowledged();
    step.unacknowledged = step.lost.size();
  }
}

void StepHandler::on_due(const StoredRow& row) {
  Step::Impl& step = make_step(Kind::due, nullptr, row.id());
  set_content(step, row.value());
  step.row = stored_key(KeySpace::application, row.key());
  step.key = &step.row[1];
  step.key_size = row.key().size();
  step.stale = row.stale() ? 1 : 0;
  step.may_repeat = row.may_repeat() ? 1 : 0;
  step.arrived = row.first_due();
}

}  // namespace holdfast::server
