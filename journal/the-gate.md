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
