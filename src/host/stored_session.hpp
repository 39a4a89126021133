// What can be done with a stored session that has no Line.
#pragma once

#include <system_error>

#include "holdfast/owner.hpp"
#include "store/saved_session.hpp"

namespace holdfast::host {

// What to present to the filter for it. Throws Errc::damaged_ticket.
inline ResumeRequest resume_request(const store::SavedSession& saved) {
  return {Ticket::parse(saved.origin.ticket),
          {.input = saved.input.end(),
           .output_begin = saved.output.begin(),
           .output_end = saved.output.end(),
           .input_ended = saved.has(store::kInputEnded),
           .output_ended = saved.has(store::kOutputEnded),
           .version = saved.version}};
}

// Resets it without a socket. If the filter cannot be told, the end of its hold does that.
inline void abandon(Owner& owner, const store::SavedSession& saved) {
  try {
    owner.abandon(Ticket::parse(saved.origin.ticket));
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): the shard hears of a fence.
  }
}

}  // namespace holdfast::host
