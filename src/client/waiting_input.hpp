#pragma once

#include "holdfast/waiting_input.hpp"

namespace holdfast::client {

class Shim;

// As WaitingInput::look(). `shim` is null for a plain owner.
std::optional<WaitingInput::Status> look_at_input(Shim* shim, const WaitingInput::Name& session);

}  // namespace holdfast::client
