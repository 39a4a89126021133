#include "holdfast/connection.hpp"

#include "capi/certificate.hpp"
#include "capi/handles.hpp"

using namespace holdfast;
using namespace holdfast::capi;

namespace {

Connection& of(holdfast_conn* conn) { return need(reinterpret_cast<Connection*>(conn)); }
const Connection& of(const holdfast_conn* conn) {
  return need(reinterpret_cast<const Connection*>(conn));
}

std::chrono::milliseconds timer_of(uint64_t milliseconds) {
  // Well short of overflowing a clock that counts nanoseconds.
  constexpr std::chrono::milliseconds kLongest = std::chrono::years(100);
  if (milliseconds > static_cast<uint64_t>(kLongest.count()))
    throw std::out_of_range("a timer of over 100 years");
  return std::chrono::milliseconds(milliseconds);
}

}  // namespace

uint64_t holdfast_conn_id(const holdfast_conn* conn) { return conn != nullptr ? of(conn).id() : 0; }

holdfast_server* holdfast_conn_server(const holdfast_conn* conn) {
  return conn != nullptr ? handle_of(&of(conn).server()) : nullptr;
}

int holdfast_conn_peer(const holdfast_conn* conn, char* peer) {
  return guarded([&] { give(&need(peer), of(conn).peer()); });
}

ssize_t holdfast_conn_client_certificate(const holdfast_conn* conn, char* fingerprint,
                                         char* subject, size_t room) {
  return guarded(
      [&] { return give_certificate(of(conn).client_certificate(), fingerprint, subject, room); });
}

int64_t holdfast_conn_input_age_ms(const holdfast_conn* conn) {
  return guarded([&] { return of(conn).input_age().count(); });
}

int holdfast_conn_peer_closed(const holdfast_conn* conn) {
  return guarded([&] { return of(conn).peer_closed() ? 1 : 0; });
}

int holdfast_conn_may_repeat(const holdfast_conn* conn) {
  return guarded([&] { return of(conn).may_repeat() ? 1 : 0; });
}

int holdfast_conn_may_overtake(const holdfast_conn* conn) {
  return guarded([&] { return of(conn).may_overtake() ? 1 : 0; });
}

int holdfast_conn_overtaken(const holdfast_conn* conn) {
  return guarded([&] { return of(conn).overtaken() ? 1 : 0; });
}

int holdfast_conn_outbound(const holdfast_conn* conn) {
  return guarded([&] { return of(conn).outbound() ? 1 : 0; });
}

ssize_t holdfast_conn_input(const holdfast_conn* conn, const void** bytes) {
  return guarded([&] { return lend(of(conn).input(), bytes); });
}

ssize_t holdfast_conn_unacknowledged(const holdfast_conn* conn, const void** bytes) {
  return guarded([&] { return lend(of(conn).unacknowledged(), bytes); });
}

int holdfast_conn_pause_input(holdfast_conn* conn, int paused) {
  return guarded([&] { of(conn).pause_input(paused != 0); });
}

int holdfast_conn_send(holdfast_conn* conn, const void* bytes, size_t size) {
  return guarded([&] { of(conn).send(text_of(bytes, size)); });
}

int holdfast_conn_can_send(const holdfast_conn* conn) {
  return guarded([&] { return of(conn).can_send() ? 1 : 0; });
}

ssize_t holdfast_conn_room(const holdfast_conn* conn) {
  return guarded([&] { return static_cast<ssize_t>(of(conn).room()); });
}

ssize_t holdfast_conn_state(const holdfast_conn* conn, const void** bytes) {
  return guarded([&] { return lend(of(conn).state(), bytes); });
}

int holdfast_conn_set_state(holdfast_conn* conn, const void* bytes, size_t size) {
  return guarded([&] { of(conn).set_state(text_of(bytes, size)); });
}

int holdfast_conn_append_record(holdfast_conn* conn, const void* bytes, size_t size) {
  return guarded([&] { of(conn).append_record(text_of(bytes, size)); });
}

int holdfast_conn_set_timer(holdfast_conn* conn, uint64_t milliseconds) {
  return guarded([&] { of(conn).set_timer(timer_of(milliseconds)); });
}

int holdfast_conn_set_own_timer(holdfast_conn* conn, uint64_t milliseconds) {
  return guarded([&] { of(conn).set_own_timer(timer_of(milliseconds)); });
}

int holdfast_conn_cancel_timer(holdfast_conn* conn) {
  return guarded([&] { of(conn).cancel_timer(); });
}

int holdfast_conn_end_output(holdfast_conn* conn) {
  return guarded([&] { of(conn).end_output(); });
}

int holdfast_conn_close(holdfast_conn* conn) {
  return guarded([&] { of(conn).close(); });
}

int holdfast_conn_abort(holdfast_conn* conn) {
  return guarded([&] { of(conn).abort(); });
}
