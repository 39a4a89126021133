# TC3. In Netty, a class of 0.6.0 does not load into its record if a component changes its type

Status: fixed

**Found by** [an independent test](../reports/early-replies-shelves-and-values.md), at e519cf87.

**How it shows.** The manual said that a class becomes the record of the same name, with its components converted as fields are. With a `Date` that became an `Instant`, or an `AtomicLong` that became a `long`, the release
stopped with "cannot read till.shift", and the sessions stayed held. A list was converted.

**Cause.** Java's serialization fills the record before `Migration` sees it, and refuses a component whose type does not take the old object. A function for `Declare.migration()` is not reached either, unless the old class is kept under its name.

**Fix.** The manual was wrong, and now says that each component keeps its type. The stop loses nothing, and a record under a new name with a function does the conversion. Converting inside the reader would have changed the old objects that such a function is given.

**Test.** `tests/finds/netty/old_object_is_not_migrated.py` shows the stop, with `KIND=record` and `KIND=number`.
