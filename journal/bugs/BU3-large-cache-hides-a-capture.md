# BU3. In Netty, a handler's large cache used up the search for captures

Status: fixed

**Found by** an independent test of the fixes to the clients, by a model that had not written them.

**How it showed.** With 50,000 entries in a transient map, the first session that was resumed settled an empty batch. No release had this.

**Cause.** Handlers and listeners shared one allowance.

**Fix.** Timers and listeners are searched first, with an allowance of their own, and no array of over 1,024 is entered. [BY7](BY7-search-for-captures-gives-up-in-silence.md) has since made that a limit on its members.

**Test.** The rule `wrapped` in `tests/java/test_netty_stored.py`. It was written with the fix, and later seen to fail without the limit on arrays. It still passed with one allowance for handlers and listeners, so it has gained a case that does not.

**Cost.** None.

**Since then.** A kept field now holds only an immutable value. The code that this account describes has gone, and so have its scripts. See [values in Netty](../netty-values.md).
