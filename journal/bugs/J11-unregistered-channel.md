# J11. `server.upstream()` gave a channel that was not yet registered

Status: fixed

**Found by** an independent test of Java and TLS, by a model that had not written the code.

**How it showed.** A handler on a `StepExecutorGroup` got "channel not registered to an event loop", and its terminal was reset: 4
to 10 terminals in 60 redials.

**Cause.** The channel was put in the map before Netty had registered it.

**Fix.** Other threads see only channels that are registered and opened. See [J2](J2-inactive-twice.md).

**Tests.** `tests/java/test_netty_life.py`: `test_an_upstream_is_not_given_to_another_thread_before_it_is_registered`.

**Cost.** None.
