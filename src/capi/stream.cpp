#include "holdfast/stream.hpp"

#include <array>
#include <climits>
#include <memory>

#include "capi/certificate.hpp"
#include "capi/handles.hpp"
#include "client/no_verdict.hpp"

using namespace holdfast;
using namespace holdfast::capi;

struct holdfast_stream {  // NOLINT(readability-identifier-naming): the C interface names it.
  Stream stream;
  std::string snapshot;
  mutable bool showed_nothing = false;  // At the last call for its input.
};

namespace {

StreamLimits limits_of(std::size_t input, std::size_t output) {
  const StreamLimits usual;
  return {.input = input != 0 ? input : usual.input, .output = output != 0 ? output : usual.output};
}

}  // namespace

int holdfast_stream_new(holdfast_session* session, size_t input_limit, size_t output_limit,
                        holdfast_stream** out) {
  return guarded([&] {
    const std::unique_ptr<holdfast_session> taken(&need(session));
    create(out, Stream(std::move(taken->session), limits_of(input_limit, output_limit)));
  });
}

int holdfast_stream_load(const void* snapshot, size_t size, size_t input_limit, size_t output_limit,
                         holdfast_stream** out) {
  return guarded([&] {
    create(out,
           Stream(Snapshot::decode(text_of(snapshot, size)), limits_of(input_limit, output_limit)));
  });
}

int holdfast_stream_new_tls(holdfast_session* session, size_t input_limit, size_t output_limit,
                            const holdfast_tls* tls, const void* key, size_t key_size,
                            holdfast_stream** out) {
  return guarded([&] {
    const std::unique_ptr<holdfast_session> taken(&need(session));
    create(out, Stream(std::move(taken->session), limits_of(input_limit, output_limit),
                       need(tls).tls, key_in(bytes_of(key, key_size))));
  });
}

ssize_t holdfast_stream_client_certificate(const holdfast_stream* stream, char* fingerprint,
                                           char* subject, size_t room) {
  return guarded([&] {
    return give_certificate(need(stream).stream.client_certificate(), fingerprint, subject, room);
  });
}

int holdfast_stream_load_tls(const void* snapshot, size_t size, size_t input_limit,
                             size_t output_limit, const void* keys, size_t keys_size,
                             holdfast_stream** out) {
  return guarded([&] {
    create(out, Stream(Snapshot::decode(text_of(snapshot, size)),
                       limits_of(input_limit, output_limit), keys_in(bytes_of(keys, keys_size))));
  });
}

void holdfast_stream_free(holdfast_stream* stream) { delete stream; }

int holdfast_stream_resume(holdfast_owner* owner, size_t count, holdfast_stream* const* streams) {
  return guarded([&] {
    std::vector<Stream*> all;
    for (holdfast_stream* const each : need(streams, count)) all.push_back(&need(each).stream);
    Stream::resume(need(owner).owner, all);
  });
}

int holdfast_batch_add_stream(holdfast_batch* batch, const holdfast_stream* stream) {
  return guarded([&] { need(batch).requests.push_back(need(stream).stream.resume_request()); });
}

int holdfast_stream_status(const holdfast_stream* stream) {
  return guarded([&] { return status_of(need(stream).stream.error()); });
}

int holdfast_stream_event_fd(holdfast_stream* stream) {
  return guarded([&] { return need(stream).stream.event_fd(); });
}

int holdfast_stream_watch(holdfast_stream* stream, int epoll, uint64_t key) {
  return guarded([&] { need(stream).stream.watch(epoll, key); });
}

int holdfast_stream_fd(const holdfast_stream* stream) {
  return guarded([&] {
    if (const Stream::Socket* const socket = need(stream).stream.session()) return socket->fd();
    return fail(make_error_code(std::errc::not_connected), "the stream has no socket");
  });
}

int holdfast_stream_set_option(holdfast_stream* stream, int level, int name, int value) {
  return guarded([&] { need(stream).stream.set_option(level, name, value); });
}

int holdfast_stream_ticket(const holdfast_stream* stream, void* out) {
  return guarded([&] { give_ticket(need(stream).stream.ticket(), out); });
}

int holdfast_stream_flags_of(const holdfast_stream* stream, unsigned wanted) {
  constexpr std::array<std::pair<int, bool (Stream::*)() const>, 6> kQuestions{{
      {HOLDFAST_STREAM_CHANGED, &Stream::changed},
      {HOLDFAST_STREAM_READABLE, &Stream::readable},
      {HOLDFAST_STREAM_WANTS_WRITE, &Stream::wants_write},
      {HOLDFAST_STREAM_HANDSHAKING, &Stream::handshaking},
      {HOLDFAST_INPUT_ENDED, &Stream::input_ended},
      {HOLDFAST_OUTPUT_ENDED, &Stream::output_ended},
  }};
  return guarded([&] {
    const Stream& it = need(stream).stream;
    int flags = 0;
    for (const auto& [flag, holds] : kQuestions) {
      if ((wanted & flag) != 0 && (it.*holds)()) flags |= flag;
    }
    return flags;
  });
}

int holdfast_stream_flags(const holdfast_stream* stream) {
  return holdfast_stream_flags_of(stream, UINT_MAX);
}

int64_t holdfast_stream_input_age_ms(const holdfast_stream* stream) {
  return guarded([&] { return need(stream).stream.input_age().count(); });
}

