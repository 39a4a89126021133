# G10. `canary` left upstreams unprotected

Status: fixed

An independent test of permissions and limits, by a model that had not written them, found that an
upstream which was dialled during a rollout stayed plain TCP, and was closed by a later crash.

The filter tested the upstream's address against the canary's subnets, which are meant for terminals. It
now protects an upstream whatever `canary` says. `drain` still leaves it unprotected.

`test_a_canary_leaves_no_upstream_unprotected` in `tests/daemon/test_rollout.py` shows it. An upstream
that cannot be protected is now refused under a canary too.
