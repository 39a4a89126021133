# BK1. One terminal that is switched off in an outage stops every time-out of its store

Status: fixed

**Found by** an independent test of the waits for earlier input, by a model that had not written them.

**Kind and promise.** A long wait after an ordinary fault, brought by the fix of KB5. Rule 4 of the server layer, and the cure of V22: an absent terminal costs the others nothing.

**How it shows.** A terminal sends a request while the server is down, and is switched off before the server is back. Another terminal then asks for a timer of 1 s. It had not fired after 42 s, whether the neighbour does not answer or the route is gone, nor after 300 s in one longer run. `status` gave the oldest unhandled message as 0.00 s. With the default `order_limit`, the wait should last until the absent session is reset, which the README puts at 15 minutes.

**Control.** If the absent terminal has sent nothing, the timers take 1.0 s. With release 0.5.0 they take 6.0 s.

**Cause.** By reading. The session stays held, since it cannot be resumed. `Line::unread_since()` counts the filter's input of a held session, and `Slot::obstacle()` calls that `Wait::application`, which never stands still. The limit of 5 s used to hide this.

**Fix.** [A bound on each wait](../waiting-input.md#why-a-deadline-cannot-wait-for-ever) lets other deadlines go ahead, marked, once the input of a session without a socket has waited 5 s.

**Test.** `Waits.ASessionThatCannotBeResumedHoldsOtherDeadlinesBackForSeconds` in `tests/engine/waits_test.cpp`.
