# O16. The packages half upgrade from 0.2.0, and say that nothing was changed

Status: fixed

**Found by** an independent test of the operator's procedures, by a model that had not written them.

**How it shows.** The gateway was stopped, but another process had the old library loaded. `holdfast` was
upgraded, `libholdfast0` refused, and the gateway could not start.

**Cause.** The first package's `preinst` asks the old daemon. The later ones have the new command, which
cannot, so they search `/proc` for the library.

**Fix.** Every package looks for the library, whatever the daemon says, and names the processes that have
it. The first package therefore refuses whatever a later one would. The cost is that such a process must be
stopped although it owns no session.

**Test.** `test_all_packages_judge_the_upgrade_from_0_2_0_alike` in `tests/daemon/test_upkeep.py`. It runs
the script against a stand-in for the command, and installs nothing.
