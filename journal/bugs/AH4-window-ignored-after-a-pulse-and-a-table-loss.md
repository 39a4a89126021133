# AH4. A peer ignores its reopened window for minutes after a pulse, a crash and a table loss

Status: fixed

**Found by** the audit's trial `paced` (seed 134988, at 9ee87917), by a model that wrote none of the product.

**How it showed.** Five ordinary Linux terminals without timestamps waited 158 to 180 s with everything up. None was reset. One was traced. In a paced recovery its request was answered, and a pulse then shut its
window from one SEQ past the output. The gateway was killed within a second, and the table was lost. After the resume, every window update had the output's own SEQ, which was now below the
peer's SND.WL1. So the peer kept its next request back, and each of the filter's repeats restarted its persist timer. Its probe came 122 s after the last repeat, drew an ACK from past the lost table's SEQs, and the session went on.

With the seeds 286582 (`paced`) and 102141 (`stale-unfinished`), on a later commit, eleven more and one waited for over a minute. The two that were traced had the same segments: a reopening at about the time of the kill,
followed within a millisecond by a zero window from one SEQ further on.

**Cause.** After a table loss, our SEQ passes the lost table's only if the version record says that it went past the output, or if the peer shows input in flight. A commit puts it on record. So a SEQ that goes ahead
with no commit to follow is on no record, and its peer has nothing in flight to show. There were two such ways.

- The [pulse for balancers](../balancers.md) always shut the window from a new SEQ. The ACK for a first reply could set one off just after a kill, with all input committed. That fits the traced segments.
- Arming a session commits its stored input, but the owner made the note only after the splice. The simulation found this one (seed 61041115538064480).

A temporary check in the simulation looked for that state at each table loss, and met it 10 times in 200,000 schedules. With the fix it met none in those. The three that were traced in far longer runs had a probe's byte in flight.

**Fix.** The pulse uses a new SEQ only if input waits for a commit, and does not begin while the peer lacks an ACK for committed input. The owner makes the note when it arms.

Another cure would instead have made the note for every peer without timestamps in a paced recovery. It covers neither other peers nor the second way, and costs a further pulse after a table loss.

**Tests.** `Timer.APulseUsesNoNewSeqUnlessACommitWillFollow`, `Timer.NoPulseBeginsWhileThePeerLacksTheAckForCommittedInput`, and `simulation.crash_between_arm_and_settle`, whose scenario failed 33 of 20,000 seeds before.
The trial `paced` was clean with the seeds 134988 and 286582, in one run each.
