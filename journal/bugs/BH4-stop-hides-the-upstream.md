# BH4. At a clean stop, a step was told that there was no upstream, and still committed

Status: fixed

**Found by** an independent test of the fixes to the clients and connectors, by a model that had not written them.

**How it showed.** At a clean stop under load, Python declined one payment for each thread as having no issuer, although the link was up. Java did so now and then.

**Cause.** Both bindings ask for the stop and then drop their handle, so `upstream()` gives zero. Commits went on succeeding until the library's thread had noticed the request.

**Fix.** A stop now counts from the moment that it is asked for, in every language, so no step that can have seen a dropped handle commits.

**Test.** `test_no_step_commits_once_a_stop_has_been_asked_for` in `tests/python/test_failures.py`.

**Cost.** A step that is open at `stop()` always goes to the successor.
