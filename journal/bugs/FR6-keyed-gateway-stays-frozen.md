# FR6. A standby does not replace a keyed worker whose control group is frozen

Status: open

**Found by** an independent test of the packages and units under systemd at 0.5.0, by a model that had not written the product.

**How it shows.** With a store key, a standby does not replace a busy worker that is frozen with its control group.
The standby took three of four stores, and 8 to 12 of 40 terminals still waited after 25 s.

**Cause.** A key makes the process non-dumpable, which hides its `wchan` from its own user. The watchdog then takes it to be asleep inside the library, and does not count that time.

**To try.** Give each process a second pulse, from a thread that never waits.

**What is unsound.** Reading `cgroup.events` would leave SR3.

**Test.** [`field/keyed_gateway_stays_frozen.py`](../../tests/finds/field/keyed_gateway_stays_frozen.py) shows it, and is expected to fail.
