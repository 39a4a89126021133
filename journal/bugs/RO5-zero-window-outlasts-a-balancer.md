# RO5. A balancer ends a connection after 20 s of zero window

Status: partly fixed

**Found by** a study of field reports, with a model of F5's default.

**Fix.** The window [opens once for a moment](../balancers.md).

**Test.** `Timer.ALongZeroWindowOpensOnceJustAfterARetry`.

**Test of what is left.** The window opens only once, so a longer wait still passes the balancer's limit. In [`left/long_outage_gets_one_pulse.py`](../../tests/finds/left/long_outage_gets_one_pulse.py), which is expected to fail, it stayed zero for 32 s of an outage of 45 s.
