# NT19. A read time-out takes a slow step for the peer's silence

Status: open

**Found by** an independent test of the Netty channel at 0.5.0, by a model that had not written the product.

**How it shows.** In Netty, a step that outlasts a read time-out gets its waiting terminal closed.
Behind a time-out of 3 s, all ten terminals were closed as the replies of their 4 s steps left. This remains of U89.

**Cause.** By reading, the postponed check runs at the commit, and the handler counts from the step's start.

**To try.** Ask the engine since when it has waited for the peer, and run the time-out only a whole period after that. That should cure NT20 and U90 too.

**Test.** [`netty/slow_step_taken_for_silence.py`](../../tests/finds/netty/slow_step_taken_for_silence.py) shows it, and is expected to fail.
