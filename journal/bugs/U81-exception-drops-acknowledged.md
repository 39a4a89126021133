# U81. An exception dropped the acknowledged messages behind it

Status: fixed

**Cured by** [the contract](../netty-contract.md). The message that threw is kept too. So is a terminal's first message, with all behind it, which for a time were dropped. Its test is `test_a_first_message_that_throws_is_kept_with_all_that_follows_it` in `tests/java/test_netty_resets.py`. What follows is the account from before that, whose code and tests are mostly gone.

**Found by** an independent test of the clients, by a model that had not written them.

**How it showed.** An issuer sent a Netty program one message that its handler could not parse, and five approvals. All were acknowledged. The approvals reached no step, no row and no log.

**Cause.** The channel reset a session with `abort()`, which the library takes for the application's wish to drop the messages that wait. Its resets for a decoder did the same.

**Fix.** The channel calls `holdfast_step_break_off()`, which takes the path of a message that keeps ending the process. The connection is reset, and the messages that wait are kept as rows under `holdfast/undelivered/`, also after a crash.
Those that the library had already let through come as steps, and the channel puts the same rows for them. The message whose handler threw is not kept, since the application has had it.

**Wrong turns.** Putting all the rows from Java and aborting afterwards was reasoned through and not built. Java cannot tell when the last acknowledged message has come.
The call was first declared in `steps.h`, whose calls every language must offer. It is for layers only, so it is now in `steps_layer.h`.

**What remains.** If a terminal's first message throws, those behind it are dropped as before. Keeping them was built, and let any stranger fill the store ([Y85](Y85-strangers-fill-the-store.md)).
`tests/java/test_netty_known.py` has that as an expected failure.

**Tests.** `tests/java/test_netty_resets.py`: `test_the_messages_behind_one_that_throws_are_kept_as_rows` and `test_a_message_whose_lost_race_resets_its_session_is_kept_with_those_behind_it`, both seen to fail without the fix.

**Cost.** The C interface has one more call. The rows stay until the program takes them, so a peer that sends a bad message and more behind it uses up room in the store.

**Handlers had the same loss** if they had no `on_close`. A session that was set aside went on acknowledging input, and `Link::has_stranded_input` took the exception for the handler's wish to drop it. Input that was waiting at the
exception is now kept as a row. What a handler throws on as it arrives is not, since none of that was acknowledged, and any peer could fill the store with it.
`test_acknowledged_input_behind_an_exception_is_kept_if_there_is_no_on_close` in `tests/server/test_blame.py` failed without the fix.
