# X80. One store that was served elsewhere stopped the whole gateway

Status: fixed

**Found by** an independent test of the fixes in the server layer, by a model that had not written them. It was never in a release.

**How it showed.** A copy of one of two stores was being served when the real gateway came back. The gateway ended at every start, and about 15 of 30 terminals were reset.

**Cause.** The first fix of [V83](V83-copy-stays-beside-the-gateway.md) ended a start for any refused store, also if the directory was the current one.

**Fix.** The start goes on if any store that the directory already had is serving.

**Test.** `test_a_gateway_serves_its_other_stores_while_a_copy_of_one_is_served_elsewhere` in `tests/server/test_unfit_successors.py` failed without the fix.

**Cost.** A part of V83 is open again.
