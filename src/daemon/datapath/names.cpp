#include "daemon/datapath/names.hpp"

#include <array>

namespace holdfast::daemon {

const char* name_of(Reason reason) {
  static constexpr std::array kNames{"none",
                                     "finished",
                                     "reset_by_peer",
                                     "aborted",
                                     "reset_by_operator",
                                     "hold_expired",
                                     "input_behind",
                                     "input_ahead",
                                     "output_missing",
                                     "unproven",
                                     "filter_bypassed",
                                     "stale_store",
                                     "no_record",
                                     "rebooted",
                                     "abandoned",
                                     "message_too_long",
                                     "bad_message",
                                     "handler_failed",
                                     "crashes_application",
                                     "over_limit",
                                     "timed_out",
                                     "tls_failed",
                                     "socket_misused"};
  static_assert(kNames.size() == kReasonCount);
  const auto index = static_cast<std::size_t>(reason);
  return index < kNames.size() ? kNames[index] : "unknown";
}

const char* name_of(filter::Counter counter) {
  static constexpr std::array kNames{"opened",
                                     "held",
                                     "spliced",
                                     "rebuilt",
                                     "adopted",
                                     "acks_withheld",
                                     "commits_with_reply",
                                     "segments_passed",
                                     "early_replies",
                                     "segments_made",
                                     "chunks_taken",
                                     "chunks_freed",
                                     "copy_full",
                                     "notices_lost",
                                     "drop_malformed",
                                     "drop_checksum",
                                     "drop_out_of_window",
                                     "drop_no_listener",
                                     "drop_unknown_session",
                                     "drop_stale_socket",
                                     "drop_table_full",
                                     "drop_frozen",
                                     "drop_unfiltered",
                                     "drop_translated",
                                     "drop_internal"};
  static_assert(kNames.size() == static_cast<std::size_t>(filter::Counter::count),
                "name every counter, in order");
  return kNames.at(static_cast<std::size_t>(counter));
}

}  // namespace holdfast::daemon
