# U25. With `halfClose`, hang-ups made a bad release seem sound

Status: fixed

**Found by** an independent test of the Netty channel, by a model that had not written it.

**How it showed.** Every message threw, while a health check connected and hung up. All ten stored sessions were reset.

**Cause.** The step of a FIN counted as a message that had passed. [Y3](Y3-hang-ups-acquit-a-bad-release.md) had covered only programs without `halfClose`.

**Fix.** It is a kind of step of its own.

**Tests.** `tests/java/test_netty_life.py`: `test_hang_ups_do_not_speak_for_a_release_that_allows_a_half_close`, seen to fail without the fix.

**Cost.** None.
