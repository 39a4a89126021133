#include "server/steps/step.hpp"

#include <stdexcept>

#include "server/row_table.hpp"
#include "server/steps/step_queue.hpp"

namespace holdfast {
namespace {

using server::Action;

void require_at_most(std::size_t size, std::size_t limit, std::string_view what) {
  if (size <= limit) return;
  throw std::length_error(fmt::format("{} of {} bytes is over the limit of {}", what, size, limit));
}

std::string application_key(std::string_view key) {
  return server::stored_key(server::KeySpace::application, key);
}

}  // namespace

void server::Effects::clear() {
  actions.clear();
  output.clear();
  sets_state = false;
  changes.clear();
  reads.clear();
  lent_bytes.clear();
  lent_rows.clear();
}

bool Step::Impl::send(std::uint64_t to, std::string_view message, bool add_framing) {
  require_at_most(effects.output.size() + message.size(), Connection::kMaxOutput, "output");
  const Framing* const framing = queue->prepare_to_send(*this, to);
  if (framing == nullptr) return false;
  const std::size_t before = effects.output.size();
  if (add_framing) {
    framing->append_message(effects.output, message);
  } else {
    effects.output.append(message);
  }
  effects.actions.push_back({Action::kSend, to, effects.output.size() - before});
  return true;
}

void Step::Impl::act(Action::What what, std::uint64_t on) { effects.actions.push_back({what, on}); }

void Step::Impl::set_state(std::string_view new_state) {
  if (connection == 0) throw std::logic_error("this step has no connection");
  require_at_most(new_state.size(), Connection::kMaxState, "a connection's state");
  effects.state = new_state;
  effects.sets_state = true;
}

void Step::Impl::add_reply(std::string_view message, std::optional<std::string_view> new_state) {
  if (connection == 0) throw std::logic_error("this step has no connection");
  require_at_most(effects.output.size() + message.size(), Connection::kMaxOutput, "output");
  if (new_state) set_state(*new_state);
  if (is(Kind::closed)) return;
  effects.output.append(message);
  effects.actions.push_back({Action::kSend, connection, message.size()});
}

void Step::Impl::put(std::string_view row_key, std::string_view value, Table::Delay due) {
  server::check_row_size(row_key, value);
  effects.changes[application_key(row_key)] = {std::string(value), due};
}

const std::string* Step::Impl::get(std::string_view row_key) {
  std::string stored = application_key(row_key);
  if (const auto own = effects.changes.find(stored); own != effects.changes.end()) {
    const std::optional<std::string>& value = own->second.value;
    return value ? &effects.lent_bytes.emplace_front(*value) : nullptr;
  }
  auto read = effects.reads.find(stored);
  if (read == effects.reads.end()) {
    std::optional<std::string> value = queue->read_row(stored);
    read = effects.reads.emplace(std::move(stored), std::move(value)).first;
  }
  const std::optional<std::string>& value = read->second;
  return value ? &*value : nullptr;
}

const std::string* Step::Impl::take(std::string_view row_key) {
  const std::string* const value = get(row_key);
  if (value != nullptr) effects.changes[application_key(row_key)] = {};
  return value;
}

std::vector<Row> Step::Impl::rows(std::string_view prefix) {
  return queue->list_rows(application_key(prefix), effects);
}

// The queue may be the last thing that keeps this step in existence.
server::Outcome Step::Impl::commit() {
  const auto from = std::exchange(queue, nullptr);
  return from->is_inherited() ? server::Outcome::stopped : from->commit(*this);
}

void Step::Impl::roll_back() noexcept {
  const auto from = std::exchange(queue, nullptr);
  if (!from->is_inherited()) from->roll_back(*this);
}

}  // namespace holdfast
