# BK7. After the hold time, a reversal goes ahead of a stored payment, and neither is marked

Status: fixed

**Found by** an independent test of the waits for earlier input, by a model that had not written them.

**Kind and promise.** Wrong order with no mark, after an ordinary fault. Release 0.5.0 has the same order, but promised no marks. Rule 3 of the server layer: if such a wait has to end, both are marked. The manual's table of unfinished waits has no such row.

**How it shows.** Two processes share a service whose hold time is 10 s, with no `order_limit`. One stores and acknowledges a payment, and is killed before its step has succeeded. The terminal dials the other and reverses. The reversal runs after 9.3 s without `may_overtake`. When the first process returns, the payment runs without `overtaken` (2 of 2). So the manual's advice, to keep a marked reversal as a row, does not save it.

**Control.** If the first process is back after 3 s, the payment runs first.

**Cause.** The filter described a debt that was no longer waited for as if it had been paid, so the turnstile granted the turn with no doubt.

**Fix.** It now describes such a debt as lapsed, for as long as the store stays away. A connection that passes it is marked as one that passes a silent peer is, and notes the time by which that input had come, which marks the input
when its store returns. The same goes for an operator's reset. The daemon also keeps the date of the oldest such debt, so that a connection which opened long ago does not skip its survey. Streams now mark both kinds of doubt too.

That debt lived only in the table, so a [table loss](BN3-a-table-loss-unmarks-a-lapsed-debt.md), a full table or a reboot ended the marks. The daemon now also keeps [a list of each service's stores](../debts.md#debts-that-the-table-has-lost),
which it saves with their marks. While the table may have lost a debt of one of them, every new connection of the service is marked.

**Wrong guesses.** A store was at first listed only if a sweep saw its owner, which a short life escaped. And the first version took the entries of sessions from before a reboot, which name no store, for the debts of a store that never came back.

**Test.** In `tests/order/test_debts.py`, `test_both_are_marked_once_a_store_has_been_away_for_the_hold_time`, `test_a_reversal_is_marked_once_a_full_table_has_dropped_the_debt` and `test_and_so_it_is_after_a_reboot` each failed without its fix.

**Cost.** After a reboot, new connections are marked until every store that served before it is back, and for up to 5 s more. If one never returns, that lasts a day. While the daemon is down, a full table no longer takes back the entries that have a debt.
