# KB5. A time-out overtakes the answer of an issuer that dials in

Status: open

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. An independent test then reproduced it.

**How it shows.** A time-out waits only 5 s for another terminal's input, so a stall reverses payments that an issuer which dials in has answered.
All ten payments were reversed, although their answers had been acknowledged within 0.1 s.

**Cause.** Only an upstream's input is waited for without limit, and paused input not at all.

**To try.** Wait for all input that the host has, or mark a time-out that has not.

**Test.** [`again/time_out_overtakes_dialling_issuer.py`](../../tests/finds/again/time_out_overtakes_dialling_issuer.py) shows it, and is expected to fail.
