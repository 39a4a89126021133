# Y41. Setting a codec back undid another step's committed number

Status: fixed

**Found by** an independent test of the fixes in the Netty channel, by a model that had not written them.

**How it showed.** A codec numbered its output. After a lost race it sent 1, 3, 2, 3 and 4. No release had it.

**Cause.** The fix of [U2](U2-write-lost-in-a-rebuild.md) gave the field its value from before the undone step, although another step had used the encoder since.

**Fix.** `Undo` notes which fields change between the decoder's messages. Those get the value that `channelActive` loads. If the decoder loads nothing and the undone step has changed one too, the session is reset.

**Tests.** `tests/java/test_netty_fields.py`: `test_a_codec_is_not_set_back_behind_a_number_that_another_step_has_committed`, seen to fail without the fix.

**Cost.** `channelActive` runs again more often.
