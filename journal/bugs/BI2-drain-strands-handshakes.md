# BI2. A drain leaves terminals hanging whose handshakes were under way, and reports success

Status: fixed

Found by an independent test of the operator's tools and procedures, by a model that had not written them, at 8d182c93.

- **Kind:** lost sessions, in plain use. It is a remainder of OP5, which is marked fixed. 5c613f5 has it too, and stranded 53 in one run.
- **Promise:** P-ops-6: the host refuses new connections, and the command succeeds when every terminal has closed.
- **Trigger:** terminals dial 100 times a second over a round trip of 0.1 s, and a drain begins. With `HOW=restart` they dial while the gateway is down, and the drain begins before it is back.
- **Seen:** 8 to 10 terminals were accepted and got no answer, FIN or RST (4 of 4 runs). With `HOW=restart` there were 101 to 104 (4 of 4). `holdfast drain` exited with 0 and counted 0 left, while `status` showed them held. In a longer run of the second form, all 20 waited for 60 s and were reset as `hold_expired`.
- **Control:** the drain begins when the last connection has been served, and none waits. One run with no delay on the link also held.
- **Cause, by reading:** a handshake that ends after the listener has closed, or in an outage, is kept for the next owner that listens. A draining gateway never listens, and `left` omits connections without a store. The second half of the cure that OP5's finder gave was not made: a drain must reset, or have served, the connections that nobody has claimed.
- **Script:** `drain_strands_accepted_dials.py`.

**Fix.** While a drained service has no listener, each sweep resets the connections that no store has claimed. None of their input has been acknowledged, so their terminals can dial another host.

**Test.** `test_a_drain_resets_a_connection_that_was_accepted_in_an_outage` in `tests/daemon/test_health.py`.

**Cost.** They are listed as `reset_by_operator`.
