// Turning connected sockets into Sessions.
#pragma once

#include <memory>
#include <vector>

#include "client/shim.hpp"
#include "client/ticket_contents.hpp"
#include "holdfast/owner.hpp"

namespace holdfast::client {

// Result i answers socket i. `shim` is null for a plain owner. A socket stays in `sockets` only if
// the filter takes no calls just now. Any other that cannot be claimed is closed, which holds its
// session until the daemon offers it again. The daemon offers none that is already this owner's, so
// an accepted session whose socket died during the claim is added to `socketless`.
std::vector<Resumed> claim(const std::shared_ptr<Shim>& shim, std::span<UniqueFd> sockets,
                           std::vector<control::Ref>& socketless);

// The ticket for what a `claim` call, or an `arm` call with kFresh, has just returned.
TicketContents contents_of(const control::DetailedCall& entry, Shim& shim);

}  // namespace holdfast::client
