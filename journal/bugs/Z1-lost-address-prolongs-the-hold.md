# Z1. If the host has lost the service's address, reachable terminals get no RST when the hold ends

Status: fixed

**Found by** an independent test of the fixes, by a model that had not written them.

**How it showed.** The address left the host at a restart, and the router still sent its packets there. Terminals were still waiting 20 s
into a hold of 4 s. With 0.3.0 they were reset on time.

**Cause.** The fix of [A2](A2-unreachable-at-resume.md) took every attempt whose SYN never reached the filter for an unreachable peer. Here the bind had failed.

**Fix.** An attempt prolongs the hold only while the session's address is among the host's, which the daemon lists for the filter. A flag
from the library would cover other local failures too, but with `ip_nonlocal_bind` it would miss this one. The finder tried a closed
firewall and a squatted port, and neither prolongs the hold.

**Test.** `test_the_hold_ends_as_usual_if_the_host_has_lost_the_address` in `tests/wire/test_unanswered.py`.

The test for the address was [later replaced](Q23-link-takes-the-address.md) by a probe.
