# GW5. A message that moves twice escapes the watermarks

Status: fixed

**Found by** a reading during [the port of the gateway](../porting-the-gateway.md). No release had this bug.

**How it shows.** An answer's step reads one key at the link's worker, and another when it comes again at that key's home. The second key's time-out can run first, with no mark. It takes a program whose key depends on more than the message and its state.

**Cause.** A worker holds its watermark back only from the receiver of a letter. That receiver may have vouched to all the others before the letter came, and a watermark cannot be taken back.

**The first fix** gave such a message `overtaken`, and left the time-out unmarked. Its new schedules also showed, in 6 of 4,400, that the second move dropped the `may_repeat` of a visit that had been loaded after a reboot. It is now kept.

**Fix.** Each parcel has a second watermark. A worker raises it once it has all the others' first, and has handled or posted the visits from before then. Deadlines wait for that one, and so for a second move.
A third would still escape. So the second move also sends every worker the letter that marks its waiting rows, and the second watermark waits for those letters. [The manual](../../docs/workers.md#time-outs-and-order) has the rule.

A step that stays where it is can also change its key, if a crash undoes its commit. So the second watermark also waits until such a commit is durable.

The price is one more hop over a Unix socket for each time-out, and that an overdue deadline has each worker write to all the others. Payments that are answered pay nothing.

| Other option | Why not |
|---|---|
| The link's worker holds its watermark until each answer's step is done | It needs a stored note and a receipt for each answer. |
| Refuse the second key | A rare overtaking would become a link that stands still. A program that declares its key, by `route()` or the front's `key`, now chooses that. |
| Each worker says since when it has had no older input, and a time-out waits until those times overlap | It is a consistent cut, and covers any number of moves. But a word could then be taken back, and each time-out under load would wait for receipts. |

**Test.** In `gateway-simulation`, some answers move twice and some three times, and only the latter may be passed, with a mark. It catches `GW5` and `no_second_watermark`. It did not catch a missing mark in two minutes, so
`ATimeOutWaitsForASecondMoveAndIsMarkedForAThird` and `ATimeOutWaitsUntilAnAnswerThatStayedAtItsLinkIsDurable` each have a planted bug of their own.

Of 2,700 further schedules one failed, `--limit --seed 30035`, as `unwarned`. It has one worker, so nothing moves. A time-out was given out after the limit and never committed, the worker was killed, and the answer came again without `overtaken`.
The checker counts a time-out from when it is taken. Whether the mark should outlast a kill in that case was not settled.
