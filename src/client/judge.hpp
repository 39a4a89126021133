// Giving an owner its hold on a session's version record: a new record for a new session, or the
// predecessor's if the store is current (control/version_rule.hpp).
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "client/shim.hpp"
#include "client/ticket_contents.hpp"
#include "holdfast/owner.hpp"

namespace holdfast::client {

// Result i answers request i. The peers of those that are refused are reset. A request that brings
// a record is only checked against it. `were_put_off` is for StoreMarks::judge_late().
std::vector<Judged> judge(Shim& shim, std::span<const ResumeRequest> requests,
                          bool were_put_off = false);
// Says what judge() and the filter would, and changes nothing.
std::vector<std::error_code> dry_run(Shim& shim, std::span<const ResumeRequest> requests);
// As StoreMarks::put_off() says. It reads no record, and changes nothing.
std::vector<bool> find_at_rest(Shim& shim, std::span<const ResumeRequest> requests);
// Resets a held session. No error if it had already ended.
std::error_code abandon(Shim& shim, const Ticket& ticket);
std::error_code abandon(Shim& shim, std::uint64_t id);
// As StoreMarks describes these two.
std::size_t reset_missing(Shim& shim, const std::function<bool(std::uint64_t)>& is_stored);

// Owner::judge(), by whichever active owner of this process serves the ticket. It is for a Stream
// that is used before it has been shown to an Owner. Errc::standing_by if there is none.
Judged judge_by_any_owner(const ResumeRequest& request);

// These two are for a session that the filter has just given to this owner as a new one, and they
// reset it if it can have no record. The first follows a claim, and the second an offer.
Judged make_record(Shim& shim, const TicketContents& ticket, std::uint32_t mark,
                   const control::VersionState& first = {});
Judged take_blank_record(Shim& shim, const TicketContents& ticket, std::uint32_t mark);
// Whether the record shows that nothing was ever released, which a refilled table cannot.
bool is_known_blank(Shim& shim, std::uint64_t id);

// A call that presents the request's ticket and position.
control::DetailedCall presentation(const ResumeRequest& request);
// Whether its peer is waiting for us. An upstream may be idle, but the terminals wait for it.
bool is_awaited(const control::DetailedCall& described);

}  // namespace holdfast::client
