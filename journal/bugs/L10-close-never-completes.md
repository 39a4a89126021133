# L10. Closing an unreachable terminal did not bring `channelInactive`

Status: fixed

**Found by** an independent test of the fixes in the clients, by a model that had not written them.

**How it showed.** A handler closed a silent terminal whose link was cut. `channelInactive` had not run after 100 s, where 0.3.0 runs it
at once. A sign-on that is freed there stayed taken meanwhile.

**Cause.** Since the fix of [J2](J2-inactive-twice.md), `channelInactive` runs in the closed step, so that it takes effect once. That
step waits for the ACK of the FIN, or for TCP to give up.

**Fix.** If the closed step has not come 2 s after a close is committed, the channel is closed in a step of its own, which also puts a note. A successor builds no pipeline for a
connection with that note, so the effects still happen once. The connection itself goes on closing, and its closed step goes to the server channel's handler alone.

**Wrong turns.** These were reasoned through and not built. A limit on the close would reset a terminal that is only slow to take its last reply. A note for every close would
cure what remains, but a rollback to 0.3.0 would leave such rows in the table for good.

**After a crash.** A successor did not know of a close from the last 2 s, and waited for the closed step. It now asks the engine whether each stored session has been closed, which needs no note.

**Tests.** `test_closing_an_unreachable_terminal_brings_channel_inactive_once` in `tests/java/test_netty_life.py`, and `test_a_crash_just_after_closing_an_unreachable_terminal_does_not_delay_its_end` in `tests/java/test_netty_delays.py`. Both were seen to fail without their fix.

**Cost.** A timer for each close, and a step and a row for a slow one.
