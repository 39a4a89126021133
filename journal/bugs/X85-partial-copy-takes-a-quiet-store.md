# X85. A takeover on a copy that lacks a store takes the quiet stores before it is refused

Status: fixed

**Found by** an independent test of the fixes in the server layer, by a model that had not written them.

**How it shows.** `--take-over` was given a copy with one of two stores, which had not changed since. It ended after 2 s, but the 8 or 9 of 20 terminals that had spoken to that store meanwhile were reset.

**Cause.** The check that [V80](V80-refused-takeover-takes-a-store.md) added judges only the stores that are present, and none of those is old.

**Why it stayed open.** The check could also ask whether a missing store has a live owner. To ask is to become its owner for a moment, at every takeover in a directory that once had more stores.
Two changes to these refusals had just caused regressions ([X80](X80-one-taken-store-stops-all.md), [X81](X81-takeover-on-a-partial-copy.md)), and we did not try it.

**Since [stores are admitted or refused](../admission.md).** The daemon tells an observer whether a store has a live owner, and missing stores are judged too. The test is
`test_a_takeover_on_a_copy_that_lacks_a_store_takes_nothing` in `tests/server/test_unfit_successors.py`.
