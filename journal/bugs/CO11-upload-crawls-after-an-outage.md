# CO11. An upload crawls after an outage on a clean link

Status: open

**Found by** an independent test of the filter and the pacer at 0.5.0, by a model that had not written the product.

**How it shows.** After an outage, an upload on a long path is many times slower for several seconds.
Over 200 ms, 1 MB took 0.2 s before an outage of 3 s, and over 6 s after it. BBR was not affected.

**Cause.** By reading, Linux lowers its slow-start threshold at each time-out behind our zero window, down to two segments.

**To try.** Extend the third rule of [long holes](../long-holes.md) to such peers. A prototype passed the script, but spends one of the peer's retries.

**What is unsound.** The rule cannot be limited to long flights, because the first segment shuts the window before the flight shows.

**Why every cure spends a retry.** `tcp_enter_loss` lowers the threshold again unless `icsk_retransmits` is nonzero, and only a time-out behind an open window raises that count. So the first time-out has to meet an open window, which is the retry.
Undoing the time-outs by an echo gains nothing, since each one also overwrites the threshold and the window that an undo would restore.

**Test.** [`core/upload_crawls_after_a_clean_outage.py`](../../tests/finds/core/upload_crawls_after_a_clean_outage.py) shows it, and is expected to fail.
