# K48. Impatient peers died on a narrow link

Status: open

**Found by** the drill, with [0.2.0 on a narrow link](../pacing.md).

**How it shows.** It came in about one run of six, and a refill could cost a peer with keep-alives.

**Cause.** It is not known. The pacer came later, and may have cured it.

**Since then.** Two runs of `bench/scenarios/narrow-link.toml` on 0.4.0, at a load of about 60, lost none of their 6,000 sessions. That is too few to rule out one run in six.

**Test.** No test shows it, since it has not been seen again.
