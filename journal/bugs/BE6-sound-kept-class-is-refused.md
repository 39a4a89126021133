# BE6. Netty now refuses `@Kept` classes that Java stores whole, and resets their sessions

Status: open

**Found by** an independent test of the fixes to the Netty channel, by a model that had not written them.

**Kind.** regression from d6a27bf2; a working program serves nobody. 5c613f5 does not have it.

**Promise.** P-java-4.

**Trigger.** plain use. The class has a `writeObject()` and a transient lock that `readObject()` makes anew. Or its base class is not Serializable and has only `final int scale = 2`.

**How it showed.** "till.batch cannot be kept", and both terminals are reset (2 of 2 runs of each form). On 5c613f5 both forms keep their totals through a crash (4 of 4). An upgrade with stored sessions was not run.

**Control.** without that field the totals are right (4 of 4).

**Cause, by reading.** `SerialForm.sort` takes every transient field of a class with `writeObject()` for a stored one, so `Snapshot` demands that it can be kept. It also calls any field of such a base class a flaw, even a constant.

**Possible cure.** pass over a hidden field whose value is not Serializable. Allow a base's final field if a round trip gives the same value.

**Script.** `sound_kept_class_is_refused.py`, also with `KIND=base`.
