# Y44. A parser's cache made a lost race reset the session

Status: fixed

**Cured by** [the contract](../netty-contract.md). An undone step sets back what is kept, and does not look at what is transient. Its test is `test_a_batch_is_whole_after_its_last_step_loses_a_race` in `tests/java/test_netty_fields.py`. What follows is the account from before that, whose code and tests are mostly gone.

**Found by** an independent test of the fixes in the Netty channel, by a model that had not written them.

**How it showed.** A saving decoder had its own Gson, whose cache filled at the first message. Three of three losers were reset. No release had it.

**Cause.** The fix of [U2](U2-write-lost-in-a-rebuild.md) required every field to be as it was before the undone step.

**A failed attempt.** A field was excused if it could be read only in part and had never changed for a message that was not passed on. That also excused a large set of ids, and a payment was
lost ([Y60](Y60-large-set-stays-ahead.md)), so it is undone. Mark such a parser `transient`.

**Test.** `test_a_parser_that_has_filled_its_cache_costs_no_session_in_a_lost_race` in `tests/java/test_netty_known.py` is expected to fail.
