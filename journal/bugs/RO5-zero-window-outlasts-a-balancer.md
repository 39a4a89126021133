# RO5. A balancer ends a connection after 20 s of zero window

Status: fixed

**Found by** a study of field reports, with a model of F5's default.

**Fix.** The window [opens once for a moment](../balancers.md).

**Test.** `Timer.ALongZeroWindowOpensOnceJustAfterARetry`.
