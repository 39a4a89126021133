# N12. The soak could freeze a standby that had become a server

Status: fixed

**Found by** a run of the soak with its usual seed, on a busy machine.

**How it showed.** An upgrade beside a frozen standby failed with "the new gateway never served", although every terminal was served.

**Cause.** The gateway had been restarted with fewer workers, and gave up its empty left-over stores a second later. The drill had just started the second standby, which took those stores, and then froze it. A standby does not replace
a frozen server, so the new gateway waited for them and never logged that it was serving. The drill meant to freeze a standby, so the check was wrong.

**Fix.** Once the old gateway has gone, the drill ends a frozen standby that holds a store's lock, as it does a slow one. It can only have taken that before it was frozen. One that holds no store stays frozen until the new gateway serves, as before.

**Test.** A scenario with 8 workers, and then 30 restarts with 2, each followed 0.92 to 1.07 s later by such an upgrade. Four of six runs failed. With the fix none of six did, although 74 of their 180 upgrades met the case. It takes a minute, so
the suite has only the soak.

**A wrong guess.** My first scenarios began the upgrade within 0.85 s of the restart, and all passed.
