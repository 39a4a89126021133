# R4. In a paced recovery, the end of a long reply waits for every other session

Status: open

**Found by** an independent test of the whole system under load, by a model that had not written it.

**How it shows.** Among 2,000 card terminals on a 300 ms link with no loss, 30 asked for 20 kB. They had it
3.1 s after the return, where 1.9 s is allowed. Without pacing it took 0.5 s.

**Cause.** `defers_output` refuses output past `kFirstReplyBytes` and queues nothing for it. It therefore
waits for the reopening, and `weight_of` puts those sessions last.

**To try.** Queue the first 64 KiB as `Rank::repeat`. With no such bound, one download would starve all
reopenings.

That was weighed and not built. It only moves the wait to replies over 64 KiB, and it puts up to 35 more packets for each download ahead of
every reopening, which needs measuring on the narrow links first.

**Test.** `test_a_long_reply_does_not_wait_for_the_reopenings` in `tests/known/test_waits.py`, which is
expected to fail. It checks the order of the segments among 400 sessions, and not the time.
