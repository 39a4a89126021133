# AC4. On the engine, a release that threw for every message lost every session

Status: fixed

**Found by** [an independent test](../reports/rollouts-packages-and-links.md), by a model that had not written that code.

**How it showed.** A handler's `on_message` threw for everyone. All 60 sessions were reset before `gateway-switch` had taken it back. No release had this bug.

**Cause.** A message's framing counted as a pass of that callback, so the release seemed proven.

**Fix.** It no longer counts. The same release then lost none of 60 sessions in 20 s.
