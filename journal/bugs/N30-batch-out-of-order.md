# N30. The end of a batch overtook an item whose step had been undone

Status: fixed

**Found by** a load test of the fix of [U2](U2-write-lost-in-a-rebuild.md), by its author.

**How it showed.** With `stepsPerConnection(8)` and a saving decoder on a `StepExecutorGroup`, about 40 of 2,600 bills lacked an item, which went into the next bill.

**Cause.** An undone step comes again after a pause, and the connection's later messages reached the decoder meanwhile.

**Fix.** Once a decoder has gathered or saved input, an undone message also undoes the later ones that are open, and `Input` hands steps back until they come in their order.

**Tests.** `tests/java/test_netty_races.py`: `test_pipelined_items_stay_in_their_batches_although_their_steps_are_undone`, seen to fail without the fix.

**Cost.** Such a connection gains nothing from several steps, and its pipelined messages can run several times.
