# Y86. A bad answer on each of several links stopped a gateway on streams for good

Status: fixed

**Found by** an independent test of the fixes, by a model that had not written them.

**How it showed.** An issuer sent a message that made the handler throw on both of its links, and every terminal waited for it. The process died once a
second, and no terminal was answered in 45 s.

**Cause.** The fix of [Y82](Y82-bad-answer-stops-the-gateway.md) covered only one suspect.

**Fix.** A first fix covered up to three suspects. With that of [U82](U82-outage-blames-the-handled-stream.md), any number are convicted, end the process only about once a minute, and are reset after an hour.

**Test.** The case of four in `test_a_bad_message_is_reset_although_all_other_streams_wait_for_it` in `tests/python/test_blame.py` was an expected failure, and passes.

**Cost.** Such a gateway answers nobody for that hour, unless a release or `holdfast reset` deals with the links.
