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
                   stored.stale(),
                   stored.may_repeat()};
  const auto failure = context.undo.attempt(nullptr, [&] {
    context.table.erase(stored_key(KeySpace::application, row.key));
    context.guard.watch(stored.id(), Event::due,
                        [&] { context.handler.on_due(context.server, row); });
  });
  if (!failure) return;
  context.log("a due row will be tried again: the handler threw: {}", *failure);
  context.table.retry_at(stored, context.now + kAfterFailure);
}

}  // namespace

void run_due_rows(Context& context) {
  Companion* const companion = context.companion;
  context.table.run_due(context.now, context.horizon, [&](const StoredRow& row) {
    if (companion != nullptr) {
      companion->on_due(row);
    } else if (context.handler.on_due) {
      call_handler(context, row);
    }
  });
}

}  // namespace holdfast::server
