# KB17. A blocked framing function or upstream's step goes unnoticed

Status: open

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. An independent test then reproduced it.

**How it shows.** A framing function that blocks hangs its worker unnoticed, and an upstream's step that blocks stops all its store's time-outs.
Nobody was served for 20 s although a standby was ready. In the second form, none of ten time-outs of 1 s came in 45 s.

**Cause.** The watchdog takes framing for the library's own work. Time-outs wait for every upstream's input, and `step_limit` is off by default.

**To try.** Watch framing as application code. Let that wait end, and mark the time-outs that go ahead.

**What is unsound.** A default limit on upstreams' steps would turn a slow database into crashes, and so into KB1.

**Test.** [`again/blocked_framing_goes_unnoticed.py`](../../tests/finds/again/blocked_framing_goes_unnoticed.py) and [`again/upstream_step_stops_time_outs.py`](../../tests/finds/again/upstream_step_stops_time_outs.py) show it, and are expected to fail.
