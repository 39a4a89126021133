# BQ8. In Netty, a copied message still shares some transient parts with its writer, unwatched

Status: open

**Found by** an independent test of the clients and connectors, by a model that had not written them.

**Kind.** A wrong answer. It is a remainder of BM2, which is marked as fixed. It is minor, since the manual now says to leave such a part alone.

**Promise.** BM2's account: "Anything else is watched until the encoder runs, and a change of it resets the writer's session", but for volatile fields and the JDK's concurrent classes.

**How it shows.** A step writes a payment of 100 for card A, uses the card's object again, and writes a payment of 7 for card B. The issuer got both for card B, and the terminal was told that all was well, if the transient field held a `ByteArrayOutputStream`, a `CharBuffer`, an `Optional` of a card, or a card whose own field is transient. That was so in 3 of 3 runs. A plain card, alone or in an array or a list, reset the session as intended, and a `ByteBuffer` was copied.

**Control.** With an encoder that keeps nothing, every kind arrives as it was written.

**Cause.** From reading: `SharedParts.add` watches only `Layout.readable`, which has neither the JDK's closed fields nor transient ones. A part with no such field passes as unchanged.

**To try.** Refuse a part whose contents cannot be read, unless it is a known service, or list this as what remains of BM2.

**Test.** `copied_message_still_shares_a_part.py` shows it.
