# BB1. A release on steps opens a handler's sessions a second time

Status: fixed

**Found by** an independent test of the clients and connectors, by a model that had not written them.

**How it shows.** After an upgrade from a handler to steps, every terminal was greeted again and had its state set afresh, and the upstream got a second sign-on.

**Cause.** A handler leaves out a session's section of events if it would only say that the session is opened. Steps took the missing section to mean the opposite.

**Fix.** It means opened for every reader. The steps of all releases store the section when they first see the connection.

**Test.** `Endings.StepsDoNotOpenAHandlersSessionAgain` in `tests/engine/endings_test.cpp`.
