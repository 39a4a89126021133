# KB29. A mistyped or unmounted directory was served as a new store

Status: fixed

**Found by** a review of the manual, which described it as a rule. An independent test of the operator's procedures found the same in a worker's restart (BC1).

This file is also the account of BC1.

**How it showed.** The start served with no rows, and the 20 real sessions were reset when their hold ended. A mistyped standby took new terminals into a store
of its own. A worker whose folder had been deleted made a new store, and nothing ever reported the old one's records.

**Cause.** Marks are found by a store's id, which an empty directory does not have. The supervisor did have the worker's id, but took it for that of a renamed
folder, and drew another.

**Fix.** The preflight lists the stores for which the service has marks. An empty directory needs an acceptance if nobody serves one of them, or if there is any
and the start is a standby or a takeover. A worker keeps its store's id, so the marks refuse an empty store in its place.

**What lost.** A mark from the path to the store that last served there shows an unmounted disk, but not a typing error.

**What is left.** A plain server has no marks. An ordinary start on a mistyped directory beside a running gateway is taken for a second gateway.

**Tests.** The first three in `tests/server/test_doubtful_starts.py`.

**Cost.** Beginning afresh takes an acceptance, and so does a second pair of gateways. An abandoned store keeps its marks, so each later new directory takes one
too.
