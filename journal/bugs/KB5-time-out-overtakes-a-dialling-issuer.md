# KB5. A time-out overtakes the answer of an issuer that dials in

Status: fixed

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. An independent test then reproduced it.

**How it shows.** A time-out waits only 5 s for another terminal's input, so a stall reverses payments that an issuer which dials in has answered.
All ten payments were reversed, although their answers had been acknowledged within 0.1 s.

**Cause.** Only an upstream's input is waited for without limit, and paused input not at all.

**Fix.** [The rule for waiting input](../waiting-input.md) makes a deadline wait 30 s for a terminal's input, whether that is in a slow step, paused or failing. The deadline and the late input are then marked.

**What was tried or rejected.** A wait without limit let one terminal stop every time-out of its store ([BK5](BK5-one-download-stops-all-time-outs.md)).

**Test.** `Waits.ARowWaitsForTheSlowStepOfAnIssuerThatHasDialledIn` and `Waits.ARowWaitsForAPausedAnswer` in `tests/engine/waits_test.cpp`.

**Cost.** A terminal's step that blocks or keeps failing makes its store's time-outs up to 30 s late, or `order_limit`.
