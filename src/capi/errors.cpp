#include <algorithm>
#include <array>
#include <cerrno>
#include <string>

#include "capi/boundary.hpp"
#include "holdfast/error.hpp"
#include "holdfast/holdfast.h"

namespace holdfast::capi {
namespace {

struct Translation {
  Errc code;
  int status;
  int cause;
};

constexpr auto kTranslations = std::to_array<Translation>({
    {Errc::no_daemon, HOLDFAST_NO_DAEMON, ECONNREFUSED},
    {Errc::unknown_service, HOLDFAST_UNKNOWN_SERVICE, ENOENT},
    {Errc::not_permitted, HOLDFAST_NOT_PERMITTED, EACCES},
    {Errc::version_mismatch, HOLDFAST_VERSION_MISMATCH, EPROTO},
    {Errc::wrong_address, HOLDFAST_WRONG_ADDRESS, EADDRNOTAVAIL},
    {Errc::store_taken, HOLDFAST_STORE_TAKEN, EBUSY},
    {Errc::standing_by, HOLDFAST_STANDING_BY, EPERM},
    {Errc::fenced, HOLDFAST_FENCED, ESTALE},
    {Errc::forked, HOLDFAST_FORKED, EPERM},
    {Errc::damaged_ticket, HOLDFAST_DAMAGED_TICKET, EBADMSG},
    {Errc::foreign_ticket, HOLDFAST_FOREIGN_TICKET, EXDEV},
    {Errc::session_owned, HOLDFAST_SESSION_OWNED, EBUSY},
    {Errc::past_read, HOLDFAST_PAST_READ, ERANGE},
    {Errc::bad_position, HOLDFAST_BAD_POSITION, EINVAL},
    {Errc::socket_closed, HOLDFAST_SOCKET_CLOSED, EBADF},
    {Errc::unfinished, HOLDFAST_UNFINISHED, EINPROGRESS},
    {Errc::too_few_files, HOLDFAST_TOO_FEW_FILES, EMFILE},
    {Errc::table_full, HOLDFAST_TABLE_FULL, ENOSPC},
    {Errc::try_again, HOLDFAST_TRY_AGAIN, EAGAIN},
    {Errc::unconfirmed, HOLDFAST_UNCONFIRMED, EPERM},
    {Errc::wrong_key, HOLDFAST_WRONG_KEY, ENOKEY},
    {Errc::store_refused, HOLDFAST_STORE_REFUSED, EPERM},
    {Errc::finished, HOLDFAST_FINISHED, ENOTCONN},
    {Errc::gone, HOLDFAST_GONE, ENOTCONN},
    {Errc::reset_by_peer, HOLDFAST_RESET_BY_PEER, ECONNRESET},
    {Errc::aborted, HOLDFAST_ABORTED, ECONNABORTED},
    {Errc::reset_by_operator, HOLDFAST_RESET_BY_OPERATOR, ECONNABORTED},
    {Errc::hold_expired, HOLDFAST_HOLD_EXPIRED, ECONNABORTED},
    {Errc::input_behind, HOLDFAST_INPUT_BEHIND, ECONNABORTED},
    {Errc::input_ahead, HOLDFAST_INPUT_AHEAD, ECONNABORTED},
    {Errc::output_missing, HOLDFAST_OUTPUT_MISSING, ECONNABORTED},
    {Errc::unproven, HOLDFAST_UNPROVEN, ECONNABORTED},
    {Errc::filter_bypassed, HOLDFAST_FILTER_BYPASSED, ECONNABORTED},
    {Errc::stale_store, HOLDFAST_STALE_STORE, ECONNABORTED},
    {Errc::no_record, HOLDFAST_NO_RECORD, ECONNABORTED},
    {Errc::rebooted, HOLDFAST_REBOOTED, ECONNABORTED},
    {Errc::socket_misused, HOLDFAST_SOCKET_MISUSED, ECONNABORTED},
    {Errc::message_too_long, HOLDFAST_MESSAGE_TOO_LONG, EMSGSIZE},
    {Errc::crashes_application, HOLDFAST_CRASHES_APPLICATION, ECONNABORTED},
    {Errc::timed_out, HOLDFAST_TIMED_OUT, ETIMEDOUT},
    {Errc::tls_failed, HOLDFAST_TLS_FAILED, EPROTO},
    {Errc::tls_unfinished, HOLDFAST_TLS_UNFINISHED, ECONNABORTED},
    {Errc::tls_truncated, HOLDFAST_TLS_TRUNCATED, EPROTO},
    {Errc::bad_message, HOLDFAST_BAD_MESSAGE, EBADMSG},
});
static_assert(std::ranges::all_of(kTranslations, [](const Translation& row) {
  return static_cast<int>(row.code) == row.status;
}));

// Fixed in size, so that reporting a failure cannot fail.
using Text = std::array<char, 512>;
thread_local int last_status = 0;
thread_local Text last_message{};
thread_local Text status_message{};

const char* keep(std::string_view text, Text& place) {
  place[text.copy(place.data(), place.size() - 1)] = 0;
  return place.data();
}

std::error_code error_of(int status) {
  if (status > 0) return static_cast<Errc>(status);
  return {holdfast_status_errno(status), std::generic_category()};
}

}  // namespace

int status_of(std::error_code error) {
  return error.category() == error_category() ? error.value() : -error.value();
}

int fail(std::error_code error, std::string_view message) noexcept {
  last_status = status_of(error);
  keep(message, last_message);
  return -holdfast_status_errno(last_status);
}

int fail_with_current_exception() noexcept {
  const auto fail_as = [](std::errc code, const char* message) {
    return fail(make_error_code(code), message);
  };
  try {
    throw;
  } catch (const std::system_error& error) {
    return fail(error.code(), error.what());
  } catch (const std::bad_alloc& error) {
    return fail_as(std::errc::not_enough_memory, error.what());
  } catch (const std::length_error& error) {
    return fail_as(std::errc::message_size, error.what());
  } catch (const std::out_of_range& error) {
    return fail_as(std::errc::result_out_of_range, error.what());
  } catch (const std::logic_error& error) {
    return fail_as(std::errc::invalid_argument, error.what());
  } catch (const std::exception& error) {
    return fail_as(std::errc::io_error, error.what());
  } catch (...) {
    return fail_as(std::errc::io_error, "an unknown exception");
  }
}

}  // namespace holdfast::capi

using namespace holdfast::capi;

int holdfast_last_status(void) { return last_status; }
const char* holdfast_last_message(void) { return last_message.data(); }

const char* holdfast_status_message(int status) {
  return keep(error_of(status).message(), status_message);
}

int holdfast_status_errno(int status) {
  constexpr int kHighestErrno = 4095;
  if (status <= 0) return status < -kHighestErrno ? EIO : -status;
  const auto* const found = std::ranges::find(kTranslations, status, &Translation::status);
  return found != kTranslations.end() ? found->cause : EIO;
}

int holdfast_status_ended(int status) { return holdfast::session_ended(error_of(status)) ? 1 : 0; }
