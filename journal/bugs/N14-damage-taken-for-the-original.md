# N14. Damage to the nftables rules just after a repair was never repaired

Status: fixed

**Found by** the tests of the hooks, in a virtual machine on a busy host.

**How it showed.** `test_flushed_firewall_rules_come_back` damages the rules three times, each as soon as they are back. The daemon logged one repair, and a chain stayed empty.

**Cause.** The daemon installs its rules, lists them, and later compares the host's with that listing. A change between the installation and the listing became part of the listing, and so passed for the original. A firewall that reloads in several transactions can do that. 0.3.0 has the same code.

**Fix.** The listing counts only if the ruleset's generation has risen by exactly one meanwhile. Otherwise the other transaction's notification leads to another installation.

**Test.** `test_damage_that_follows_a_repair_at_once_is_repaired_too` in `tests/daemon/test_hooks.py` empties a chain 300 times in a row. It failed four of four runs without the fix.

**Cost.** Unrelated transactions caused needless repairs, until [Q29](Q29-repairs-beside-a-busy-ruleset.md). Giving up after three tries would have bounded that, but the test's damage would then stay.