int holdfast_stream_peer_closed(const holdfast_stream* stream) {
  return guarded([&] { return need(stream).stream.peer_closed() ? 1 : 0; });
}

int holdfast_stream_set_patience(holdfast_stream* stream, unsigned seconds) {
  return guarded([&] { need(stream).stream.set_patience(std::chrono::seconds(seconds)); });
}

int holdfast_stream_set_order_limit(holdfast_stream* stream, unsigned ms) {
  return guarded([&] { need(stream).stream.set_order_limit(std::chrono::milliseconds(ms)); });
}

int holdfast_stream_may_overtake(const holdfast_stream* stream) {
  return guarded([&] { return need(stream).stream.may_overtake() ? 1 : 0; });
}

int holdfast_stream_overtaken(const holdfast_stream* stream) {
  return guarded([&] { return need(stream).stream.overtaken() ? 1 : 0; });
}

int holdfast_stream_pump(holdfast_stream* stream) {
  return guarded([&] { need(stream).stream.pump(); });
}

ssize_t holdfast_stream_input(const holdfast_stream* stream, const void** bytes) {
  return guarded([&] {
    const std::string_view input = need(stream).stream.input();
    stream->showed_nothing = input.empty();
    return lend(input, bytes);
  });
}

ssize_t holdfast_stream_unsent(const holdfast_stream* stream, const void** bytes) {
  return guarded([&] { return lend(need(stream).stream.unsent(), bytes); });
}

ssize_t holdfast_stream_unsent_in_doubt(const holdfast_stream* stream, const void** bytes) {
  return guarded([&] { return lend(need(stream).stream.unsent_in_doubt(), bytes); });
}

ssize_t holdfast_stream_undelivered(const holdfast_stream* stream, const void** bytes) {
  return guarded([&] { return lend(need(stream).stream.undelivered(), bytes); });
}

int holdfast_stream_message(holdfast_stream* stream, const holdfast_framing* framing,
                            holdfast_frame* out) {
  return guarded([&] {
    holdfast_frame& place = need(out);
    place = frame_of(need(stream).stream.message(need(framing).framing));
    return place.size > 0 ? 1 : 0;
  });
}

int holdfast_stream_message_of_size(holdfast_stream* stream, ssize_t size, size_t limit,
                                    holdfast_frame* out) {
  return guarded([&] {
    // Input that was hidden may have come to light since, and the caller has not seen it.
    if (size == 0 && need(stream).showed_nothing) {
      need(out) = {};
      return 0;
    }
    const auto measure = [size](std::string_view) {
      if (size == HOLDFAST_FRAMING_RAISED) throw client::NoVerdict();
      return size;
    };
    const holdfast_framing known{
        Framing::function(measure, limit != 0 ? limit : Framing::kDefaultLimit)};
    return holdfast_stream_message(stream, &known, out);
  });
}

int holdfast_stream_consume(holdfast_stream* stream, size_t size) {
  return guarded([&] { need(stream).stream.consume(size); });
}

int holdfast_stream_send(holdfast_stream* stream, const void* bytes, size_t size) {
  return guarded([&] { need(stream).stream.send(text_of(bytes, size)); });
}

int holdfast_stream_end_output(holdfast_stream* stream) {
  return guarded([&] { need(stream).stream.end_output(); });
}

ssize_t holdfast_stream_room(const holdfast_stream* stream) {
  return guarded([&] {
    return static_cast<ssize_t>(std::min<std::size_t>(need(stream).stream.room(), SSIZE_MAX));
  });
}

int holdfast_stream_pause_input(holdfast_stream* stream, int paused) {
  return guarded([&] { need(stream).stream.pause_input(paused != 0); });
}

ssize_t holdfast_stream_snapshot(holdfast_stream* stream, const void** bytes, uint64_t* version) {
  return guarded([&] {
    need(bytes);
    need(version);
    const Snapshot snapshot = need(stream).stream.snapshot();
    stream->snapshot = snapshot.encode();
    *version = snapshot.version;
    return lend(stream->snapshot, bytes);
  });
}

int64_t holdfast_snapshot_version(const void* snapshot, size_t size) {
  return guarded(
      [&] { return static_cast<int64_t>(Snapshot::decode(text_of(snapshot, size)).version); });
}

int holdfast_stream_confirm(holdfast_stream* stream, uint64_t version) {
  return guarded([&] {
    need(stream).stream.confirm(version);
    std::string().swap(stream->snapshot);
  });
}

int holdfast_stream_confirm_all(holdfast_owner* owner, size_t count,
                                holdfast_stream* const* streams, const uint64_t* versions) {
  return guarded([&] {
    std::vector<Stream::Confirmation> all(count);
    for (std::size_t i = 0; i < count; ++i) {
      all[i] = {&need(need(streams, count)[i]).stream, need(versions, count)[i]};
    }
    Stream::confirm(need(owner).owner, all);
    for (holdfast_stream* const each : need(streams, count)) std::string().swap(each->snapshot);
  });
}

int holdfast_stream_roll_back(holdfast_stream* stream) {
  return guarded([&] { need(stream).stream.roll_back(); });
}

int holdfast_stream_abort(holdfast_stream* stream) {
  return guarded([&] { need(stream).stream.abort(); });
}

int holdfast_stream_abandon(holdfast_owner* owner, holdfast_stream* stream) {
  return guarded([&] { need(stream).stream.abandon(need(owner).owner); });
}
