# N15. On a new machine, the tests could not build the earlier releases

Status: fixed

**Found by** building the project on a machine that had never built it.

**How it showed.** `tests/daemon/build-release` stopped in CMake for both 0.2.0 and 0.3.0, because cpp-httplib was missing. `.ci/run` and the tests of upgrades need those builds.

**Cause.** When the daemon stopped using cpp-httplib, its package left `tools/packages.txt`. The earlier releases still link it. Every machine that had run the tests since then already had the package.

**Fix.** The package is back, in the group that only the tests need.

**Test.** Both builds failed on that machine without the line, and succeed with it. `.ci/run` makes them, so it shows the same on any new machine.

**Cost.** None for the product.
