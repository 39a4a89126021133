# Prolonged holds

## The problem
A hold began when a session lost its socket, and only a splice began another. A replacement splices 256 sessions and runs their
callbacks before it splices more. If it then dies or hangs, the rest are never reached, and were reset at 60 s
([FL1 to FL5](bugs/FL1-hold-ends-in-a-crash-loop.md)). That breaks promise 3.

## Options
| Option | Why not, or why |
|---|---|
| Splice every session before any callback runs | Waiting terminals would wait for the idle ones, and a stalled disk comes before any splice. Not built. |
| Extend while the store has an owner, or had one in the last 20 s | A prototype lost nobody in all five cases. But an old copy that is refused in a loop would extend holds, and so would a sound gateway for the sessions that its store lacks. |
| Let the filter extend each session as it is judged | It needs no message, and is exact about what the store has. But a hung owner judges nothing more, and one with a stalled disk has yet to judge. Not built. |
| **The owner says when its recovery begins and ends** | Chosen. |

`HoldRule` has the rule, and the sweeper applies it with the `extend` call that operators already had. The server layer begins a recovery
when its store is admitted, and ends it after its first round of splices. `finish_recovery()` cannot mark that end, since the
server calls it early in order to accept new connections. For any other program the library speaks, from the first session
that passes its judgement until `finish_recovery()`, so such programs need no change.

After a death the sessions get a whole hold time, where the prototype gave 20 s. A session that was spliced gets that too, and a
program that takes 30 s to start would otherwise still lose everyone. Deadlines move 20 s at a time, and only when under 10 s
is left. So an ordinary restart extends nothing, and no long extension has to be taken back when a recovery ends.

The 15 minutes count from a new field of the entry. The prototype counted from the last change of phase, which each failed splice renews.

## Figures
Other terminals lost, in one run each on a busy machine:

| Case | 0.4.0 | Now |
|---|---|---|
| One request crashes a steps program that takes 10 s to start | 14,999 of 15,000 | 0 |
| A release crashes on 5% of requests | 14,202 of 15,000 | 0 |
| One request hangs a callback, and then hangs the successor that takes over | 12,184 of 15,000 | 0 |
| Syncs block for 65 s across a restart | 4,000 of 4,000 | 0 |
| Syncs give EIO for 65 s | 4,000 of 4,000 | 0 |

With only the library's own rule, the hang still lost 13,208, because a successor that takes over calls `finish_recovery()` after its first step.
With the recovery beginning only after the store had opened, the blocked syncs still lost all 4,000. So it begins ahead of the first write.

## Cost and limits
A start sends two more messages, and the daemon rewrites the owner's small file for each.

Until a recovery ends, the daemon cannot tell which sessions the store lacks, so in a crash loop those wait too. A new table starts
the 15 minutes again. A new daemon knows of a living owner's recovery but not of a dead one's, whose sessions get the usual 20 s.
