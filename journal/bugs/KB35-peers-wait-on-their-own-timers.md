# KB35. gVisor and BBR uploaders can wait on their own timers

Status: open

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. That reading did not reproduce it.

**How it shows.** After an outage, gVisor peers and BBR uploaders can wait on their own timers for a minute or more.

**Cause.** The wait is the peer's own, and the reopened window does not end it.

**To try.** None is known.

**Test.** [`left/gvisor_doubles_its_timer.py`](../../tests/finds/left/gvisor_doubles_its_timer.py) is expected to fail. Six lost requests waited 0.2 to 6.4 s, each twice as long as the last. `sack = true` changed nothing for the tests' gVisor peer, which does not turn SACK on. A host without timestamps kept each wait at 0.2 s.
No script shows BBR's part. It comes by chance in `tests/wire/test_random.py`, which moves such a peer to Reno.
