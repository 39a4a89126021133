# Finding the deadly step

When a process dies with many steps out, any of them may be the cause, or none. Release 0.6.0 ran each of them alone, which stalled every terminal for 32 s after one `abort()`
([US1](bugs/US1-one-fault-serialises-steps.md)). It kept doing so after it had found the culprit ([US2](bugs/US2-suspects-wait-after-the-verdict.md)). A `kill -9` makes no suspects at first, so no rehearsal showed either.

## The rule

1. **The first fault changes nothing about how events run.** Most do not recur. The events are only watched: if one happens to be out alone at the next fault, that convicts it.
2. **A fault has a thread, and that is a fact.** Each step's trace names the last thread that took it or called one of its functions, and the signal's handler writes down its own thread.
   If that thread had exactly one step, the others are excused. At its second fault the step is put off for a second while they are served, and is then tried alone.
3. **Without such a step, the suspects are tried in halves,** beside all events that are not suspected. Only the last of them is alone.
4. **Only a death with no other event out convicts.** The thread and the halves choose whom to try, so a wrong guess costs time and never sets a sound message aside.
5. **A verdict frees the other suspects,** except those that a fault has pointed at.

A group's commits are durable before the next group starts, and so are the others' before a suspect is alone. Otherwise its death would undo them, and their back end would be called again.

## Options

The back end takes 0.5 s, and a restart 0.1 s. The first column has 60 steps out and one `abort()`. The second has one deadly message among 300. These are real processes, on a busy machine.

| Option | One fault: the last reply | A deadly message: the last sound reply |
|---|---|---|
| 0.6.0 | 32 to 33 s (4 runs) | 100 to 194 had none after a minute (3 runs) |
| Two faults make suspects, and a verdict frees them ([the patch](experiments/two-faults/README.md)) | 0.8 to 1.0 s (3 runs) | 4.6 to 10.2 s (3 runs) |
| **The rule above** | 0.7 s, and 0.7 s after `kill -9` (1 run each) | 0.92 and 0.96 s if it faults at once, and 1.43 and 1.46 s if it does after 0.25 s. Three faults each time. |

The patch still tries suspects alone until it meets the culprit, so its time depends on the culprit's place in the queue.

`suspect-simulation --schedules 900 --trace` separates what each part gains. These are its times to the last sound reply among 300, as median and worst, and the most faults.

| What the faulting thread shows | One deadly message | Three |
|---|---|---|
| Its own step | 0.7 and 1.0 s, 3 faults | 3.4 and 3.4 s, 7 faults |
| Nothing, so halves alone | 4.1 and 5.5 s, 10 faults | 18 and 31 s, 22 faults |
| Always another step, the newest | 19 and 25 s, 26 faults | 30 and 41 s, 40 faults |

With one planted bug each, the first failing schedule took 3.1 s where 0.75 s is allowed when the first fault made suspects, 15 s when a verdict freed nobody, and 1.3 s when the culprit was not put off.

On a handler, `bench/scenarios/crash.toml` at a tenth of its size lost no session. In its one run on a busy machine, the resume p99.9 was 0.13 s after `abort()` and 0.14 s after `kill -9`.
With an outage of 4 s they were 0.25 and 0.28 s, and with a standby 0.09 and 0.28 s. The differences are noise.

## What failed, and wrong guesses

- **Three faults for every verdict.** The first version convicted only in a deliberate isolation, which broke the manual's two crashes on a quiet server. Watching a suspect that is alone by chance restored that. Among other steps, it does take one fault more than in 0.6.0.
- **Freeing every suspect.** With two deadly messages and a handler, the first verdict freed the second culprit, and a kernel test counted five crashes in place of four.
- **Running every group at once, and charging only the narrowest.** I dropped it on paper. With a second culprit in a wider group, the sound members of the narrow one end up alone, one by one.
- **Convicting by the thread alone.** It would need no isolation. But a step that damages shared memory makes its neighbour fault, and the same neighbour in each life. `engine.catches_trusted_thread` plants a verdict among others.
- **A random victim is not the worst case.** The simulation first had the deadly step make any other fault, and missed a planted bug that removed the limit on excuses. A victim that waits to be alone keeps those behind it back, which halves the queue by accident. The newest step as the victim does not.
- **A thread shows only through calls.** Python and Java copy a step's fields, so a thread that only read its message left no trace. A Python gateway with a thread for each step then fell back to halves, and took 5.2 and 7.0 s on a crowded machine.
  Reading the message now tells the library, and it took 1.2 and 1.7 s (one run each, for a fault at once and after 0.25 s).
- **Keeping the new facts in the notes.** Their 48 bytes are full, and releases 0.5.0 and 0.6.0 share them. So the traces follow the histories in the file, and a stale trace can change only an event's company.

## What is left

- Halves are slow with several culprits, and miss 5 s in the worst case with one. They serve programs whose threads each have several steps, and deaths with no thread, such as hangs and kills for lack of memory.
- A misleading thread is believed 16 times, and each of its victims stops the others for one step.
- A JVM or a sanitizer that ends the process by `exit()` shows no fault, so it still takes twelve deaths.
- Streams have their own guard, in which a first crash hides no input. It is unchanged.

## The operator's word

`holdfast set-aside` reads the file of notes and the store, so it needs neither the daemon nor a gateway that stays up. A discard travels as `holdfast store settle` does, as an empty file that the next turn or the next start finds.
The engine then marks the trace, so the request outlives further crashes.

A discard keeps the bytes as an undelivered row, and only `store settle` erases those. It resets a terminal, because skipping one request would pair each later reply with the wrong one.
Only an operator's reset ends a guilty message's tries. A peer's does not, since the message was acknowledged and a rollback could still handle it.
