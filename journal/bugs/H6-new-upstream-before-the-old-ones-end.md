# H6. A handler hears of an upstream's new connection before the old one's end

Status: fixed

**Found by** an independent test of the fixes, by a model that had not written them.

**How it showed.** An upstream reset while its input was waiting. The handler got `on_open` for the next connection, and then `on_close` for the old. One that forgets its upstream in `on_close` had none from then on.

**Cause.** The fix of [E6](E6-upstream-never-redialled.md) freed the slot as soon as its link was ending, and an ended link now delivers its input first.

**Fix.** For a handler, the next attempt waits until `on_close` has been called. Steps still dial at once, since their closed step may wait for the new connection.

**After a change of the host's address**, the old session used to be ended only a hold time later, in case its address was merely late. But it has no version record, so no start can resume it,
and only the reset needs the address. An upstream's session now ends at once, and the reset is tried for a hold time.

**After a change to `plain`**, the old connection is kept for a rollback, and another used to be dialled at once. Ending the old one would lose its answers at the rollback. So a handler that has an
`on_close` now waits out the hold time, gets the old connection's callbacks, and only then dials. A trial thus makes no second connection either. A start for another service cannot dial that upstream at all, unless
it has been moved to that service, and then the old session is judged at once.

**Cost.** A handler's upstream is dialled again only once the old connection's input has been handled. A restart before a late address has come forgets to reset the old connection.
After a deliberate change to `plain`, such a handler has no upstream for one hold time, and `holdfast hold` does not keep the old connection for longer.

**Since [stores are admitted or refused](../admission.md).** A change to `plain` is refused, and the old connection stays held. If an operator accepts it, the connection is reset
and closed at once, and only then is another dialled. That removes the wait of a hold time. The tests are those named `test_a_handler_hears_of_an_upstreams_end_*` in
`tests/server/test_upstreams.py` and `test_unjudged.py`, and `test_a_handlers_upstream_outlasts_a_trial_with_plain`.
