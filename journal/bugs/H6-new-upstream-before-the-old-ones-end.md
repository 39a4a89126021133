# H6. A handler hears of an upstream's new connection before the old one's end

Status: partly fixed

**Found by** an independent test of the fixes, by a model that had not written them.

**How it showed.** An upstream reset while its input was waiting. The handler got `on_open` for the next connection, and then `on_close` for the old. One that forgets its upstream in `on_close` had none from then on.

**Cause.** The fix of [E6](E6-upstream-never-redialled.md) freed the slot as soon as its link was ending, and an ended link now delivers its input first.

**Fix.** For a handler, the next attempt waits until `on_close` has been called. Steps still dial at once, since their closed step may wait for the new connection.

**What is left.** After a change of the host's address, the old session is ended only a hold time later, and waiting for that would leave the gateway without an upstream. The manual says to compare ids. No test shows this part.

**Test.** `test_a_handler_hears_of_an_upstreams_end_before_its_next_connection` in `tests/server/test_upstreams.py`.

**Cost.** A handler's upstream is dialled again only once the old connection's input has been handled.
