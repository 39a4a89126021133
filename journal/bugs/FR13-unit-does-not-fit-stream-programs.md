# FR13. The shipped unit does not work for a Stream program

Status: open

**Found by** an independent test of the packages and units under systemd at 0.5.0, by a model that had not written the product.

**How it shows.** Under the shipped unit a Stream program never becomes ready, and is not replaced when it freezes.
With the Redis example, the unit stayed `activating`. With `Type=simple`, the watchdog restarted it five times in 10 s.

**Cause.** By reading, only the server layer reports readiness and feeds the watchdog.

**To try.** Give Owners such calls and use them in the examples, and say which lines of the unit depend on them.

**Test.** [`field/stream_program_fails_under_the_unit.py`](../../tests/finds/field/stream_program_fails_under_the_unit.py) shows it, and is expected to fail.
