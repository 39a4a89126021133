# U80. In Netty, one exception left an upstream deaf, while payments still went to it

Status: fixed

**Found by** an independent test of the clients, by a model that had not written them.

**How it showed.** After a restart, an issuer's first message made a handler throw. For a minute the issuer was sent payments, debited them, and had its approvals acknowledged, but no terminal was answered.
The reset then dropped the approvals ([U81](U81-exception-drops-acknowledged.md)). With a second link that stayed silent, any later bad message did the same.

**Cause.** The channel has its own copy of the server layer's rule for a bad release, and the fix of [H9](H9-upstream-set-aside.md) was made only in the server layer. A lone upstream has no other to be compared with, so it waited the full minute.

**Fix.** As there, an upstream is reset after 2 s, unless that kind of step has also failed for terminals and passed for none. `upstream()` gives null for one that is set aside.

**Tests.** `tests/java/test_netty_resets.py`: `test_an_upstream_that_throws_after_a_restart_gets_nothing_more_and_is_dialled_again`, seen to fail without the fix.
`test_an_upstream_is_held_for_a_rollback_if_the_release_fails_the_terminals_too` guards the other side, and passed before. The tester's case passes in both its forms.

**Cost.** A bad release that hears only from its upstream loses that connection. A program that keeps the upstream's channel in a field can still write to it for those 2 s, and the answers are then kept as rows.
