# K48. Impatient peers died on a narrow link

Status: open

**Found by** the drill, with [0.2.0 on a narrow link](../pacing.md).

**How it shows.** It came in about one run of six, and a refill could cost a peer with keep-alives.

**Cause.** It is not known. The pacer came later, and may have cured it.

**To try.** Run `bench/scenarios/narrow-link.toml` again, with a capture.

**Test.** No test shows it. It needs 6,000 sessions and several runs, and has not been tried with the pacer.
