#include <algorithm>
#include <array>
#include <string>

#include "holdfast/error.hpp"

namespace holdfast {
namespace {

struct Meaning {
  Errc code;
  const char* text;
};

constexpr auto kMeanings = std::to_array<Meaning>({
    {Errc::no_daemon, "the Holdfast daemon does not answer"},
    {Errc::unknown_service, "the daemon's configuration has no such service"},
    {Errc::not_permitted, "this user may not own the service"},
    {Errc::version_mismatch, "the library and the daemon speak different versions"},
    {Errc::wrong_address, "not the service's port, or not one of its upstreams"},
    {Errc::store_taken, "a live owner already has this store"},
    {Errc::standing_by, "this owner is not active"},
    {Errc::fenced, "a successor has taken over this store"},
    {Errc::forked, "the object belongs to the parent process"},
    {Errc::damaged_ticket, "the ticket is damaged"},
    {Errc::foreign_ticket, "the ticket belongs to another service or host"},
    {Errc::session_owned, "a live owner has this session"},
    {Errc::past_read, "the commit is beyond the bytes read"},
    {Errc::bad_position, "the position contradicts itself"},
    {Errc::socket_closed, "the session's socket was closed outside the library; it is held"},
    {Errc::unfinished, "the peer has not acknowledged the end of the output"},
    {Errc::too_few_files, "the process's descriptor limit has no room"},
    {Errc::table_full, "the limit on sessions, owners or control connections is reached"},
    {Errc::try_again, "not possible just now; try again"},
    {Errc::unconfirmed, "no confirmed version reaches that far (see the option without_versions)"},
    {Errc::wrong_key, "the key is missing or wrong"},
    {Errc::store_refused, "the store is refused"},
    {Errc::finished, "the session was closed in order"},
    {Errc::gone, "the session ended long ago, or was never protected"},
    {Errc::reset_by_peer, "the peer reset the session"},
    {Errc::aborted, "the application reset the session"},
    {Errc::reset_by_operator, "an operator reset the session"},
    {Errc::hold_expired, "nobody resumed the session within the hold time"},
    {Errc::input_behind, "the store lacks input that the peer was acknowledged for"},
    {Errc::input_ahead, "the store claims input that never arrived"},
    {Errc::output_missing, "the store cannot reproduce output that was sent"},
    {Errc::unproven, "the table was lost while the session had no version"},
    {Errc::filter_bypassed, "packets may have passed while the filter was detached"},
    {Errc::stale_store, "the store does not have the session's last confirmed version"},
    {Errc::no_record, "the session's version record is missing or damaged"},
    {Errc::rebooted, "the ticket is from before the host's last boot"},
    {Errc::socket_misused, "the descriptor was read or written behind its Stream's back"},
    {Errc::message_too_long, "a message is longer than the limit"},
    {Errc::crashes_application, "the application kept crashing while it served the session"},
    {Errc::timed_out, "the host's TCP gave up on the peer"},
    {Errc::tls_failed, "TLS failed"},
    {Errc::tls_unfinished, "the TLS handshake took too long, or a restart interrupted it"},
    {Errc::tls_truncated, "the session was closed, but the peer sent no close_notify"},
    {Errc::bad_message, "the input breaks the rule of its framing"},
});

class Category final : public std::error_category {
 public:
  [[nodiscard]] const char* name() const noexcept override { return "holdfast"; }
  [[nodiscard]] std::string message(int code) const override {
    const auto* const found = std::ranges::find(kMeanings, static_cast<Errc>(code), &Meaning::code);
    return found != kMeanings.end() ? found->text : "Holdfast error " + std::to_string(code);
  }
};

}  // namespace

const std::error_category& error_category() noexcept {
  static const Category category;
  return category;
}

std::error_code make_error_code(Errc code) noexcept {
  return {static_cast<int>(code), error_category()};
}

bool session_ended(std::error_code code) noexcept {
  return code.category() == error_category() && code.value() >= static_cast<int>(Errc::finished);
}

}  // namespace holdfast
