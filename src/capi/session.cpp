#include <cstring>

#include "capi/handles.hpp"

using namespace holdfast;
using namespace holdfast::capi;

namespace {

// EAGAIN is routine, so this does without an exception or an allocation.
ssize_t noted(ssize_t result) {
  if (result >= 0) return result;
  const int cause = static_cast<int>(-result);
  return fail({cause, std::generic_category()}, strerrordesc_np(cause));
}

int open_fd(const Session& session, int fd) {
  return fd >= 0 ? fd : fail(session.end_reason(), "the session has no socket any more");
}

}  // namespace

void holdfast_session_free(holdfast_session* session) { delete session; }

int holdfast_session_fd(const holdfast_session* session) {
  return guarded([&] { return open_fd(need(session).session, need(session).session.fd()); });
}

int holdfast_session_fd_for_polling(const holdfast_session* session) {
  return guarded(
      [&] { return open_fd(need(session).session, need(session).session.fd_for_polling()); });
}

int holdfast_session_set_option(holdfast_session* session, int level, int name, int value) {
  return guarded([&] { need(session).session.set_option(level, name, value); });
}

int holdfast_session_ticket(const holdfast_session* session, void* out) {
  return guarded([&] { give_ticket(need(session).session.ticket(), out); });
}

ssize_t holdfast_session_read(holdfast_session* session, void* buffer, size_t size) {
  return guarded([&] {
    return noted(need(session).session.read(need(static_cast<std::byte*>(buffer), size)));
  });
}

ssize_t holdfast_session_write(holdfast_session* session, const void* bytes, size_t size) {
  return guarded([&] { return noted(need(session).session.write(bytes_of(bytes, size))); });
}

ssize_t holdfast_session_carried_input(const holdfast_session* session, const void** bytes) {
  return guarded([&] { return lend(need(session).session.carried_input(), bytes); });
}

int holdfast_session_drop_carried_input(holdfast_session* session) {
  return guarded([&] { need(session).session.drop_carried_input(); });
}

int64_t holdfast_session_output_start(const holdfast_session* session) {
  return guarded([&] { return static_cast<int64_t>(need(session).session.output_start()); });
}

int holdfast_session_commit(holdfast_session* session, uint64_t offset, unsigned flags) {
  return guarded([&] { need(session).session.commit(offset, commit_options(flags)); });
}

int holdfast_session_acknowledged(holdfast_session* session, uint64_t* offset) {
  return guarded([&] {
    const Acknowledged acknowledged = need(session).session.acknowledged();
    give(offset, acknowledged.offset);
    return acknowledged.ended ? 1 : 0;
  });
}

ssize_t holdfast_session_take_header(holdfast_session* session, const void* input, size_t size) {
  return guarded([&] {
    Session& its = need(session).session;
    const auto bytes = need(static_cast<const char*>(input), size);
    const ProxyHeader header = ProxyHeader::parse({bytes.data(), bytes.size()});
    if (header.fault != nullptr) throw std::system_error(Errc::bad_message, header.fault);
    if (header.size != 0) its.take_header(header);
    return static_cast<ssize_t>(header.size);
  });
}

int holdfast_session_pause_input(holdfast_session* session, int paused) {
  return guarded([&] { need(session).session.pause_input(paused != 0); });
}

int holdfast_session_end_output(holdfast_session* session) {
  return guarded([&] { need(session).session.end_output(); });
}

int holdfast_session_close(holdfast_session* session) {
  return guarded([&] { need(session).session.close(); });
}

int holdfast_session_abort(holdfast_session* session) {
  return guarded([&] { need(session).session.abort(); });
}

int holdfast_session_end_reason(const holdfast_session* session) {
  return guarded([&] { return status_of(need(session).session.end_reason()); });
}

int holdfast_session_record(const holdfast_session* session, holdfast_version_record** out) {
  return guarded([&] { create(out, need(session).session.record()); });
}

void holdfast_version_record_free(holdfast_version_record* record) { delete record; }

int holdfast_version_record_promise(holdfast_version_record* record) {
  return guarded([&] { need(record).record.promise_versions(); });
}

int64_t holdfast_version_record_next(holdfast_version_record* record) {
  return guarded([&] { return static_cast<int64_t>(need(record).record.next_version()); });
}

int holdfast_version_record_confirm(holdfast_version_record* record, uint64_t version,
                                    uint64_t input, uint64_t output_end, unsigned flags) {
  return guarded([&] {
    allow_only(flags, HOLDFAST_INPUT_ENDED | HOLDFAST_OUTPUT_ENDED);
    const std::error_code error =
        need(record).record.confirm({.input = input,
                                     .output_end = output_end,
                                     .input_ended = (flags & HOLDFAST_INPUT_ENDED) != 0,
                                     .output_ended = (flags & HOLDFAST_OUTPUT_ENDED) != 0,
                                     .version = version});
    if (error) throw std::system_error(error, "confirm a version");
  });
}
