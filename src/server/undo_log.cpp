#include "server/undo_log.hpp"

#include "server/link.hpp"

namespace holdfast::server {

void UndoLog::keep() {
  had_effects_ = !links_.empty() || table_.has_changes() ||
                 (records_before_ && records_before_->end != records_.end());
  records_before_.reset();
  table_.keep_changes();
  for (const Before& before : links_) before.link->keep_changes();
  clear();
}

void UndoLog::undo() {
  if (const auto mark = std::exchange(records_before_, std::nullopt)) records_.roll_back(*mark);
  table_.undo_changes();
  for (const Before& before : links_) {
    const auto [offset, size] = before.state.value_or(std::pair<std::size_t, std::size_t>());
    before.link->undo_changes(before, std::string_view(states_).substr(offset, size));
  }
  clear();
}

void UndoLog::clear() {
  own_ = nullptr;
  links_.clear();
  states_.clear();
}

}  // namespace holdfast::server
