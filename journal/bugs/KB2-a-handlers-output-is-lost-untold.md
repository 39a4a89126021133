# KB2. A handler's committed output is lost without a word

Status: fixed

**Found by** a review of the code and the manual, and then shown on the real system by a model that had written neither.

**How it shows.** A handler forwarded payments to its issuer, and told the terminals so. Five were in flight when the link was reset or the host rebooted, and nothing showed that they had not arrived.

**Cause.** The engine listed sent messages only for steps.

**Fix.** `Connection::unacknowledged()` shows `on_close` the output that any peer is not known to have. Each such `send()` to an upstream also becomes an undelivered row.

**What was tried or rejected.** Rows would not do for terminals, since anyone could fill the store by asking for a download and resetting.

**Test.** `Endings.WhatAHandlersUpstreamNeverGotIsKept` and `Closes.ShowAHandlerWhatItsTerminalNeverGot` in `tests/engine/endings_test.cpp`, and `test_on_close_has_the_output_that_the_peer_never_got` in `tests/python/test_leftovers.py`.

**Cost.** Each `send()` to an upstream takes 16 more bytes in the store until it is acknowledged. With TLS the store also keeps a copy of the clear text, for terminals too if the handler has an `on_close`. What 0.5.0 sent inside TLS before an upgrade is not shown.
