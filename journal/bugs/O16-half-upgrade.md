# O16. The packages half upgrade from 0.2.0, and say that nothing was changed

Status: open

**Found by** an independent test of the operator's procedures, by a model that had not written them.

**How it shows.** The gateway was stopped, but another process had the old library loaded. `holdfast` was
upgraded, `libholdfast0` refused, and the gateway could not start.

**Cause.** The first package's `preinst` asks the old daemon. The later ones have the new command, which
cannot, so they search `/proc` for the library.

**To try.** Give all packages one test.

**Test.** `test_all_packages_judge_the_upgrade_from_0_2_0_alike` in `tests/known/test_procedures.py`, which is
expected to fail. It runs the script against a stand-in for the command, and installs nothing.
