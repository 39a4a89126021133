# KB2. A handler's committed output is lost without a word

Status: partly fixed

**Found by** a review of the code and the manual, and then shown on the real system by a model that had written neither.

**How it shows.** A handler forwarded payments to its issuer, and told the terminals so. Five were in flight when the link was reset or the host rebooted, and nothing showed that they had not arrived.

**Cause.** The engine listed sent messages only for steps.

**Fix.** It lists what a handler sends to an upstream too. When that link's close commits, each `send()` that is not known to be acknowledged becomes an undelivered row.

**What is left.** A handler still does not learn what an accepted connection never got. Rows would not do for that, since anyone could fill the store by asking for a download and resetting. It needs a new call on `Connection`. Output that 0.5.0 sent before an upgrade is not listed either.

**Test.** `Endings.WhatAHandlersUpstreamNeverGotIsKept` in `tests/engine/endings_test.cpp`.

**Cost.** Each `send()` to an upstream takes 16 more bytes in the store until it is acknowledged, and with TLS a copy of its text. A link that fails usually leaves some rows, if only of heartbeats.
