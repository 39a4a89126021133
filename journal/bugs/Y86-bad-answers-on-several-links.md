# Y86. A bad answer on each of several links stopped a gateway on streams for good

Status: partly fixed

**Found by** an independent test of the fixes, by a model that had not written them.

**How it showed.** An issuer sent a message that made the handler throw on both of its links, and every terminal waited for it. The process died once a
second, and no terminal was answered in 45 s.

**Cause.** The fix of [Y82](Y82-bad-answer-stops-the-gateway.md) covered only one suspect.

**Fix.** It covers up to three, which is where the server layer begins to take failures for a bad release.

**What is left.** Four such streams, while no other can consume anything, keep ending the process until a release or `holdfast reset` deals with them. That
comes from the fix of [U82](U82-outage-blames-the-handled-stream.md), which stays because its bug was worse. There an ordinary outage of the database reset every busy session, and here none is reset.

**Test.** `test_a_bad_message_is_reset_although_all_other_streams_wait_for_it` in `tests/python/test_blame.py` failed before for two and three streams, and is expected to fail for four.

**Cost.** An outage that only two or three streams meet resets them, as in 0.3.0.
