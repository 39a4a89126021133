# R6. A close that finished in order across a crash is reported as a reset

Status: fixed

**Found by** an independent test of the whole system under load, by a model that had not written it.

**How it showed.** The gateway died with its FIN sent and the peer's FIN stored. The terminal saw a clean close, but `on_close` got `reset_by_peer`, in about 50 sessions of eight kills. A switch would
reverse a payment that had been delivered.

**Cause.** The resume acknowledged the peer's FIN, so the peer's socket went. Our next window update drew a RST, before the new socket had sent its own FIN again.

**Fix.** A RST ends the session as finished if both FINs have been acknowledged. It is kept from the socket, whose FIN the tombstone acknowledges.

**A wrong first try.** I went by the highest ACK that a socket may have seen, since SND.UNA is only assumed after a table loss. But that also counts an ACK in a fragment, and the tombstone then acknowledged
too little, so our own socket gave up once in a million schedules. Both numbers must now be past the FIN.

**Test.** `Live.AResetFromAPeerThatHasClosedInOrderFinishesTheSession`.

**Cost.** None.
