# Z2. A terminal that is switched off at a restart slows its worker for 15 minutes

Status: fixed

**Found by** an independent test of the fixes, by a model that had not written them.

**How it showed.** One such terminal on the host's own link blocked its worker for 25 ms in every 250 ms.

**Cause.** Each attempt to resume waits 20 ms for its handshake. Since the fix of [A2](A2-unreachable-at-resume.md), attempts go on after the hold time.

**Fix.** After the first hold time, the server layer tries only every 2 s, or six times in a hold time if that is more often. With a hold
time of 1.5 s or less nothing changes.

**Test.** `test_an_idle_peer_that_was_unreachable_at_the_restart_is_served_later` in `tests/wire/test_unanswered.py` counts the attempts.

The finder's script has a hold time of 3 s, so it still sees two attempts a second, which took 0.34 s in 6 s. It allows 0.3 s.

**Cost.** A terminal that comes back after the hold time waits up to 2 s. Each attempt still blocks for as long.
