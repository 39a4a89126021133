# SP1. After a kill, the rest of a small request waited behind every upload

Status: fixed

**Found by** a study of where resume time goes in 0.6.0, by a model that had not written it.

**How it showed.** Terminals that send a request in two writes got their replies 70 to 290 ms after all others. They were last in every traced kill with no outage.

**Cause.** The engine took any line that was still readable after a read for a bulk session. A line with carried input, or with a FIN behind its data, stays
readable after a short read. Once it was listed in the bulk lane, the event for its next segment did not bring it back.

**Fix.** Only a read of at least the quick lane's 16 KiB makes a session bulk.

**Tests.** `Turns.ARequestThatTakesTwoShortReadsDoesNotWaitBehindUploads` failed before.

**Cost.** None. [A waiting session](../a-waiting-session.md) has the figures.
