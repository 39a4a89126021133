# BH10. Terminals that reset during an outage made a sound Netty release stop

Status: fixed

**Found by** an independent test of the fixes to the clients and connectors, by a model that had not written them.

**How it showed.** Five terminals reset during an outage, and their handler called `sync()` on its replies. A sound release then stopped itself as unfit. No release had this.

**Cause.** Since the fix of [NT2](NT2-failed-sync-drops-a-message.md) such a failure is reported, and probation counted it against the release.

**Fix.** A write to an ended connection is no evidence, so its message is kept as a row at once.

**Test.** `test_terminals_that_have_gone_do_not_speak_against_the_release` in `tests/java/test_netty_strains.py`.

**Cost.** None.
