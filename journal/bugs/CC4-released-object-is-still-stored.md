# CC4. In Netty, an object that is no longer kept must still be serializable, or its session is reset

Status: fixed

**Found by** an independent test of the last fixes to the clients and tools, by a model that had not written them.

**Kind and promise.** Lost sessions with no fault. It is a regression of 8a4bace1, the fix of BY5, and follows from a documented choice: "what `channelActive` has captured stays stored until the session ends". A program that 0.5.0 serves is reset after the upgrade.

**How it shows.** `channelActive` keeps a pending sign-on, and a time-out captures it. The sign-on clears the field, cancels the time-out, and hands the object to an audit log with the reply's future in it. All 5 terminals are reset at their sign-on (2 of 2 runs, and one of a form that put the channel there).
The log says "held till.pending must be Serializable", which names a field that is null.

**Control.** With a time-out that captures nothing, all are served (one run). With the trigger, ef6499bb and 0.5.0 serve all (one run each).

**Cause.** `Origins` has the object in `held` and `captured` for the rest of the session, and each later save serializes it as it then is. A failure there is a refusal, as for a kept field.

**Fix.** The fix of [BY5](BY5-restart-revives-a-sign-on-time-out.md) is undone. An object that can change is again stored only while it is kept.

**Test.** `released_object_is_still_stored.py`.

**Cost.** BY5 is open again.

**Since then.** A kept field now holds only an immutable value. The code that this account describes has gone, and so have its scripts. See [values in Netty](../netty-values.md).
