# BK7. After the hold time, a reversal goes ahead of a stored payment, and neither is marked

Status: partly fixed

**Found by** an independent test of the waits for earlier input, by a model that had not written them.

**Kind and promise.** Wrong order with no mark, after an ordinary fault. Release 0.5.0 has the same order, but promised no marks. Rule 3 of the server layer: if such a wait has to end, both are marked. The manual's table of unfinished waits has no such row.

**How it shows.** Two processes share a service whose hold time is 10 s, with no `order_limit`. One stores and acknowledges a payment, and is killed before its step has succeeded. The terminal dials the other and reverses. The reversal runs after 9.3 s without `may_overtake`. When the first process returns, the payment runs without `overtaken` (2 of 2). So the manual's advice, to keep a marked reversal as a row, does not save it.

**Control.** If the first process is back after 3 s, the payment runs first.

**Cause.** The filter described a debt that was no longer waited for as if it had been paid, so the turnstile granted the turn with no doubt.

**Fix.** It now describes such a debt as lapsed, for as long as the store stays away. A connection that passes it is marked as one that passes a silent peer is, and notes the time by which that input had come, which marks the input
when its store returns. The same goes for an operator's reset. The daemon also keeps the date of the oldest such debt, so that a connection which opened long ago does not skip its survey. Streams now mark both kinds of doubt too.

**What is left.** The debt lives in the table. A reboot loses it, and so does a table loss if the store then stays away for another two hold times, or a table that is full.

**Test.** `test_both_are_marked_once_a_store_has_been_away_for_the_hold_time` in `tests/order/test_debts.py` failed without the fix.

**Cost.** If a store never returns, connections from the addresses that it owed stay marked until the table is lost or needs the room.
