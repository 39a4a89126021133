# BL4. CO7 remains for sessions whose table was lost before the upgrade

Status: fixed

**Found by** an independent test of the wire, by a model that had not written it.

**How it showed.** The table was lost under 0.5.0, the daemon was upgraded, and the gateway was then restarted. All 100 idle terminals behind a NAT that had forgotten them were reset.
None is reset if the table is lost after the upgrade. Release 0.5.0 loses them too, so this is a remainder and no regression.

**Cause.** By reading, 0.5.0 leaves such a session in `reopened_unheard` with the flag `at_rest`. The move to the new layout drops the flag and keeps the state, so the next splice wakes the peer.

**Fix.** A move gives the state `open` to a live session that was adopted, is still `reopened_unheard`, and has no timer. All 100 terminals were then served, in one run. A session that is held during the upgrade is not converted.

**Test.** `AtRest.ThatOfRelease050IsConverted`.
