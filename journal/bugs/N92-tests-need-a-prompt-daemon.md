# N92. Nine tests failed if the daemon took 0.1 s to answer

Status: fixed

**Found by** the test suite, run on three cores of a machine with a load of 100.

**How it showed.** `Asio.AnEchoLoopIsReplacedAgainAndAgain` failed once, because a resume gave `try_again`.

**Cause.** An owner that serves sessions waits only 0.1 s for the daemon, and then gives `try_again` or `no_daemon`. That is its contract, and the test did
not repeat the call. A build in which that wait was zero showed eight more tests in `tests/client`, `tests/python` and `tests/tls` that call `listen()` or
`connect()` on such an owner.

**Fix.** They repeat the call, or keep their first listener. The manual now says that a sound daemon can be late too.

**Test.** Those tests pass in the build with no wait.

**Cost.** None.
