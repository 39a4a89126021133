# AM4. After a table loss, a strict peer can miss our zero window

Status: fixed

**Found by** the simulation, with the seeds 61041115538496088 and 18214365171444184.

**How it showed.** A peer like Windows with three retries gave up in an outage or a stalled commit. It takes a smaller window only from a new SEQ, and our zero window had the SEQ of an open one.

**Causes.**

- A table counted its bands of SEQs from the end of what its adopted socket had sent, and the next table added them to the end of the stored output. With 35 kB unsent, that made 544 bands.
  Our SEQ then went to the very edge of the peer's window, and none was left.
- A pulse shut the window from a new SEQ only for a peer that was known to be retrying. An adopted socket's uncommitted input did not count as that.

**Fix.** Bands are counted from where the lost table's began. A pulse also uses a new SEQ while the socket has uncommitted input.

**Tests.** `LostWl1.OutputThatAnAdoptedSocketHasYetToSendIsNoBand` and `Refill.APulseShutsFromANewSeqWhileTheSocketHasUncommittedInput`.
