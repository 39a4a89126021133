#include "capi/handles.hpp"

using namespace holdfast;
using namespace holdfast::capi;

namespace {

// Writes each item's status, and returns how many succeeded.
template <typename Items, typename ErrorOf>
ssize_t report(const Items& items, std::span<int> statuses, ErrorOf error_of) {
  std::ranges::transform(items, statuses.begin(), status_of, error_of);
  return std::ranges::count(statuses, 0);
}

ssize_t take_sessions(holdfast_owner& owner, std::deque<Session>& queue, holdfast_session** out,
                      size_t room) {
  const std::scoped_lock lock(owner.mutex);
  const auto places = need(out, std::min(room, queue.size()));
  for (holdfast_session*& place : places) {
    create(&place, std::move(queue.front()));
    queue.pop_front();
  }
  return std::ssize(places);
}

}  // namespace

int holdfast_ticket_describe(const void* ticket, size_t size, uint64_t* id, char* local,
                             char* peer) {
  return guarded([&] {
    const Ticket parsed = Ticket::parse(bytes_of(ticket, size));
    give(id, parsed.id());
    give(local, parsed.local());
    give(peer, parsed.peer());
    return (parsed.outbound() ? HOLDFAST_TICKET_OUTBOUND : 0) |
           (parsed.is_protected() ? HOLDFAST_TICKET_PROTECTED : 0) |
           (parsed.awaits_header() ? HOLDFAST_TICKET_AWAITS_HEADER : 0);
  });
}

int holdfast_owner_open(const holdfast_options* options, holdfast_owner** out) {
  return guarded([&] {
    const ServerOptions& given = need(options).server;
    need(out);  // Opening may fence another owner.
    create(out, Owner({.service = given.service,
                       .port = given.port,
                       .store_id = options->store_id,
                       .if_taken = given.if_taken,
                       .socket_path = given.socket_path,
                       .plain = given.plain,
                       .observer = options->observer,
                       .without_versions = options->without_versions,
                       .balancers = given.balancers}));
  });
}

void holdfast_owner_free(holdfast_owner* owner) { delete owner; }

int holdfast_owner_active(const holdfast_owner* owner) {
  return guarded([&] { return need(owner).owner.active() ? 1 : 0; });
}

int holdfast_owner_take_over(holdfast_owner* owner) {
  return guarded([&] { need(owner).owner.take_over(); });
}

int holdfast_owner_release(holdfast_owner* owner) {
  return guarded([&] { need(owner).owner.release(); });
}

int holdfast_owner_event_fd(const holdfast_owner* owner) {
  return guarded([&] { return need(owner).owner.event_fd(); });
}

int holdfast_owner_process_events(holdfast_owner* owner) {
  return guarded([&] {
    Events events = need(owner).owner.process_events();
    const std::scoped_lock lock(owner->mutex);
    std::ranges::move(events.accepted, std::back_inserter(owner->accepted));
    std::ranges::move(events.connected, std::back_inserter(owner->connected));
    return (events.activated ? HOLDFAST_EVENT_ACTIVATED : 0) |
           (events.fenced ? HOLDFAST_EVENT_FENCED : 0) |
           (owner->accepted.empty() ? 0 : HOLDFAST_EVENT_ACCEPTED) |
           (owner->connected.empty() ? 0 : HOLDFAST_EVENT_CONNECTED);
  });
}

ssize_t holdfast_owner_take_accepted(holdfast_owner* owner, holdfast_session** out, size_t room) {
  return guarded([&] { return take_sessions(need(owner), need(owner).accepted, out, room); });
}

ssize_t holdfast_owner_take_connected(holdfast_owner* owner, holdfast_session** out, size_t room) {
  return guarded([&] { return take_sessions(need(owner), need(owner).connected, out, room); });
}

int holdfast_owner_listen(holdfast_owner* owner, const char* address) {
  return guarded(
      [&] { return need(owner).owner.listen(Address::parse(text_of(address))).release(); });
}

int holdfast_owner_connect(holdfast_owner* owner, const char* upstream) {
  return guarded(
      [&] { return need(owner).owner.connect(Address::parse(text_of(upstream))).release(); });
}

ssize_t holdfast_owner_accept(holdfast_owner* owner, int listener, holdfast_session** out,
                              size_t room) {
  return guarded([&] {
    const auto places = need(out, room);
    std::vector<Session> sessions = need(owner).owner.accept(listener, room);
    for (std::size_t i = 0; i < sessions.size(); ++i) create(&places[i], std::move(sessions[i]));
    return std::ssize(sessions);
  });
}

int holdfast_owner_claim(holdfast_owner* owner, int socket, holdfast_session** out) {
  return guarded([&] {
    UniqueFd taken(socket);
    create(out, need(owner).owner.claim(std::move(taken)));
  });
}

