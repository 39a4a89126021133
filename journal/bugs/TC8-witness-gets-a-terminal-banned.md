# TC8. A witness can get its terminal banned by the host's firewall

Status: fixed

**Found by** [an independent test](../reports/early-replies-shelves-and-values.md), at ce981c0b.

**How it shows.** The input chain has `tcp flags != syn ct state new add @banned { ip saddr } drop`. A gateway with 600 sessions is killed, and returns after 12 s. The terminals' address was banned, and none of 20 waiting terminals got its reply.
All got theirs with 200 sessions, and with 600 before [TB2](TB2-rule-that-passes-syns.md) was fixed. A rule that only drops or rejects such a segment cost nothing but the early replies.

**Cause.** Conntrack forgets a reset connection after 10 s. The witness that has no SYN is then a new connection to it, or invalid if `nf_conntrack_tcp_loose` is off, and it carries the terminal's address.

**Fix.** A session that has been held for 8 s gets only SYNs as witnesses, the later ones too. Conntrack would call an ACK after such a SYN invalid. A host that has shortened `nf_conntrack_tcp_timeout_close` and has such a rule is still exposed, as the manual says.
To do without that time, the witnesses would have to play a whole handshake to conntrack, whose SYN-ACK has to leave by the host's output path and be tracked.

**Tests.** The long case of `test_a_stateful_firewall_lets_them_through_and_the_splice_after_them`, and `tests/finds/early/witness_gets_a_terminal_banned.py`.
