# BQ8. In Netty, a copied message shared some transient parts with its writer, unwatched

Status: fixed

**Found by** an independent test of the clients and connectors, by a model that had not written them.

**How it shows.** A step wrote two payments and used the card's object again, and the issuer got both for the second card. The transient field held a `ByteArrayOutputStream`, a `CharBuffer`, an `Optional`, or an object whose own field is transient.

**Cause.** `SharedParts` watched only the fields that reflection can read and that are not transient.

**Fix.** It also watches the contents of those three kinds of the JDK's objects, so a change resets the writer's session.

**What is left.** A transient field of such a part is not watched, and nor is any other of the JDK's objects. That is where a service has its caches and counters, so a watch would reset sound sessions. The manual says to leave such a part alone.

**Wrong turns.** [Watching every field, and repeating the step after a change](../experiments/changed-parts/README.md), cured the script. It was undone, since it made sound steps run twice and reversed payments ([CC2](CC2-a-services-counter-undoes-the-step.md)).

**Test.** The rule `copies` in `tests/java/test_netty_stored.py`, seen to fail without the fix. `copied_message_still_shares_a_part.py` shows what is left.

**Cost.** None.

**Since then.** A message that cannot be copied whole is now refused. The code that this account describes has gone, and so have its scripts. See [values in Netty](../netty-values.md).
