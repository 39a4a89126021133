# BQ8. In Netty, a copied message shared some transient parts with its writer, unwatched

Status: fixed

**Found by** an independent test of the clients and connectors, by a model that had not written them.

**How it shows.** A step wrote two payments and used the card's object again, and the issuer got both for the second card. The transient field held a `ByteArrayOutputStream`, a `CharBuffer`, an `Optional`, or an object whose own field is transient.

**Cause.** `SharedParts` watched only the fields that reflection can read and that are not transient.

**Fix.** Each shared part now has an `Imprint` of its fields, whatever their access or class. If any has changed by the end of the step, the step is undone. Its next attempt has the encoder's turn from its start, so the message does not wait and needs no copy.
That is right for data and for a service alike, so the channel need not know which it was.

**Wrong turns.** The first fix watched three more kinds of the JDK's objects, and reset the writer's session. It could go no further, since a service's cache would have reset sound sessions.
As first written, this fix checked each channel just before its encoder ran, and asked for one more turn in each attempt. A broadcast would then have run once for each terminal, and an encoder's own cache counted as a change. `broadcast_with_a_changed_part.py` shows both.

**Limits.** A writer on another thread than the encoder's still has only that watch. Netty hands such a message over without a copy, so reusing a part is a race there too. An imprint ends after the nearest 1,024 fields.

**Test.** `test_an_encoder_sees_a_part_that_cannot_be_copied_as_it_was_at_each_write` in `tests/java/test_netty_fields.py`, seen to fail without the fix, and the rule `copies` in `tests/java/test_netty_stored.py`. In `copied_message_still_shares_a_part.py`, the issuer now gets both cards for all eight kinds.

**Cost.** A step runs twice if it changes a service that its waiting message refers to, and other writers to that channel wait for its second attempt. If it has also added or removed a handler, its session is reset, as after a lost race.
