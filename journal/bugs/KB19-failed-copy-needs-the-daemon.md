# KB19. A copy that fails while the daemon is down stops its worker

Status: open

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. An independent test then reproduced it.

**How it shows.** If a copy fails while the daemon or its disk is down, the worker exits every 20 s and serves nobody.
A running daemon of 0.4.0 has the same effect, which is the form that the script shows.

**Cause.** By choice, a store goes on with one copy only once the daemon has saved a mark of that.

**To try.** Accept a second place for the mark.

**What is unsound.** It cannot be the surviving copy, whose loss the mark must reveal.

**Test.** [`tools/old_daemon_stops_one_copy.py`](../../tests/finds/tools/old_daemon_stops_one_copy.py) shows it, and is expected to fail.
