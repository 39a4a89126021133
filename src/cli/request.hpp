// Asking the daemon. daemon/admin/admin.hpp describes the exchange.
#pragma once

#include <functional>
#include <string_view>

#include "control/channel.hpp"
#include "daemon/sys/json.hpp"

namespace holdfast::cli {

using daemon::Json;

// Calls `on_line` with each line of the answer. Throws the daemon's refusal as std::runtime_error,
// and a daemon that is not there, or stops meanwhile, as std::system_error.
void ask(const Json& request, const std::function<void(std::string_view)>& on_line,
         const std::string& path = control::default_socket_path());

// For an answer of one line.
Json ask(const Json& request);

}  // namespace holdfast::cli
