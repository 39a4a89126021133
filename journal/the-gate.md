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
