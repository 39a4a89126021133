# CL2. After a crash, a finished Stream's waiting messages were taken to be in doubt

Status: fixed

**Found by** an independent test of Streams, by a model that had not written them.

**How it showed.** The program of [CL1](CL1-finished-stream-drops-messages.md) was killed and replaced at once. `message()` gave none of its 50
messages, although the record vouched for the row.

**Cause.** The list of endings that cast no doubt on a row lacked `finished`, because a live Stream finishes only when its input is consumed. A loaded
row is finished as soon as its connection is.

**Fix.** The list has `finished`, and `tls_truncated`, which is the same ending without a close_notify.

**Test.** `test_they_are_given_after_an_orderly_close_and_a_crash` in `tests/python/test_waiting_messages.py`, seen to fail without the fix. The TLS
form has no test.

**Cost.** None.
