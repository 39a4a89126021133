# K54. An upgrade behind a shared link stalls for a second

Status: open

**Found by** the drill, with `bench/scenarios/wan-upgrade.toml`.

**How it shows.** The longest wait was [1.08 s](../failover.md), against 0.36 s with no fault. A failover once
stalled for 1.5 s too.

It still shows at a fifth of that size, on a machine with a load of 75 to 120. In three runs with no capture, the upgrade's longest stall was 0.86, 1.25 and 1.34 s, against 0.63, 0.38 and 0.22 s
with no fault. No session was lost.

**Cause.** It is not known. The change that was made for that failover rests on a guess.

**To try.** Run it again with a capture.

**Test.** No test shows it. It is a time at the tail of thousands of sessions, and there is no known cause to
assert on.
