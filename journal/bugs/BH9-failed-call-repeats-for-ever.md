# BH9. A slow call that threw was repeated without limit if its step had read a busy row

Status: fixed

**Found by** an independent test of the fixes to the clients and connectors, by a model that had not written them.

**How it showed.** A sale read a busy row and then failed slowly in its call of an HSM. It was repeated without end, and never declined. No release had this.

**Cause.** The fix of [NT9](NT9-stale-attempt-is-blamed.md) excused every exception of an attempt whose rows had changed.

**Fix.** A step is excused four times, and its fifth exception counts.

**Test.** `test_an_exception_counts_in_the_end_although_its_step_always_loses_a_race` in `tests/java/test_netty_strains.py`.

**Cost.** A step that a race misleads five times in a row is blamed.
