# W5. Keep-alive was dead after a resume

Status: fixed

An independent test of the protocol on the wire, by a model that had not written it, found that a
resumed socket had the options but no timer.

Linux starts the timer at the end of an active open, which a simultaneous open never reaches, and
setting an option that is already on starts nothing. The library now turns `SO_KEEPALIVE` off and on
once the splice has settled.

`test_the_keep_alive_timer_runs_after_a_resume` in `tests/daemon/test_listeners.py` shows it. A resume
makes one more system call, or three with keep-alive.
