# K57. Going back to 0.2.0 resets every session

Status: open

**Found by** the developers, when they [designed that upgrade](../upgrade-from-0.2.0.md).

**How it shows.** The daemon of 0.2.0 does not start on a later filter, so the operator must detach, and give
the old gateway an empty store. On the way up, a table loss before the first resume resets every session too.

**Cause.** 0.2.0 can read neither the later table nor the later store, and its sessions have no version
records.

**To try.** The way back needs a command that converts table and store, which was not built. The way up has no cure. The upgrade does
write a record for each entry, but 0.2.0 saved no version to put in it. After a table loss only offsets would be left to admit the store, and those cannot
tell it from a stale one.

**Test.** None since 0.5.0, which [no longer upgrades from 0.2.0](../upgrade-from-0.2.0.md#removed-in-050) and does not build it. Release
0.4.0 has two expected failures in `tests/known/test_procedures.py`.
