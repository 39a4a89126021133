# K50. After a table loss on a shared link, an upload took 8 s

Status: open

**Found by** the drill, with `bench/scenarios/table-loss-wan.toml`.

**How it shows.** It came in [one run of three](../backed-off-peers.md), and requests took 1.4 s.

**Cause.** It is not known. The guess is that over 64 KiB was in flight, more than a refilled entry takes.

**To try.** Run it again with a capture.

**Test.** No test shows it. It was seen once, with no capture, in a drill of thousands of sessions.
