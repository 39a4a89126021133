# AP1. After a table loss, an issuer's silence is taken for the end of its backlog

Status: fixed

**Found by** an independent test of a payment switch, by a model that had not written the code.

**How it shows.** 511 payments were reversed while the issuer waited to repeat a flight that the host had dropped. That was with an unreleased cure of AJ4.

**Cause.** A short silence counted as proof that nothing was left, as it also did in 0.5.0.

**Fix.** The issuer is asked, and its answer shows its SND.NXT.

**Test.** `Backlogs.ALostFlightIsNotTakenForSilence`. The finder's load was not run again.

**Cost.** [The account of the rule](../peers-backlog.md) has its cost, its limits and the attempts that were dropped.
