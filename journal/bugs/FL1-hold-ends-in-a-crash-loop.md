# FL1 to FL5. The hold ended while the gateway kept coming back

Status: partly fixed

**Found by** a study of the failures that a fleet meets, by a model that had not written the code.

**How it showed.** One request that crashed a steps program cost 14,999 of 15,000 other terminals their sessions, although the program was back
within 10 s each time (FL1). So did a record that crashed its reader (FL2), a request that hung (FL3), a release that crashed on 5% of requests (FL4), and a
disk that stalled or failed across a restart (FL5).

**Cause.** Only a splice started a new hold. A replacement that died or hung early never reached most of its sessions.

**Fix.** The daemon [prolongs the holds](../prolonged-holds.md) of a store whose recovery is under way or was cut short.

**Tests.** `tests/daemon/test_prolonged_holds.py`, `tests/server/test_struggling_starts.py` and `tests/daemon/hold_rule_test.cpp`.

**Cost.** The terminals keep their sessions, but still wait for as long as the crashes last, which was 127 s in FL1's case.

**Test of what is left.** A connection from the outage is in no store, so its hold is not prolonged. A new daemon does not know of a dead owner's recovery, and gives its sessions only 20 s. [`left/crash_loop_cuts_holds_short.py`](../../tests/finds/left/crash_loop_cuts_holds_short.py) shows the first, and with `HOW=daemon` the second. Both are expected to fail. The end of every hold after 15 minutes is [a stated limit](../../docs/guarantees.md).
