# Y40. Loading a decoder again left a timer or a handler with its old object

Status: fixed

**Cured by** [the contract](../netty-contract.md). An undone step sets kept objects back in place. Its test is `test_a_timer_that_has_the_object_itself_sees_it_set_back` in `tests/java/test_netty_fields.py`. What follows is the account from before that, whose code and tests are mostly gone.

**Found by** an independent test of the fixes in the Netty channel, by a model that had not written them.

**How it showed.** After a lost race, a handler and a timer reported a sum of 10 where 30 was committed. A `channelActive` that restarted its timer was left with none. No release had it.

**Cause.** The fix of [U2](U2-write-lost-in-a-rebuild.md) runs `channelActive` on the decoder alone, dropped every timer that it set, and compared only the content of fields.

**Fix.** A timer that takes the place of one that this run cancels now stays (`Reload`). If the run gives a field another object, and also uses an attribute or sets a timer that has captured an object, the session is reset.

**What remains.** Such a session is reset by a lost race, and a handler that has taken the object from the decoder directly is not noticed. A `channelActive` that refills the same object avoids both.
Building the pipeline again is not brought back, because that lost approvals and broadcasts in silence ([U23](U23-event-lost-in-a-rebuild.md), [U29](U29-live-channel-is-null.md) and U2),
and stalled every session, in programs that kept to the manual.

**Tests.** `tests/java/test_netty_fields.py`: `test_a_timer_that_channel_active_restarts_goes_on_after_a_lost_race` and `test_a_session_does_not_go_on_while_a_timer_has_its_decoders_old_list`, both seen to fail without the fix.
`tests/java/test_netty_known.py` has what remains, as an expected failure.

**Cost.** That reset.
