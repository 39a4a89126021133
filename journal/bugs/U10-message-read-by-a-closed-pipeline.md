# U10. A message was given to a pipeline that had been closed

Status: fixed

**Found by** an independent test of the Netty channel and the bindings, by a model that had not written them.

**How it showed.** A saved batch lost a race while its handler's thread was blocked for over 10 s. Its last message then committed with emptied fields
and no reply, and the terminal stayed connected. No release had it.

**Cause.** The server stopped waiting for the new pipeline, and the old channel was still the connection's.

**Fix.** A step whose channel has been closed for replacement is rolled back until there is a new one. A live channel is [no longer replaced](U2-write-lost-in-a-rebuild.md) after a race.

**Tests.** `tests/java/test_netty_races.py`: `test_a_loser_whose_thread_is_blocked_holds_up_nobody_and_misses_no_broadcast`.

**Cost.** That message may wait a second longer than it must.
