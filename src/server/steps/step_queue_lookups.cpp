// What a step can read, and whether that still holds when it commits.
#include <algorithm>

#include "server/steps/step_queue.hpp"

namespace holdfast::server {

bool StepQueue::stopped() const {
  const Lock lock(mutex_);
  return stopped_;
}

const StepPeer* StepQueue::find_peer(std::uint64_t connection) const {
  const auto found = peers_.find(connection);
  return found == peers_.end() ? nullptr : &found->second;
}

StepPeer* StepQueue::own_peer(const Step::Impl& step) {
  if (step.peer != nullptr) return step.peer;
  const auto found = peers_.find(step.connection);
  return found == peers_.end() ? nullptr : &found->second;
}

const Framing* StepQueue::prepare_to_send(Step::Impl& step, std::uint64_t connection) {
  const Lock lock(mutex_);
  const auto found = peers_.find(connection);
  if (found == peers_.end() || found->second.phase != StepPeer::Phase::open) return nullptr;
  StepPeer& peer = found->second;
  if (&peer != step.peer) {
    step.effects.receivers.push_back(&peer);
    ++peer.senders;
  }
  return peer.framing;
}

std::uint64_t StepQueue::upstream(std::size_t index) const {
  const Lock lock(mutex_);
  if (index >= upstreams_.size()) return 0;
  const StepPeer* const peer = find_peer(upstreams_[index]);
  // Nothing may overtake what the opened step sends, such as a sign-on.
  const bool ready = peer != nullptr && peer->known && peer->phase == StepPeer::Phase::open;
  return ready ? upstreams_[index] : 0;
}

std::optional<Address> StepQueue::peer(std::uint64_t connection) const {
  const Lock lock(mutex_);
  const StepPeer* const peer = find_peer(connection);
  if (peer == nullptr || (peer->phase == StepPeer::Phase::sealed && !peer->known)) return {};
  return peer->address;
}

std::optional<Address> StepQueue::local(std::uint64_t connection) const {
  const Lock lock(mutex_);
  const StepPeer* const peer = find_peer(connection);
  if (peer == nullptr) return {};
  return peer->local;
}

std::optional<ClientCertificate> StepQueue::client_certificate(std::uint64_t connection) const {
  const Lock lock(mutex_);
  const StepPeer* const peer = find_peer(connection);
  return peer != nullptr ? peer->certificate : std::nullopt;
}

std::size_t StepQueue::uncommitted(std::uint64_t connection) const {
  const Lock lock(mutex_);
  const StepPeer* const peer = find_peer(connection);
  return peer == nullptr ? 0 : peer->admitted + peer->waiting.size();
}

std::vector<std::uint64_t> StepQueue::connections() const {
  const Lock lock(mutex_);
  require_serving();
  std::vector<std::uint64_t> ids;
  for (const auto& [id, peer] : peers_) {
    if (peer.known) ids.push_back(id);
  }
  return ids;
}

std::optional<std::string_view> StepQueue::row_now(std::string_view key) const {
  if (const auto changed = changes_.find(key); changed != changes_.end()) {
    return changed->second->value;
  }
  const StoredRow* const row = table_->find(key);
  return row == nullptr ? std::nullopt : std::optional(row->value());
}

void StepQueue::require_serving() const {
  if (!started_ && !stopped_) throw std::system_error(Errc::standing_by);
  if (!serving())
    throw std::system_error(ESHUTDOWN, std::generic_category(), "the steps have stopped");
}

std::optional<std::string> StepQueue::read_row(std::string_view key) const {
  const Lock lock(mutex_);
  require_serving();
  return std::optional<std::string>(row_now(key));
}

std::vector<Row> StepQueue::list_rows(std::string_view prefix, const Effects& own) const {
  const Lock lock(mutex_);
  require_serving();
  std::map<std::string_view, std::optional<std::string_view>> merged;
  for (const auto& [key, change] : own.changes) {
    if (key.starts_with(prefix)) merged.emplace(std::string_view(key).substr(1), change.value);
  }
  for (const auto& [key, change] : changes_) {
    if (key.starts_with(prefix)) merged.emplace(key.substr(1), change->value);
  }
  for (const StoredRow* row : table_->list(prefix)) merged.emplace(row->key(), row->value());
  std::vector<Row> rows;
  for (const auto& [key, value] : merged) {
    if (value) rows.push_back({std::string(key), std::string(*value)});
  }
  return rows;
}

bool StepQueue::row_is_still_due(const Step::Impl& step) const {
  const StoredRow* const row = table_->find(step.row);
  return row != nullptr && row->id() == step.sequence && !changes_.contains(step.row);
}

bool StepQueue::conflicts(const Step::Impl& step) const {
  const Effects& effects = step.effects;
  const auto is_outdated = [&](const auto& read) { return row_now(read.first) != read.second; };
  const auto is_gone = [](const StepPeer* peer) {
    return peer == nullptr || peer->phase == StepPeer::Phase::sealed;
  };
  const StepPeer* const own = step.peer != nullptr ? step.peer : find_peer(step.connection);
  const auto is_too_late = [&](const Action& action) {
    return action.what == Action::kSend &&
           is_gone(action.connection == step.connection ? own : find_peer(action.connection));
  };
  const bool state_is_outdated = (step.is(Step::Kind::begun) && is_gone(own)) ||
                                 (own != nullptr && own->state_version != step.seen_state_version);
  return (step.is(Step::Kind::due) && !row_is_still_due(step)) ||
         (effects.sets_state && state_is_outdated) ||
         std::ranges::any_of(effects.reads, is_outdated) ||
         std::ranges::any_of(effects.actions, is_too_late);
}

}  // namespace holdfast::server
