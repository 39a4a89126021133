# A9. Behind an inbound shaper, an upstream never resumes

Status: open

**Found by** an independent test of the core on unusual networks, by a model that had not written it.

**How it shows.** The host shapes inbound traffic through an ifb device, and other traffic keeps 40 ms or more
in that queue. After one restart the upstream was reset as `hold_expired`, in four runs of four. Terminals got
through.

**Cause.** The splice's SYN-ACK goes through that queue, and `resume()` drops each socket after a fixed 20 ms
(`kHandshakePatience`). Every answer therefore meets a later socket.

**To try.** Wait longer at each attempt.

**Test.** `test_an_upstream_resumes_behind_a_busy_inbound_queue` in `tests/known/test_hosts.py`, which is
expected to fail.
