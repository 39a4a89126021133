# KB39. Four small faults of the commands and alerts

Status: open

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. An independent test then reproduced it.

**How it shows.** A reload onto a taken metrics address succeeds with no metrics, `check` passes `interfaces` that `reload` refuses, `hold --seconds 0600` holds for 384 s, and `HoldfastSessionsLost` can miss a reboot.

**Cause.** The number is evidently read as octal. The others were not traced.

**To try.** Fail that reload, share its checks with `check`, read numbers as decimal, and let the rule survive a gap in its series.

**Test.** [`again/operators_small_things.py`](../../tests/finds/again/operators_small_things.py) shows it, and is expected to fail.
