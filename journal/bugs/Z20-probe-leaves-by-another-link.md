# Z20. A second link's default route ends the hold of unreachable terminals

Status: fixed

**Found by** an independent test of the fixes, by a model that had not written them.

**How it showed.** As in [Q23](Q23-link-takes-the-address.md), but on a host with a management link. Five of five idle terminals were reset when the hold time was over.

**Cause.** The probe left by that link, and any interface counted as a way to the peer.

**Fix.** Only the interface by which the session's output last reached the peer counts ([Q80](Q80-output-strays-onto-another-link.md)), or the one by which the peer was last heard.

**Test.** The case `two-links` of `test_a_link_that_takes_its_addresses_down_with_it_costs_no_session` in `tests/wire/test_unanswered.py`, which failed without the fix.

**Cost.** If the address is gone for good, and the session's interface is too or went with a table, a silent peer's RST can wait for up to 15 minutes.
