# GR2. Terminals that dialled again were not served after an outage

Status: partly fixed

**Found by** a trial of public reports of faults in the field, by a model that had not written the code.

**How it showed.** 3,000 terminals, each with its own address, gave up after 2 s and asked again. After an outage of 18 s, four workers gave no answer at all in 25 to 30 s (5 runs).
With no outage and as many dials there was no failure, and `--plain` was back within 1 s. A patience of 5 s failed until 9 and 15 s after the return, and one of 10 s never failed.
A limit on the order's waits, `abandoned = "drop"` and a single worker did not clear it in 30 s.

**Cause.** Each terminal had left nine connections, which were all spliced and served before its present one. `Turnstile::step` took 85% of the workers' time, since each turn asked the filter about every address that waited.
So turns grew until terminals dialled faster than their queues moved.

**Fix.** An outage now leaves at most 4,096 connections, besides one for each address: see [the listen queue](../listen-queue.md), which also has the figures.

**What is left.** Terminals with their own addresses are back within a second. Those that share one took 11.6 s at full size, and on a starved host were not served at all. With [the cures for chains](../redials.md) they take 5 to 6 s on a quiet host.

**Test.** `tests/daemon/test_listen_queue.py` has the limit, and `bench/scenarios/redial.toml` the time.

**Cost.** See the same page.
