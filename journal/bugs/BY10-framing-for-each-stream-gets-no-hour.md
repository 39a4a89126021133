# BY10. In Python, a bad release resets all stored sessions after a minute if each Stream has its own Framing

Status: fixed

**Found by** an independent test of the clients and connectors, by a model that had not written them.

**Kind and promise.** Sessions are lost to a rollback that comes in time. `Framing.function()` says that a stored session waits "for a minute, or an hour if over three do".

**How it shows.** Eight terminals waited under a release whose framing function always raises, and it was rolled back after 70 s. All eight had been reset as `bad_message`. That was so with one `Framing` for each Stream (2 of 2 runs), and with one for each call, as in [BU4](BU4-framing-for-each-call-is-doubted-for-ever.md) (one run).

**Control.** With one `Framing` for all, the eight were answered after the rollback (one run).

**Release 0.5.0.** It resets them too (one run), and promised no wait.

**Cause.** The fix of BU4 moved the doubt to the Stream, but the count of Streams that wait, `_doubted`, stayed with the `Framing`. So it never exceeds one.

**Script.** `framing_for_each_stream_gets_no_hour.py`, with `EACH=call` for the second form.

**Fix.** The process keeps that count.

**Test.** `test_many_streams_wait_an_hour_although_each_has_its_own_framing` in `tests/python/test_framing_functions.py` failed before.

**Cost.** In a program that makes a `Framing` for each Stream or call, garbage at the start of a fourth stored session's input makes all such sessions wait for the hour.
