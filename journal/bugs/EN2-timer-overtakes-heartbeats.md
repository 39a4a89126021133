# EN2. A session's timer overtakes its own heartbeats during a download

Status: fixed

**Found by** an independent test of the engine at 0.5.0, by a model that had not written the product.

**How it shows.** During a long download, a session's idle timer runs ahead of its acknowledged heartbeats, and can end it.
A timer of 3 s ran with six heartbeats waiting, and the download was reset half way. Release 0.4.0 does the same.

**Cause.** It is that of EN1. Input is also never offered between two `drained` events.

**Fix.** [The rule for waiting input](../waiting-input.md) holds the timer for as long as the peer goes on reading. After 30 s in which it takes nothing, the timer runs with `may_overtake`, since it may be what ends that session.

**What was tried or rejected.** Offering input before `on_drain` corrupts replies, since a handler would begin an answer in the middle of another.

**Test.** `Waits.ATimerWaitsForHeartbeatsBehindADownloadOfAnyLength` in `tests/engine/waits_test.cpp`.

**Cost.** The store's other deadlines wait for that input too, for 5 s.
