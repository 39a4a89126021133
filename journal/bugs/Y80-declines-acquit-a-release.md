# Y80. Declines for want of an upstream acquitted a bad release

Status: fixed

**Found by** an independent test of the fixes in the Netty channel, by a model that had not written them.

**How it showed.** A release's codec for the issuer threw in both directions. The issuer's echo came first, so `upstream()` gave null, and the terminals' payments were declined. Once the issuer had been dialled again,
each payment threw, and six of six terminals were reset at once. No release had it.

**Cause.** Since the fix of [U80](U80-netty-upstream-deaf.md), those declines commit. They counted as passes, and so ended the probation.

**Fix.** Once the process has set an upstream aside, a step that is given null by `upstream()` does not count as a pass. That covers the moment between the reset and the new connection too.

**Wrong turns.** Refusing such a step would spare the declines too, but was not built. It counts as a lost race, which resets a session whose decoder cannot be set back.

**Test.** `tests/java/test_netty_resets.py`: `test_declines_for_want_of_such_an_upstream_do_not_speak_for_the_release`, seen to fail without the fix.

**Cost.** In the tester's case the release now stops itself, and the rollback serves six of six terminals. The issuer's connection is still reset, which that case counts as a failure. That is the cost of U80, as it is in the server layer.
