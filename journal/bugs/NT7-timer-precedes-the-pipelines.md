# NT7. At a takeover, a timer committed before any pipeline existed

Status: fixed

**Found by** an independent test of the Netty channel, by a model that had not written it.

**How it showed.** A timer from `loop.begin()` numbered each notice and wrote it to a group. Every terminal missed one notice at each takeover.

**Cause.** The store can become this process's while the loop waits for steps, and timers ran next without building the stored channels. This is
[J1](J1-broadcast-after-restart.md) by another path.

**Fix.** Such a timer waits until the process serves and the channels are built. A task of `begin()` that meets the takeover halfway is undone and
runs again.

**Wrong turns.** A first patch made every task of `begin()` wait for the takeover. A standby that begins one each second would then have run all of
them at once.

**Test.** `test_a_standbys_timer_waits_for_the_takeover_and_then_reaches_everyone` in `tests/java/test_netty_attempts.py`, seen to fail without the
fix.

**Cost.** A standby's timers do not run until it takes over.
