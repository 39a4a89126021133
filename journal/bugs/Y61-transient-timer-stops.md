# Y61. A lost race stops a decoder's timer if its future is in a transient field

Status: fixed

**Found by** an independent test of the fixes in the Netty channel, by a model that had not written them.

**How it showed.** A saving decoder cancelled and restarted its heartbeat in `channelActive`, and had the future in a `transient` field, as the manual advises for a field without input.
After a lost race, both losers had no heartbeat. A sign-on watchdog in such a field could no longer be cancelled, and closed both losers although they had signed on.
With the future in a helper object, both were reset. Each case repeated, and passed without the race and at commit 6fc8108. The fix of [Y40](Y40-reload-splits-an-object.md) did not bring it, but does not cover it. Release 0.3.0 was not tried.

**Cause**, from reading the code. `Reload` keeps a new timer only if it finds it in one of the decoder's own fields, and `Layout` left out the transient ones. So the new timer was cancelled,
and the field was not given the old one back. In a helper object, the other future counts as a change that was not undone.

**Fix.** The copy of a decoder's fields includes those for futures, transient or not. They never counted as input, so nothing else changes. A future in a helper object still costs a reset, which is logged, and is
one more form of [Y40](Y40-reload-splits-an-object.md).

**Tests.** `tests/java/test_netty_fields.py`: `test_a_restarted_timer_in_a_transient_field_goes_on_after_a_lost_race` and `test_a_watchdog_in_a_transient_field_can_be_cancelled_after_a_lost_race`, both seen to fail without the fix.

**Cost.** None.
