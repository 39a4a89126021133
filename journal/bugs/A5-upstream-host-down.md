# A5. A dial to an upstream that does not answer ARP never fails

Status: fixed

**Found by** an independent test of the core under load, by a model that had not written it.

**How it showed.** An upstream on the host's subnet was off for 40 s, and was reached 29 s after its return. A plain server took 0.8 s.

**Cause.** The host's own ICMP error quotes the SYN as the output guard had changed it, so `connect` never hears of it, and the kernel's back-off set the pace.

**Fix.** The deadline of [S17](S17-redial-after-silence.md) bounds this too. The finder's script now connects 1.0 s after the return. An application on a bare `Owner` still gets no early error, and needs a deadline of its own.

**Test.** `test_a_silent_upstream_gets_new_attempts` in `tests/server/test_upstreams.py`.
