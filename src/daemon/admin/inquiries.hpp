// The answers to `holdfast why` and `holdfast verify`. docs/cli.md describes their fields.
#pragma once

#include "daemon/admin/report.hpp"
#include "daemon/admin/selection.hpp"

namespace holdfast::daemon {

// `since` is by the wall clock.
Json tell_story(const Sources& sources, const Setup& setup, const Selection& selection,
                Millis since);
Json verify(const Sources& sources, const Setup& setup, const Selection& selection, Millis since);

}  // namespace holdfast::daemon
