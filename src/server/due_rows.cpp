#include "server/due_rows.hpp"

#include "server/link.hpp"

namespace holdfast::server {
namespace {

// No session is to blame for a failure, and the row must not be lost, so it is tried again.
void call_handler(Context& context, const StoredRow& stored) {
  if (context.guard.verdict(stored.saved) != CrashGuard::kInnocent &&
      context.now < context.started + kPauseForDeadlyRow) {
    context.log("a due row keeps taking the process down, and waits a minute");
    return context.table.retry_at(stored, context.started + kPauseForDeadlyRow);
  }
  const DueRow row{{std::string(stored.key()), std::string(stored.value())},
                   floor<std::chrono::milliseconds>(context.now - stored.first_due()),
                   stored.stale()};
  const auto failure = context.undo.attempt(nullptr, [&] {
    context.table.erase(stored_key(KeySpace::application, row.key));
    context.guard.watch(stored.id(), Event::due,
                        [&] { context.handler.on_due(context.server, row); });
  });
  if (!failure) return;
  context.log("a due row will be tried again: the handler threw: {}", *failure);
  context.table.retry_at(stored, context.now + kAfterFailure);
}

// A start with the wrong options leaves sessions that find() cannot give, and a rollback within
// their hold time resumes them. A row that fell due meanwhile would pass them over.
bool has_unjudged_sessions(const Context& context) {
  return context.now < context.rollbacks_end &&
         std::ranges::any_of(
             context.links, [](const auto& each) { return each.second->awaits_rollback(); });
}

}  // namespace

void run_due_rows(Context& context, bool upstream_is_behind) {
  Companion* const companion = context.companion;
  const bool behind = upstream_is_behind || (companion != nullptr && companion->is_behind());
  std::optional<bool> unjudged;
  context.table.run_due(context.now, context.catch_up, behind, [&](const StoredRow& row) {
    if (row.was_loaded() && !unjudged) unjudged = has_unjudged_sessions(context);
    if (row.was_loaded() && unjudged.value_or(false)) {
      context.table.retry_at(row, context.now + kAfterFailure);
    } else if (companion != nullptr) {
      companion->on_due(row);
    } else if (context.handler.on_due) {
      call_handler(context, row);
    }
  });
}

}  // namespace holdfast::server
