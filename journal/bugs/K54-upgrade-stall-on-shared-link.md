# K54. An upgrade behind a shared link stalls for a second

Status: open

**Found by** the drill, with `bench/scenarios/wan-upgrade.toml`.

**How it shows.** The longest wait was [1.08 s](../failover.md), against 0.36 s with no fault. A failover once
stalled for 1.5 s too.

**Cause.** It is not known. The change that was made for that failover rests on a guess.

**To try.** Run it again with a capture.

**Test.** No test shows it. It is a time at the tail of thousands of sessions, and there is no known cause to
assert on.
