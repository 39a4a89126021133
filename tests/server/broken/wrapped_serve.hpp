// The linker sends the gateway's call of serve() to broken_serve().
#pragma once

#include "holdfast/server.hpp"

using holdfast::Connection;
using holdfast::Handler;
using holdfast::ServerOptions;

int real_serve(const ServerOptions& options, const Handler& handler,
               unsigned workers) asm("__real_" WRAPPED);
int broken_serve(const ServerOptions& options, const Handler& handler,
                 unsigned workers) asm("__wrap_" WRAPPED);
