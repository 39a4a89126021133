# TC2. In Netty, an empty array that 0.6.0 has stored is not migrated

Status: fixed

**Found by** [an independent test](../reports/early-replies-shelves-and-values.md), at e519cf87.

**How it shows.** A kept `byte[]` becomes text, as the manual advises, with a function for `Declare.migration()`. One session of five has an empty array. If it is in a field, the release stops with "cannot take its stored value",
whatever the function does. If it is in an attribute, the handler gets the array, throws `ClassCastException`, and that session is reset.

**Cause.** `Values` takes an empty array for a value, so `Migration.toValue()` returns it as it is.

**Fix.** No array can be kept, whatever its length. An empty one in a record used to pass until its first member came.

**Test.** `test_an_empty_array_is_migrated_like_any_other` in `tests/java/test_netty_values.py`, and `tests/finds/netty/old_object_is_not_migrated.py`, with `KIND=empty` and `KIND=attribute`.
