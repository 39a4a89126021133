# KB32. The main job resumes more slowly than at 0.4.0

Status: open

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. That reading did not reproduce it.

**How it shows.** At full size a kill stalls terminals for 0.56 s, against 0.18 s at 0.4.0, and some recoveries on a long path miss the required time.
An upgrade takes 0.28 s against 0.11 s, and two of ten recoveries of `wan.toml` missed 1.09 s.

At 0.6.0 that kill takes 0.38 s, and each of five recoveries of `wan.toml` from 20 s [missed the time](../what-the-fixes-of-0.6.0-cost.md).

**Cause.** It was not traced. Lost tail probes and unmetered pulses are suspected.

**To try.** Compare captures of both releases.

**Test.** `tests/package/test_main_job.py` treats a missed resume time as an expected failure (K60).
