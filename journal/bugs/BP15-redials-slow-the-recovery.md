# BP15. A few split requests keep every window shut for 2 s after a crash

Status: partly fixed

**Found by** an independent test of the order of events, by a model that had not written it.

**How it showed.** 3,800 terminals were 30 ms away on an unlimited link, and a fifth of them gave up and dialled again in an outage of 2 s. Between 22 and 379 waits then lasted over 2 s beyond the restart. Release 0.5.0 had none.

**Cause.** A log of the pacer showed it idle, with credit to spare, from 0.4 to 2 s. Reopenings wait while many first replies are overdue. The filter counted the reply of a session in `Queue::limited`, but not the ACK for it.
That came with the fix of [CW1](CW1-paced-recovery-loses-uploaders.md), before which such a reply moved its session to another state. The same count gives the rate of first replies, which was therefore too low on a full link.

**A wrong guess** was that the probes for backlogs had used up the meter's credit.

**Fix.** `awaits_first_ack` covers every state of the queue.

**Left.** Three runs on a busy machine then had 2, 0 and 1 such waits, of up to 2.4 s. They were not traced. The pacer also [missed the RST](../redials.md#causes-and-cures) with which a terminal that has left answers its first reply. With that cured, three runs had 0, 1 and 0.

**Tests.** `Queue.TheAckOfThatReplyIsCounted`. [`ledger/redials_slow_the_recovery.py`](../../tests/finds/ledger/redials_slow_the_recovery.py) is the finder's script.
