# H6. A handler hears of an upstream's new connection before the old one's end

Status: partly fixed

**Found by** an independent test of the fixes, by a model that had not written them.

**How it showed.** An upstream reset while its input was waiting. The handler got `on_open` for the next connection, and then `on_close` for the old. One that forgets its upstream in `on_close` had none from then on.

**Cause.** The fix of [E6](E6-upstream-never-redialled.md) freed the slot as soon as its link was ending, and an ended link now delivers its input first.

**Fix.** For a handler, the next attempt waits until `on_close` has been called. Steps still dial at once, since their closed step may wait for the new connection.

**After a change of the host's address**, the old session used to be ended only a hold time later, in case its address was merely late. But it has no version record, so no start can resume it,
and only the reset needs the address. An upstream's session now ends at once, and the reset is tried for a hold time.

**What is left.** A start with `plain`, or for another service, keeps the old connection for a rollback, and dials another. Ending the old one would lose its answers at the rollback, and
not dialling would leave a deliberate change without an upstream. The manual says to compare ids.

**Tests.** `test_a_handler_hears_of_an_upstreams_end_before_its_next_connection` in `tests/server/test_upstreams.py`. In `test_unjudged.py`,
`test_a_handler_hears_of_an_upstreams_end_first_after_a_change_of_address`, and `..._after_a_change_to_plain`, which is expected to fail.

**Cost.** A handler's upstream is dialled again only once the old connection's input has been handled. A restart before a late address has come forgets to reset the old connection.
