# BE2. The first revocation stops the gateway, or all handshakes, if the file also has a partner's issuing authority

Status: partly fixed

**Found by** an independent test of the fixes to TLS and Streams, by a model that had not written them.

**Kind.** regression, by a documented choice that reaches too far. 5c613f5 starts, and refuses only the revoked till.

**Promise.** P-tls-5, and "an authority need not be a root".

**Trigger.** `authorities` has our own self-signed root, its list, and an unrelated partner's issuing authority without that one's root. It works while the list is empty. Then one till is revoked.

**How it showed.** a restart is refused (3 of 3). A standby takes over and refuses every handshake (3 of 3). A file that has such an entry already is refused at the upgrade.

**Control.** without the partner's authority, only the revoked till is refused (6 of 6).

**Cause, by reading.** `Revocations::may_be_far_above` supposes that any root without a path length may be above the partner's missing root. The advised remedy, adding that root, makes the gateway trust all else that the root has signed.

**Fix.** There is a way after all. OpenSSL's "TRUSTED CERTIFICATE" can mark a root as rejected, and such a root settles the doubt without being trusted. The refusal and the manual now give the command.
`test_a_root_that_is_marked_as_rejected_settles_the_doubt_and_is_not_trusted` in `tests/tls/test_trust.py` shows it. It passed at once, since no code had to change.

A standby or a new worker that finds such a doubt now treats the doubted authority, and those below it, as revoked, and logs why. It serves all other peers, where it used to refuse every handshake.
`test_a_standby_refuses_only_the_chains_that_a_new_list_puts_in_doubt` failed before.

**Left.** A start is still refused at the first revocation, and a takeover shuts the partner's terminals out, unless the operator has added that root. Going on would admit a peer below a revoked authority, and nothing in the file tells the two cases apart.
Refusing while the list is still empty would stop gateways that work today, and a start that refused only the partner's chains would shut its terminals out with no failed start to show it.

**Script.** `first_revocation_stops_all.py`, with `MODE=start` or `MODE=standby`. With a standby it now holds, and 5c613f5 fails it for TL18.
