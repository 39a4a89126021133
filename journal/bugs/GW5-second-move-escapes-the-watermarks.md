# GW5. A message that moves twice escapes the watermarks

Status: partly fixed

**Found by** a reading during [the port of the gateway](../porting-the-gateway.md). No release had this bug.

**How it shows.** An answer's step reads one key at the link's worker, and another when it comes again at that key's home. The second key's time-out can run first, with no mark. It takes a program whose key depends on more than the message and its state.

**Cause.** A worker holds its watermark back only from the receiver of a letter. That receiver may have vouched to all the others before the letter came, and a watermark cannot be taken back.

**Fix.** Such a message now has `overtaken`, and [the manual](../../docs/workers.md#time-outs-and-order) gives the rule. The new schedules also showed, in 6 of 4,400, that the second move dropped the `may_repeat` of a visit that had been loaded after a reboot. It is now kept.

**What is left.** The time-out is still unmarked. These cures were considered, and none was built.

| Option | Why not |
|---|---|
| A second watermark, which each worker raises once it has all the others' first | Every time-out of every program would wait one more hop, and a third move would escape it. |
| The link's worker holds its watermark until each answer's step is done | It needs a stored note and a receipt for each answer. |
| Refuse the second key | A rare overtaking would become a link that stands still. A program that declares its key, by `route()` or the front's `key`, now chooses that. |
| Each worker says since when it has had no older input, and a time-out waits until those times overlap | It is a consistent cut, and covers any number of moves. But a word could then be taken back, and each time-out under load would wait for receipts. |

**Test.** In `gateway-simulation`, some answers first go to a third store. `engine.catches_GW5` leaves their mark out.
