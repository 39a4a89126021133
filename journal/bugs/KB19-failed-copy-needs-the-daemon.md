# KB19. A copy that fails while the daemon is down stops its worker

Status: open

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. An independent test then reproduced it.

**How it shows.** If a copy fails while the daemon or its disk is down, the worker exits every 20 s and serves nobody.
A running daemon of 0.4.0 has the same effect, which is the form that the script shows.

**Cause.** By choice, a store goes on with one copy only once the daemon has saved a mark of that.

**Why it stays.** Take two histories. In one, the power fails at noon and the directory's disk does not come back. In the other, the daemon ends at noon, the mirror's disk drops out, the store serves on, the power
fails, and only the mirror's disk comes back. The mirror and the daemon's disk then hold the same bytes in both. The first must be served with no operator, and serving the second loses acknowledged data in silence.
So a server that goes on must first have written to some third disk that outlasts a power failure, and it knows of none.

- The surviving copy cannot be that place, since its loss is what the mark must reveal.
- Shared memory, which serves [V20](V20-plain-start-hides-a-restore.md), does not outlast the power.
- The failed copy could be marked as half-made, but only while its disk still takes writes.

Nothing is lost meanwhile, and the worker goes on as soon as the daemon has saved the mark.

**Test.** [`tools/old_daemon_stops_one_copy.py`](../../tests/finds/tools/old_daemon_stops_one_copy.py) shows it, and is expected to fail.
