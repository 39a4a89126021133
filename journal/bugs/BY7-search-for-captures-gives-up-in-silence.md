# BY7. In Netty, a captured object is empty after a restart if it is in a long array or a shared map

Status: fixed

**Found by** an independent test of the clients and connectors, by a model that had not written them.

**Kind and promise.** A wrong answer after one crash, with no warning. The manual allows a capture "even inside other objects that are no handler's". Its rule that every field which refers to a kept object must be `@Kept` can be read to forbid the shared map, but nothing refuses it.

**How it shows.** A listener has its batch in an `ArrayBlockingQueue` of its own with room for 2,000. After a kill, five batches of 300 were settled as 0 (2 of 2 runs). If all listeners capture one map from channels to batches, one was settled as 300 and four as 0 (2 of 2 runs).

**Control.** Both forms pass without the kill, and a queue with room for 1,000 passes with it (one run each).

**Release 0.5.0.** It settles 0 too (one run of the first form).

**Cause.** Since the fix of [BU3](BU3-large-cache-hides-a-capture.md), `Captures` enters no array of over 1,024, however few members it has. `isFirst()` lets only the first session search an object that several reach by the same fields. Neither limit leads to a refusal.

**Fix.** An array is taken for a cache by the number of its members, and not by its length.

**What remains.** A table that sessions share is searched only for the first of them, and an array with over 1,024 members not at all. The manual now excludes shared objects. [Refusing such a table](../experiments/shared-tables/README.md) was tried, and reset a program that is correct.

**Test.** The rule `wrapped` in `tests/java/test_netty_stored.py`, seen to fail without the fix. `search_for_captures_gives_up_in_silence.py` with `KIND=shared` is an expected failure.

**Cost.** None.

**Since then.** A kept field now holds only an immutable value. The code that this account describes has gone, and so have its scripts. See [values in Netty](../netty-values.md).
