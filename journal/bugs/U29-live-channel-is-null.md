# U29. `server.channel()` was null for a live terminal during a rebuild

Status: fixed

**Found by** an independent test of the Netty channel, by a model that had not written it.

**How it showed.** A paused upstream was unpaused while a terminal's pipeline was being built again. Its approval found no channel, and was reversed.

**Cause.** A step that had been waiting in a paused channel did not wait for the rebuild.

**Fix.** No channel is replaced any more. See [U2](U2-write-lost-in-a-rebuild.md).

**Tests.** Those of U2, which check that the channel is never closed. The finder's script now passes.

**Cost.** See U2.
