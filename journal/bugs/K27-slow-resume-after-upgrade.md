# K27. A worker took 30 s to resume its store

Status: open

**Found by** [a test run on a busy machine](../checking-the-tests.md), in the loaded upgrade from 0.2.0.

**How it shows.** It came in one of four runs, at a load average of 50 to 130.

**Cause.** It is not known. Nothing shows where the time went.

**To try.** Run that upgrade under the same load, and sample the worker's stack.

**Test.** No test shows it. It was seen once, and only on an overloaded machine.