int holdfast_batch_new(holdfast_batch** out) {
  return guarded([&] { create(out); });
}

void holdfast_batch_free(holdfast_batch* batch) { delete batch; }

int holdfast_batch_add(holdfast_batch* batch, const void* ticket, size_t size, uint64_t input,
                       uint64_t output_begin, uint64_t output_end, unsigned flags) {
  return guarded([&] {
    allow_only(flags, HOLDFAST_INPUT_ENDED | HOLDFAST_OUTPUT_ENDED | HOLDFAST_INPUT_PAUSED);
    need(batch).requests.push_back(
        {.ticket = Ticket::parse(bytes_of(ticket, size)),
         .position = {input, output_begin, output_end, (flags & HOLDFAST_INPUT_ENDED) != 0,
                      (flags & HOLDFAST_OUTPUT_ENDED) != 0},
         .input_paused = (flags & HOLDFAST_INPUT_PAUSED) != 0});
  });
}

int holdfast_batch_set_version(holdfast_batch* batch, uint64_t version,
                               const holdfast_version_record* record) {
  return guarded([&] {
    if (need(batch).requests.empty()) throw std::invalid_argument("the batch is empty");
    batch->requests.back().position.version = version;
    batch->requests.back().record = record != nullptr ? record->record : VersionRecord();
  });
}

ssize_t holdfast_owner_judge(holdfast_owner* owner, const holdfast_batch* batch,
                             holdfast_version_record** records, int* statuses) {
  return guarded([&] {
    const std::size_t count = need(batch).requests.size();
    const auto places = need(records, count);
    const auto outcomes = need(statuses, count);
    const std::vector<Judged> results = need(owner).owner.judge(batch->requests);
    for (std::size_t i = 0; i < count; ++i) {
      places[i] = nullptr;
      if (results[i].record) create(&places[i], results[i].record);
    }
    return report(results, outcomes, &Judged::error);
  });
}

ssize_t holdfast_owner_resume(holdfast_owner* owner, const holdfast_batch* batch,
                              holdfast_session** sessions, int* statuses) {
  return guarded([&] {
    const std::size_t count = need(batch).requests.size();
    const auto places = need(sessions, count);
    const auto outcomes = need(statuses, count);
    std::vector<Resumed> results = need(owner).owner.resume(batch->requests);
    for (std::size_t i = 0; i < count; ++i) {
      places[i] = nullptr;
      if (auto& session = results[i].session) create(&places[i], std::move(*session));
    }
    return report(results, outcomes, &Resumed::error);
  });
}

ssize_t holdfast_owner_dry_run(holdfast_owner* owner, const holdfast_batch* batch, int* statuses) {
  return guarded([&] {
    const auto outcomes = need(statuses, need(batch).requests.size());
    return report(need(owner).owner.dry_run(batch->requests), outcomes, std::identity());
  });
}

ssize_t holdfast_owner_waiting(holdfast_owner* owner, const holdfast_batch* batch, int* waiting) {
  return guarded([&] {
    const auto answers = need(waiting, need(batch).requests.size());
    std::ranges::copy(need(owner).owner.waiting(batch->requests), answers.begin());
    return std::ranges::count(answers, 1);
  });
}

ssize_t holdfast_owner_waiting_order(holdfast_owner* owner, const holdfast_batch* batch,
                                     size_t* order) {
  return guarded([&] {
    const auto places = need(order, need(batch).requests.size());
    const std::vector<std::size_t> indexes = need(owner).owner.waiting_order(batch->requests);
    std::ranges::copy(indexes, places.begin());
    return std::ssize(indexes);
  });
}

ssize_t holdfast_owner_commit(holdfast_owner* owner, size_t count,
                              holdfast_session* const* sessions, const uint64_t* offsets,
                              const unsigned* flags, int* statuses) {
  return guarded([&] {
    const auto outcomes = need(statuses, count);
    std::vector<Commit> commits(count);
    for (std::size_t i = 0; i < count; ++i) {
      commits[i] = {&need(need(sessions, count)[i]).session, need(offsets, count)[i],
                    commit_options(flags != nullptr ? flags[i] : 0)};
    }
    need(owner).owner.commit(commits);
    return report(commits, outcomes, &Commit::error);
  });
}

int holdfast_owner_abandon(holdfast_owner* owner, const void* ticket, size_t size) {
  return guarded([&] { need(owner).owner.abandon(Ticket::parse(bytes_of(ticket, size))); });
}

int holdfast_owner_abandon_id(holdfast_owner* owner, uint64_t id) {
  return guarded([&] { need(owner).owner.abandon(id); });
}

int holdfast_owner_finish_recovery(holdfast_owner* owner) {
  return guarded([&] { need(owner).owner.finish_recovery(); });
}
