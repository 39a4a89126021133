# TC8. A witness can get its terminal banned by the host's firewall

Status: open

**Found by** [an independent test](../reports/early-replies-shelves-and-values.md), at ce981c0b.

**How it shows.** The input chain has `tcp flags != syn ct state new add @banned { ip saddr } drop`. A gateway with 600 sessions is killed, and returns after 12 s. The terminals' address was banned, and none of 20 waiting terminals got its reply.
All got theirs with 200 sessions, and with 600 before [TB2](TB2-rule-that-passes-syns.md) was fixed. A rule that only drops or rejects such a segment cost nothing but the early replies.

**Cause.** Conntrack forgets a reset connection after 10 s. The witness that has no SYN is then a new connection to it, or invalid if `nf_conntrack_tcp_loose` is off, and it carries the terminal's address.

**Test.** `tests/finds/early/witness_gets_a_terminal_banned.py`.
