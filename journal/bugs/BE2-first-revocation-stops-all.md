# BE2. The first revocation stops the gateway, or all handshakes, if the file also has a partner's issuing authority

Status: open

**Found by** an independent test of the fixes to TLS and Streams, by a model that had not written them.

**Kind.** regression, by a documented choice that reaches too far. 5c613f5 starts, and refuses only the revoked till.

**Promise.** P-tls-5, and "an authority need not be a root".

**Trigger.** `authorities` has our own self-signed root, its list, and an unrelated partner's issuing authority without that one's root. It works while the list is empty. Then one till is revoked.

**How it showed.** a restart is refused (3 of 3). A standby takes over and refuses every handshake (3 of 3). A file that has such an entry already is refused at the upgrade.

**Control.** without the partner's authority, only the revoked till is refused (6 of 6).

**Cause, by reading.** `Revocations::may_be_far_above` supposes that any root without a path length may be above the partner's missing root. The advised remedy, adding that root, makes the gateway trust all else that the root has signed. No way is left to trust only the issuing authority.

**Possible cure.** warn and go on, or refuse only chains that end at the doubted authority. At least refuse while the list is still empty, so that it does not show first in an emergency, and give it a step in the changelog.

**Script.** `first_revocation_stops_all.py`, with `MODE=start` or `MODE=standby`. With a standby, 5c613f5 fails it for TL18 instead.
