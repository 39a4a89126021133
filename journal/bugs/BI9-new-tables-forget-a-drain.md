# BI9. New tables forget a drain until their first sweep, and accept terminals that nobody serves

Status: fixed

Found by an independent test of the operator's tools and procedures, by a model that had not written them, at 8d182c93.

- **Kind:** lost sessions, in a narrow window. The form with a resize is also in 5c613f5.
- **Promise:** P-ops-6: a drain refuses newcomers, through restarts of the daemon.
- **Trigger:** 2 s into a drain, the daemon is upgraded from 5c613f5 (`HOW=upgrade`), taken back to it (`HOW=back`), or resized. Terminals dial all the while. The first two need `OLD` to name a built checkout of 5c613f5.
- **Seen:** an upgrade accepted 149 to 354 dials in 0.4 to 1 s (6 of 6 runs), and going back accepted 98 and 122 (2 of 2). They stayed held, as in BI2. A resize accepted 1 or 2 in 3 of 5 runs, so the script's default form can pass by chance.
- **Control:** a reload of the same file accepted none in 4 runs. In one more, of an earlier form of the script, the drain never took effect, probably because of BI10.
- **Cause, by reading:** `hf_prospects` is not carried into new tables, and only a sweep writes `draining`. The window closes once the address has been forgotten (BI1), so a cure for that needs one for this.
- **Script:** `resize_in_a_drain_accepts_dials.py`.

**Fix.** New tables are told of the drain before they are used. The daemon of 0.5.0 is as it was, so going back to it in a drain can still strand dials. Any that this daemon accepts are reset, as in [BI2](BI2-drain-strands-handshakes.md).

**Test.** `test_a_drain_refuses_connections_while_the_table_is_replaced` in `tests/daemon/test_health.py`. The script held for a resize and for an upgrade.
