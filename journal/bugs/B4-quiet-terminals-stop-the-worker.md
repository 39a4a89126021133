# B4. Four unknown messages from quiet terminals ended the worker at every start

Status: fixed

**Found by** an independent test of the clients and connectors, by a model that had not written them.

**How it showed.** At any time after a restart, four such messages made the FIX acceptor's worker exit every 2 s.

**Cause.** Probation had no time limit, and each successor found the same four sessions and reached the same verdict.

**Fix.** That of [S9](S9-bad-release-with-upstream.md): only the first minute counts, and a session counts against a release only
once. This file is about the C++ layer.

**Tests.** `tests/server/test_blame.py`: the test of S9 has the second worker serve the upstream.

**Cost.** That of S9.
