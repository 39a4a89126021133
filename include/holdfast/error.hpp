#pragma once

#include <system_error>

namespace holdfast {

// What Holdfast itself reports. Calls throw std::system_error with one of these or with an errno;
// batch calls give each item a std::error_code instead. A failed call changes nothing, except
// where the code says that the session has ended.
enum class Errc {
  // The call was refused.
  no_daemon = 1,     // Nothing answers on the control socket.
  unknown_service,   // The daemon's configuration has no such service.
  not_permitted,     // This user may not own the service.
  version_mismatch,  // Library and daemon do not speak the same version.
  wrong_address,     // Not the service's port, or not one of its upstreams.
  store_taken,       // A live owner already has this store id.
  standing_by,       // This owner is not active yet.
  fenced,            // A successor took over. Stop writing to the store.
  forked,            // The object belongs to the parent process.
  damaged_ticket,    // Wrong length, checksum or version.
  foreign_ticket,    // The ticket belongs to another service or host.
  session_owned,     // A live owner has this session.
  past_read,         // A commit beyond the bytes read.
  bad_position,      // A Position that contradicts itself.
  socket_closed,     // The descriptor was closed behind the library's back. The session is held.
  unfinished,        // close() before the peer acknowledged the end of the output.
  too_few_files,     // The process's descriptor limit has no room for these sessions.
  table_full,        // The session table has no room.
  try_again,         // The peer cannot be reached just now. The session stays held; retry.
  unconfirmed,       // A commit or a write beyond the position that was last confirmed.
  wrong_key,         // The snapshot needs another key, or none.
  store_refused,     // A server's store may be the wrong one. See ServerOptions::accept_loss.

  // The session has ended, and its ticket may be deleted.
  finished = 64,  // Both sides closed in order.
  gone,           // It ended so long ago that the cause is forgotten, or was never protected.
  reset_by_peer,
  aborted,  // By the application.
  reset_by_operator,
  hold_expired,
  input_behind,         // The store lacks input that the peer was acknowledged for.
  input_ahead,          // The store claims input that never arrived.
  output_missing,       // The store cannot reproduce output that the peer may still need or has.
  unproven,             // The table was lost while the session had no version.
  filter_bypassed,      // Packets may have passed while the filter was detached.
  stale_store,          // The store does not have the session's last confirmed version.
  no_record,            // The session's version record is missing or damaged.
  rebooted,             // The ticket is from before the host's last boot.
  socket_misused,       // The descriptor was read or written behind a Stream's back.
  message_too_long,     // A message is over its framing's limit, or the Stream's limit on input.
  crashes_application,  // The application kept crashing while it served the session.
  timed_out,            // The host's TCP gave up on the peer.
  tls_failed,           // A handshake or a record was bad, or the peer sent a fatal alert.
  tls_unfinished,       // The TLS handshake took too long, or a restart interrupted it.
  tls_truncated,        // As `finished`, but the peer's FIN came without close_notify.
  bad_message,          // The input breaks the rule of its framing.
};

const std::error_category& error_category() noexcept;
std::error_code make_error_code(Errc code) noexcept;

// True for the codes that say that a session has ended.
bool session_ended(std::error_code code) noexcept;

}  // namespace holdfast

template <>
struct std::is_error_code_enum<holdfast::Errc> : std::true_type {};
