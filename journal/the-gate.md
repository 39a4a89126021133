# A gate that good code passes

## Problem
Three of four submissions in a row failed `.ci/run`, mostly by chance, and about 140 fixes waited behind them. With 1,200 kernel tests, the gate passes 19 times in 20 only
if each fails by chance less than once in 23,000 runs. [Guests on virtual time](guests-on-virtual-time.md) has the faults of single tests. The schedule had two more:

- The 14 timed files and two guests all started at once, beside lint and fuzzing. Even without those, a thread woke up to 58 ms late.
- The ordinary tests waited for the kernel's lock on network set-up, for 4.0 s at worst, while most cores were idle.

## What was chosen
All that ignores real time fills the machine first: the builds, the guests, the tests of logic, lint and fuzzing. Then each other group has the machine to itself. Files that make new
namespaces run 36 cases at a time in a phase of their own, and timed files run two at a time. `tools/run-ctest` measures how late a thread wakes and how long the
lock takes, and prints that with each failed case's assertion, so a red run shows whether the machine or the product was at fault.

Retrying a failed test was ruled out, since it would also pass a regression that shows in one run of five. `.ci/repeat` does the opposite, and rejects a test that fails once in
25 runs. On its first use it passed the test of a reconnection from the same port 20 times, and showed its race in a delayed run.

A process namespace for each file was not built. It would stop each daemon's start from reading other tests' descriptors, which matters only beside a large drill.

## Wrong turns
- I ran the guests and the tests of logic side by side. Both fetch the kernels and build the packages, and each spoiled the other's files.
- The first `.ci/quick` ran the protocol's simulation for every change, which took 20 minutes of CPU. It now does so only for a change near the protocol.
- `.ci/quick` takes about five minutes only for a change to one folder. One that touched ten took over 20 minutes with 10 cases at a time, on a shared machine.
- The heavy tests cannot be tried beside other work. At a load of 100, three of their cases failed, and one of them hid a real regression behind that noise
  ([surveys](order-of-connections.md)).

## Failure counts
| Tests | Before | After |
|---|---|---|
| The 14 timed files, by chance | 1 failed in the one run at once (`drill.test_tls`) | None in 3 runs, two of them at a load of 40 to 60 |
| The same, for a fixed cause | `audit.test_audit` in every run, for want of Multipath TCP | `audit.test_limits` in the quiet run, as below |
| The guests | 4 of one guest's 91 cases on a busy host, and none on a quiet one | None of 29 guests in 2 runs, one of them at a load of up to 200 |

So few runs cannot show the aim of 19 in 20. The first whole run on a quiet machine was red for four reasons, which were then mended:

- A start's closed observers counted against the limit on owners for up to a second. A busy machine had hidden that. The test failed 25 of 25 runs, and none after the fix.
- A test of Netty took a log line for a step's commit. It failed in 1 of 3 runs of the ordinary group.
- The harness read the children of a thread that had just ended, since a start now examines its stores on threads. That failed one case under AddressSanitizer.
- A false finding of clang-tidy lay in a header, and showed only through a file that had not changed. Lint of the changed files cannot see such a one.

In that run, with a warm compiler cache, the guests and the tests of logic took 402 s beside lint and fuzzing, `namespaces` 297 s, `heavy` 533 s, `soak` 173 s, `timed` 367 s and
`ordinary` 362 s. The guests aside, a thread woke at most 73 ms late. The lock took 1.7 s at worst in `ordinary`, and under 1 s elsewhere.

## Tests that raced
The gate went on refusing good code, for one case at a time. An independent search, by a model that had not written the tests, found four bugs in the product:
CH1 to CH4 in [the list](bugs/README.md). It also found the faults of tests below. The counts before are its own, mostly with a delay aimed at the suspect, so they are no natural rates. The counts after are from `.ci/repeat`.

