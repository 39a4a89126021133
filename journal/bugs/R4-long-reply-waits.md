# R4. In a paced recovery, the end of a long reply waits for every other session

Status: partly fixed

**Found by** an independent test of the whole system under load, by a model that had not written it.

**How it shows.** Among 2,000 card terminals on a 300 ms link with no loss, 30 asked for 20 kB. They had it
3.1 s after the return, where 1.9 s is allowed. Without pacing it took 0.5 s.

**Cause.** `defers_output` refuses output past `kFirstReplyBytes` and queues nothing for it. It therefore
waits for the reopening, and `weight_of` puts those sessions last.

**Fix.** The first 64 KiB are queued as `Rank::repeat`. With no such bound, one download would starve all reopenings.

**Left.** The end of a longer reply still waits for its reopening, though [for 20 s at most](CO2-pushes-keep-windows-shut.md). A shorter one can crawl, as [RG1](RG1-paced-reply-crawls.md).

**Test.** `Queue.ALongFirstReplyDoesNotWaitForTheReopening` in `tests/protocol/queue_test.cpp`. It replaces a test among 400 real sessions, which
passed with the fix, but which a busy machine could fail by reopening the window before the peer's ACK.

**Cost.** Each download puts up to 35 more packets ahead of the reopenings.

**Test of what is left.** [`left/paced_reply_over_64_kib_waits.py`](../../tests/finds/left/paced_reply_over_64_kib_waits.py) has replies of 70 kB, and is expected to fail. They took up to 4.9 s, against 2.0 s without pacing.
