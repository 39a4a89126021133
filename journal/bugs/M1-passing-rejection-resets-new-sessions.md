# M1. A rule that rejected SYNs for a moment reset every new session at a restart

Status: fixed

An independent test of the latest fixes, by a model that had not written them, found it, with a rate
limit that rejects. An attempt at [K18](K18-filter-ahead-of-the-firewall.md) had caused it, by taking
one refusal of a replayed SYN for a bar. That attempt is undone, since a barred peer's wait is the
lesser harm. A time limit would only have moved the loss to longer rejections.

`test_a_rule_that_rejects_syns_for_a_moment_costs_no_new_session` in `tests/hosts/test_no_listener.py`
shows it.
