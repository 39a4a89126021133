# CW1. A paced recovery loses uploaders on a lossy link

Status: open

**Found by** an independent search for the causes of bugs in the pacer, by a model that had not written it.

**How it shows.** On a lossy link, uploading terminals with few retries can give up in the recovery from one crash.
At 2% loss, 1 to 11 of 150 terminals with `tcp_retries2=5` gave up after an outage of 14 s.

**Cause.** `end_request` shuts a reopened window from a SEQ that the peer ignores, and `can_spare_answer` then leaves its retry unanswered. Linux still counts from the outage's first retransmission.

**To try.** Never let pacing shut an open window or withhold an answer. A prototype lost 2 of 1,050 in place of 32 of 600, and those two were not traced.

**What is unsound.** Without any pacing, `wan.toml` took 22.8 s to resume and lost two sessions.

**Test.** [`core/paced_recovery_loses_uploaders.py`](../../tests/finds/core/paced_recovery_loses_uploaders.py) shows it, and is expected to fail.
