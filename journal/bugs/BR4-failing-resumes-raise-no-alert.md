# BR4. No alert fires while every resume fails

Status: fixed

**Found by** an independent test of the operator's tools and procedures before 0.6.0, by a model that had not written them.

**How it shows.** A firewall rule limits the port's SYNs, or closes it to new connections (`HOW=closed`). Open sessions do not notice. The gateway is then restarted. That such a rule stalls resumes is known, as K43.
After 35 s, 49 or 50 of 50 terminals were still held, and a real Prometheus with the shipped rules had no alert, firing or pending, in 3 of 3 runs. `holdfast verify` exited with 0, as it does at 0.5.0, so the manual's rollout by restart would go on to the next host.
The same run at 0.5.0 raises `HoldfastSessionsHeld`. So does this release if the gateway stays down.

**Cause.** The alert now needs `holdfast_unattended_sessions > 0`. That leaves out every session that an owner is trying to resume, however many there are and however long it fails.

**Fix.** The alert and `verify` also fail when more than a tenth of the sessions, and two more, are still being resumed. This host cannot tell a terminal that is off from a rule that stops its resume, so the share is a judgement.

**Test.** `OnlyAFewResumesMayKeepFailing` in `tests/daemon/verdict_test.cpp` and the last case of `tests/daemon/alerts_test.yml` failed before.

**Cost.** A sound restart raises the alert, and fails a switch, if over a tenth of the terminals are on the host's own link and have been switched off without closing.
