# N4. A test dialled a gateway that had died before its first session

Status: fixed

**Found by** a full run of the test suite, in which this was the only failure.

**How it showed.** `test_killed_at_a_step_of_a_sessions_life[pwritev-0]` had its SYN refused.

**Cause.** The test was wrong. Since 0.4.0 every opening of a store writes a batch, and that write can come just after the gateway says that it is serving. The test kills the gateway at its first write. It looked whether the gateway was running, and then dialled. If the death came between the two, the service had no session and no listener, and a refusal is then the documented answer.

**Fix.** The test dials, and only after a refusal waits for the restart and dials again. A refusal cannot hide a lost session, since the terminal had none, and a second refusal fails the test.

Two readers found that slightly looser, since it allowed a refusal at any step. Limiting it to the opening's steps proved impossible: with no terminal at all, a new store makes more writes and syncs within three seconds than the test has steps. So the test checks in its capture that no connection had opened before the refusal.
