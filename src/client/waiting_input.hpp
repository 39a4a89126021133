#pragma once

#include "control/record_layout.hpp"
#include "holdfast/waiting_input.hpp"

namespace holdfast::client {

class Shim;

using Declaration = std::pair<WaitingInput::Name, WaitingInput::Debt>;

// As the calls of WaitingInput. `shim` is null for a plain owner.
std::optional<WaitingInput::Status> look_at_input(Shim* shim, const WaitingInput::Name& session,
                                                  bool asks = false);
void look_at_input(Shim* shim, std::span<const WaitingInput::Name> sessions,
                   std::vector<std::optional<WaitingInput::Status>>& answers, bool asks);
std::optional<std::vector<WaitingInput::Status>> survey_input(Shim* shim, const Address& peer);
void declare_input(Shim* shim, std::span<const Declaration> debts);
void note_overtaking(Shim* shim, WaitingInput::Time opened_at);
WaitingInput::Time overtaken_before(Shim* shim);
void note_hold_up(Shim* shim, WaitingInput::Time ended);
WaitingInput::Time doubt_until(Shim* shim);
// Dates a new record back to its connection's opening, which a later table then knows.
void date_from_opening(Shim& shim, control::Origin& origin);

}  // namespace holdfast::client
