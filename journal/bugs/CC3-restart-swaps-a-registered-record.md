# CC3. In Netty, a restart swaps a handler's record or lambda after `channelActive` has registered it

Status: fixed

**Found by** an independent test of the last fixes to the clients and tools, by a model that had not written them.

**Kind and promise.** A wrong answer and a leak after one crash. It is a regression of 8a4bace1, the fix of BY9. The manual says that every field that refers to a kept object must be `@Kept`, which can be read to forbid the program, but nothing refuses it or warns.

**How it shows.** A handler has a record of its channel and its kept totals in a final transient field. `channelActive` adds it to a static list of the terminals that are online, and `channelInactive` removes it. Five terminals pay 100 each, and the gateway is killed.
The list then reports a sum of 0 for 500. After the five have hung up it still has all of them (2 of 2 runs, and one with a lambda, `KIND=lambda`). The log has no warning.

**Control.** Without the kill both reports are right (one run). They are also right after a kill at ef6499bb (one run of each form). At 0.5.0 the sum is 0 too, but the terminals do leave the list (one run), so that half is new in 0.6.0.

**Cause.** `Aliases.redirect()` runs after the replay of `channelActive`, and puts a new record or lambda into the handler's field. Whatever the replay has given the old one to still has it, with the unloaded object, and `remove()` no longer finds it.

**Fix.** A handler's record or lambda is again changed in place.

**Test.** The rule `aliases` in `tests/java/test_netty_stored.py`, and `restart_leaves_a_closed_terminal_listed.py`.

**Cost.** [BY9](BY9-restart-still-rewrites-a-setting.md) remains for settings that are a record.

**Since then.** A kept field now holds only an immutable value. The code that this account describes has gone, and so have its scripts. See [values in Netty](../netty-values.md).
