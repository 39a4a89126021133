# Y82. One bad answer from an upstream stopped a gateway on streams for good

Status: fixed

**Found by** an independent test of the fixes, by a model that had not written them.

**How it showed.** A gateway had one request at a time with its issuer, and left the others waiting. One answer made the handler throw. The process died
every 10 s, and no terminal was answered in 65 s.

**Cause.** The fix of [U82](U82-outage-blames-the-handled-stream.md) let that stream's deaths count only once another stream had consumed something, and none could.

**Fix.** If the process has lived for the 10 s with no other suspect, a death in that stream's handler counts. A limit on the tries that do not count was
considered, but the version record has no room for another count. Another stream's save is no evidence, since a bad release can still save.

[Y86](Y86-bad-answers-on-several-links.md) is the same for several such streams.

**Test.** `test_a_bad_message_is_reset_although_all_other_streams_wait_for_it` in `tests/python/test_blame.py` failed before.

**Cost.** What is left of U82.
