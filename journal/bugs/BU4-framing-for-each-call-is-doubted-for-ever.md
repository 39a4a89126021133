# BU4. In Python, a framing function that was wrapped for each call was doubted for ever

Status: fixed

**Found by** an independent test of the fixes to the clients, by a model that had not written them.

**How it showed.** A stored session's garbage was neither answered nor reset in 75 s. No release had this.

**Cause.** The doubt belonged to the `Framing`, so each call began it again.

**Fix.** It belongs to the Stream, and ends with the first message that is found there.

**Test.** The last test of `tests/python/test_framing_functions.py`. It was written with the fix, and later seen to fail with the fix taken out.

**Cost.** None.
