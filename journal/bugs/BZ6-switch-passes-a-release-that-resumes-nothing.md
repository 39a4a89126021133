# BZ6. `gateway-switch` passes a release that resumes no session, if they were held before it began

Status: fixed

**Found by** an independent test of the operator's tools, units, packages and alerts at ef6499bb, by a model that had not written them.

**Kind and promise.** Lost sessions, and a rollout that goes on to the next host. The manual says that the new program has 30 s to resume the sessions or the old one is brought back, and that "an interrupted switch that is run again goes back to the release from before its first run". It is a remainder of BC4.

**How it shows.** A release owns its stores and resumes nothing. The switch is interrupted while it waits, as by an impatient operator or a lost `ssh`, and is run again. It prints "This host has been well" and "bad is serving", and exits with 0, while all 20 sessions are held and no terminal is answered.
That happened in 2 of 2 runs with a Stream program that loads no rows, and in 2 of 2 with a handler whose `on_start` blocks. One switch is enough if the old gateway is down when it begins (`HOW=down`, one run), as in an emergency. These runs used the stand-in for systemd.
A guest with real systemd and the shipped units did the same with the Stream program, and all 20 terminals were reset when their hold ended (one run).

**Control.** A switch that is not interrupted brings the old release back, and all 20 are answered (one run of each program). 0.5.0 has the bug too (one run, with the handler).

**Cause.** Both tests excuse whatever was held before. The script sets `untried_before` to the present number of held sessions, so `is_serving` is true at once. `verify` counts only sessions that were held since `began`. The script's own `holdfast hold` then puts their resets beyond the watch.

**Script.** `rerun_switch_keeps_sessions_held.py`, and `rerun_switch_gives_up.py` with `HOW=blocks`. They are in `tests/finds/tools`.

**Fix.** The first run's count of sessions that were already held is kept in the file `excused`, for a switch that is run again. If no session is live when a switch begins, only a tenth of the held ones are excused. Excusing none would take a sound release back, in an emergency, for one session that nobody can resume.

**Test.** `test_sessions_that_were_held_before_a_switch_must_be_resumed_too` in `tests/daemon/test_switch.py`.

**Cost.** On a host whose only sessions are held ones that no release will resume, a switch is taken back until those have been reset.
