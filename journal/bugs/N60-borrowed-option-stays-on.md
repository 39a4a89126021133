# N60. A TCP option that was turned on for a resume stayed on for a minute afterwards

Status: fixed

**Found by** the new test of the packaged unit, in a virtual machine.

**How it showed.** `net.ipv4.tcp_timestamps` was still on 60 s after the only session had been resumed.

**Cause.** A sweep turned it off only if no session was held or had its timer running, and a timer can run for a hold time. The daemon's CPU time suggests that it kept
sweeping, but which entry kept it going was not traced.

**A wrong guess.** We first blamed a last sweep that came within 0.1 s of the resume, and made such a sweep ask for another. The test failed again.

**Fix.** The option goes off as soon as no session is held.

**Test.** `test_the_session_resumes_although_its_options_have_been_turned_off` in `tests/qemu/test_systemd.py`. After the three tests that precede it, it failed two runs of two
without the fix, and passed three of three with it.

**Cost.** At most one more sweep for each recovery.
