# Y112. Old declines kept a release that failed every payment from stopping

Status: fixed

**Found by** an independent test of the last fixes, by a model that had not written them.

**How it showed.** Twelve terminals were declined while the issuer was being dialled again, and then hung up. The other ten paid, failed and heard nothing, and the gateway did not stop itself. No release had it.

**Cause.** The attempt at [Y102](Y102-good-release-stops-itself.md) counted those declines for the life of the process.

**Fix.** That attempt was undone. The present cure of Y102 forgets the declines when an upstream is back.

**Test.** `test_its_declines_no_longer_count_once_the_upstream_is_back` in `tests/java/test_netty_resets.py`, seen to fail without that.
