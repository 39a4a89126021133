# BU2. In Netty, a restart wrote a session's stored object into the program's table of settings

Status: fixed

**Found by** an independent test of the fixes to the clients, by a model that had not written them.

**How it showed.** A handler kept its terms, which came from a map in a transient field. After a restart, a new connection got the old limit. No release had this.

**Cause.** The search for captures entered the JDK's maps from handlers too.

**Fix.** From a handler it again followed only the program's own classes and short arrays. Since [BY9](BY9-restart-still-rewrites-a-setting.md) it changes nothing but the handler's own fields.

**What remains.** A listener that has itself captured such a table, with a kept object in it, still has that object replaced. [An attempt to refuse it](../experiments/shared-tables/README.md) failed. `restart_rewrites_a_captured_table.py` is the expected failure.

**Test.** The rule `wrapped` in `tests/java/test_netty_stored.py`. It was written with the fix, and later seen to fail with the check for the program's own classes taken out.

**Cost.** None.

**Since then.** A kept field now holds only an immutable value. The code that this account describes has gone, and so have its scripts. See [values in Netty](../netty-values.md).
