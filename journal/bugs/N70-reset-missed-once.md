# N70. A held session's reset was once more than 20 s late

Status: fixed

**Found by** the test suite, on a loaded machine. A model that had not written the test found that its explanation was wrong.

**How it showed.** `test_the_daemons_absence_does_not_use_up_the_hold_time` once waited 20 s in vain for the reset of a session whose hold had 3 s left.

**A wrong guess.** The test was given 20 s more, because a daemon that returns gives each held session 20 s. But it gives only the hold time if that is less, and here that is 4 s.

**Another.** The daemon takes each pause of 2 s in its own thread for an absence, and grants the time anew, so a series of such pauses was suspected. In 80 runs at a load of 40 to 70,
the reset always came within 3.1 s.

**Cause.** It is [N61](N61-stalled-sweep-delays-the-next.md). The test stops the daemon for 6 s. If that fell inside a sweep, the sweep seemed to have cost 6 s, and the next was
put off for a minute. With N61's fix undone and the daemon stopped inside a sweep, the test's steps failed at the same wait in 2 of 2 runs. With that fix, the reset came after 3.0 s.
The log of the one chance failure does not show where the daemon was stopped.

**Fix and test.** Those of N61. The same mistake in two other places is [N100](N100-pause-delays-syn-acks.md).

**Cost.** None beyond N61's.
