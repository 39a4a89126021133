# GR3. A storm of TLS handshakes did not clear

Status: fixed

**Found by** a trial of public reports of faults in the field, by a model that had not written the code.

**How it showed.** 1,500 terminals made a connection for each payment, and gave up after 3 s. A 4,096-bit key kept one worker half busy. From 35 to 45 s after an outage of 15 s, 13 to 69 tries succeeded and 1,910 to 3,421 failed (3 runs).
When all dialled at once, 280 and 604 got in within 45 s.

**Cause.** The worker signed for every hello, oldest first, long after its terminal had gone. The order of connections also made a live hello wait for its address's abandoned ones.
In the trial, neither the newest first nor a limit on the order's wait cleared the outage by itself in 45 s. Together they took under 30 s.

**Fix.** No request can come before our answer to the hello. So a hello is read with no turn, and the connection asks for one when its next flight comes, which keeps the rule of order for the request.
A hello for which the turn has no time goes on a heap, by the time of its SYN, and is declared as set aside, so that no later connection waits for it. The batch that holds the answer withdraws that before the answer leaves.
Each turn wakes only the 256 newest, where it woke all. One whose terminal has closed meanwhile is reset with no signature. [The listen queue](../listen-queue.md) limits how many an outage leaves.

In one run of each case on a crowded machine, no try failed from 35 to 45 s after the outage and 535 succeeded, and all 1,500 of the herd got in within 35 s.

**Test.** The last two in `tests/tls/test_floods.py`. No test shows that a waiting hello holds nobody back, since that is a race with the signatures.

**Cost.** In an overload the oldest hellos wait until `tls_handshake_timeout` resets them, patient terminals' too. A Stream's hello is still its application's to schedule, and takes a turn.
