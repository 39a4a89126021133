# K53. Among a million sessions, one waited 13.8 s

Status: open

**Found by** the drill, with [a million sessions](../million-sessions.md).

**How it shows.** A session that opened around the outage waited that long, and the others resumed in 3.5 to
5.1 s. A peer that first speaks while idle sessions are being resumed also waits seconds.

**Cause.** It is not known. The guess is that an offer to the new owner was dropped.

**To try.** Run `bench/scenarios/million.toml` again, and count the offers.

**Test.** No test shows it. It was seen once, and needs a million sessions.