| Case | What it assumed | Now | Failed before | After |
|---|---|---|---|---|
| `client/test_records`, unsaved session | `drop-state` returns within a hold of 3 s. | It is two tests. That of the offer no longer involves the hold, and bounds the offer's own delay. | 9 of 48 | 0 of 64 |
| `server/test_bad_disks`, acknowledged tail | The kill comes within 0.1 s, before the next batch seals the last. | The disk takes no write after that batch. | 7 of 7 | 0 of 38 |
| `server/test_mishaps`, two on overdue timers | The kill comes before a timer of 0.5 s. | The test halts the server's clock until the kill. | 12 of 12 | 0 of 114, with the cure of CH2 |
| `server/test_old_copies`, old timer | So does the copy. | The same. | 6 of 6 | 0 of 76 |
| `wire/test_path`, NAT | The peer does not retransmit between the resume and the commit. | The path drops its data for that time. | 7 of 11 | 0 of 38 |
| `hosts/test_no_listener`, operator's reset | The peer writes before the RST. | It writes while the path still drops its segments. | 5 of 8 | 0 of 38 |
| `server/test_absent_peers` | `ip` is quicker than a timer. | The kill comes first. | 2 of 2 | 0 of 152 |
| `wire/test_unanswered`, abandoned attempts | The terminal needs no ARP meanwhile. | The rule drops only the host's. | 8 of 8 | 0 of 38 |
| `daemon/test_restart`, stalled disk | A second daemon, started by mistake, ends within the hold. | It is not started. | 3 of 3 | 0 of 26 |
| `client/test_absences`, silent daemon | The test itself is not late during 50 calls. | Only the calls' own time counts. | 4 of 4 | 0 of 52 |

One bound in `daemon/test_records` allowed 10 s from before `drop-state`, which usually takes 1 s. It now allows 9 s from the command's return.

Some cases are about a hold's end, which the filter times by the kernel's clock. No test can move that. They have the mark `races_a_clock`, and run in a phase of their own, two files at a time.
`test_the_daemons_absence_does_not_use_up_the_hold_time` is one, and is otherwise unchanged.

`.ci/repeat` had passed the first case above, because its delays were random and at most 1.2 s. It now also makes commands slow, kills late and cores scarce, each for certain.
On its first day it showed CH2 in 9 runs of the test of an upstream's backlog. It also showed CH4 in 1 of 38 runs after `freeze()` had been mended, which put that fault in the product.

The slots of the other groups are unchanged. In one trial each, 68 slots for `ordinary` took as long as 100 and 56 took two minutes more, and neither shortened the worst wait for the lock.

[A second reader](reports/store-fixes-of-0.6.0.md) found the assertions unchanged, and the time bounds of the two `test_records` files slightly looser.

The search also named, by reading alone, seven cases that sleep in place of an event and six that act on a log line. Those are unchanged.
[An earlier search](searching-for-chance-failures.md) had missed all of this.

## The sweep
At ef6499bb, 108 of the 217 kernel files outside the timed and heavy groups were run with `--runs late=1,commands=2,kills=1,starved=1`, in a random order, on a machine whose load was 40 to 150. **The other 109 have not been swept.**
Of about 7,600 runs, one failed, and `install.test_install` did not finish in 25 minutes.

The failure was a starved run of `test_both_directions_are_rebuilt_there_with_any_options`, which moves gigabytes. Its capture shows no attempt to resume until 65 s after the crash, when the hold of 60 s had ended.
The test checks its capture between the crash and the restart, which is the likely delay, but that was not confirmed. The test is unchanged.

## The scripts of the finds
The whole group `finds` was first run at ef6499bb, on that busy machine. Of 417 cases, 355 passed, 23 failed as expected, 29 of partly fixed or chance bugs passed, and ten failed.
One was a bug that had come back ([BV7](bugs/BV7-silent-peers-are-waited-for-in-turn.md)), and two were remainders of BJ3 and BL2. The other seven could not stage their cases, for a wrong path, a race with a log, or a refusal that the fix had added. All of those were mended.
Three of the ten had never been able to run, so an index line that nobody runs proves nothing.
