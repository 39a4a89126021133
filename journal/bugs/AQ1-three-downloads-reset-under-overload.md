# AQ1. Three downloads were reset after an upgrade and a table loss on an overloaded host

Status: open

**Found by** one run of `test_the_upgrade_from_0_3_0` in `tests/daemon/test_under_load.py`, with 60,000 sessions and seed 3329678626, at a load of about 120 on 32 cores.
That run was on [a branch of 0.5.0](../experiments/front-and-speed/README.md), and has not been repeated on this code.
The case was reported to pass at a load of 50. The programs had been relinked earlier in that run of the tests, so the exact commit is unknown.

**How it showed.** Two of the scenario's commands failed, the first because the daemon had stopped before it answered. The daemon's log shows release 0.3.0 at both of its starts, so the daemon was never upgraded.
Which release the gateways had is not in the output. The gateway was then killed and the table dropped, and the recovery took 14 s.
A later summary read `0 sessions resumed, 3 reset (3 aborted)`. Three downloads saw a reset 40 to 43 s after the new gateway's start, which no fault excuses. No byte was wrong or acknowledged early.

**Cause.** It has not been traced. Overload explains the failed commands, but should not cost a session. The fault may lie in 0.3.0's filter or in today's code.

**Next step.** Repeat the case on a starved machine, once with each daemon, and keep the whole of the gateway's log and `holdfast resets`.

**Test.** There is none. It was seen once, with 60,000 sessions on an overloaded machine, and no trigger is known.
