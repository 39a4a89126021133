#include "engine/sessions.hpp"

#include <utility>

#include "engine/invariant.hpp"

namespace holdfast::engine {

using Phase = ports::Line::Phase;

Sessions::Sessions(const Parts& parts, ports::Loaded& loaded) : parts_(parts) {
  for (auto& stored : std::exchange(loaded.sessions, {})) {
    auto line = parts_.wire.load(stored->streams);
    Slot& slot = add(std::move(stored), std::move(line));
    unresumed_.insert(slot.id());
    parts_.deadlines.load(Subject::session(slot.id()), slot.progress().timer);
    // The first batch makes the store current, so it must also carry this verdict.
    slot.progress().stale |= loaded.stale;
    loaded.stale ? changed(slot) : touched(slot);
  }
}

Slot* Sessions::find(std::uint64_t id) const {
  const auto found = slots_.find(id);
  return found == slots_.end() ? nullptr : found->second.get();
}

void Sessions::changed(Slot& slot) {
  slot.settle();
  parts_.turns.add(Subject::session(slot.id()));
  if (unsaved_.insert(slot.id()).second) parts_.journal.changed(slot.stored());
}

void Sessions::touched(Slot& slot) {
  if (slot.settle()) changed(slot);
  parts_.turns.add(Subject::session(slot.id()));
}

void Sessions::forget(Slot& slot) {
  invariant(slot.is(Phase::ended) && slot.out() == 0, "only an idle, ended session is forgotten");
  const std::uint64_t id = slot.id();
  parts_.deadlines.cancel(Subject::session(id));
  parts_.journal.forget(slot.stored());
  for (auto* ids : {&unresumed_, &unsaved_, &syncing_}) ids->erase(id);
  slots_.erase(id);
}

void Sessions::receive(Time now) {
  if (now >= due()) {
    resume_at_ = now + kResumePause;
    parts_.wire.resume(lines_of(unresumed_));
    for (const std::uint64_t id : std::exchange(unresumed_, {})) notice(id);
  }
  for (const std::uint64_t id : parts_.wire.take_news()) notice(id);
  for (;;) {
    auto stored = std::make_unique<ports::StoredSession>();
    auto line = parts_.wire.take_new(stored->streams);
    if (!line) return;
    Slot& slot = add(std::move(stored), std::move(line));
    slot.read();
    changed(slot);
  }
}

void Sessions::save() {
  invariant(syncing_.empty(), "one batch is in flight at a time");
  syncing_.swap(unsaved_);
  for (const std::uint64_t id : syncing_) {
    Slot& slot = *find(id);
    slot.save();
    if (slot.progress().aborted && slot.is_current()) aborting_.push_back(id);
  }
  std::erase_if(syncing_, [&](std::uint64_t id) { return find(id)->is(Phase::loaded); });
}

void Sessions::release() {
  for (const std::uint64_t id : std::exchange(aborting_, {})) {
    if (Slot* const slot = find(id)) slot->line().abort();
    notice(id);
  }
  parts_.wire.release(lines_of(std::exchange(syncing_, {})));
}

Slot& Sessions::add(std::unique_ptr<ports::StoredSession> stored,
                    std::unique_ptr<ports::Line> line) {
  std::unique_ptr<Slot>& slot = slots_[stored->streams.id];
  invariant(!slot, "a stored session is not offered as new");
  slot = std::make_unique<Slot>(std::move(stored), std::move(line), parts_.options, parts_.horizon);
  return *slot;
}

std::vector<ports::Line*> Sessions::lines_of(const std::set<std::uint64_t>& ids) const {
  std::vector<ports::Line*> lines;
  lines.reserve(ids.size());
  for (const std::uint64_t id : ids) lines.push_back(&find(id)->line());
  return lines;
}

void Sessions::notice(std::uint64_t id) {
  Slot* const slot = find(id);
  if (slot == nullptr) return;
  if (slot->is_refuted()) {
    slot->give_up(parts_.rows);
    return forget(*slot);
  }
  if (slot->is(Phase::loaded) || slot->is(Phase::held)) unresumed_.insert(id);
  if (slot->is(Phase::loaded)) return;
  const bool was_stale = std::exchange(slot->progress().stale, false);
  const bool owes_reset = slot->progress().aborted && !slot->is(Phase::ended);
  slot->read() || was_stale || owes_reset ? changed(*slot) : touched(*slot);
}

}  // namespace holdfast::engine
