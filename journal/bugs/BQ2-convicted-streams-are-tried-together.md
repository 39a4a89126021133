# BQ2. After a database outage, a sound Stream was tried beside a bad message until it was reset

Status: fixed

**Found by** an independent test of the clients and connectors, by a model that had not written them.

**How it showed.** Postings failed for 100 s while three terminals waited, and afterwards only the third payment did. A sound terminal was reset 13 minutes after the database had come back.

**Cause.** The outage convicted all three, and their pauses grew to the same minute. So the same batch formed at each try, and each death counted against all of it.

**Fix.** A process tries one convicted Stream at a time (`Trials`), and begins with the one that has died least often. It allows one more at a time for every four that pass, so that a large crowd is soon through. Only a death in a try that was alone can be the last.

**Wrong turns.** A random delay would part two Streams only by chance, and not at all if their handlers take longer than the delay.

**Test.** `test_streams_that_an_outage_has_convicted_do_not_share_a_bad_ones_last_try` in `tests/python/test_convicts.py`, seen to fail without the fix.

**Cost.** After a long outage, convicted Streams are served over some seconds and not in one batch. One whose try comes after the bad message's waits another minute.
