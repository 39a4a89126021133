# J5. A payment overtook the upstream's sign-on

Status: fixed

**Found by** an independent test of Java and TLS, by a model that had not written the code.

**How it showed.** The upstream's `channelActive` wrote a sign-on, and a payment came first on 23 to 34 of 40 new connections.

**Cause.** `server.upstream()` built a channel for a connection whose opened step was still waiting. It did so as a replay, which
dropped the sign-on, and the opened step then built another.

**Fix.** A channel is given to other steps only once its opened step is committed. See [J2](J2-inactive-twice.md).

**Tests.** `tests/java/test_netty_life.py`: `test_an_upstream_is_not_given_out_before_its_sign_on`.

**Cost.** `server.upstream()` is null for a moment longer after each dial.
