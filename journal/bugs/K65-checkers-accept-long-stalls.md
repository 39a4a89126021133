# K65. The checkers accept long stalls

Status: partly fixed

**Found by** a reading of the project's journal, documents and tests, by a model that had not written them.

**Done.** The simulation checks the pace after a table loss in an outage, for a Linux peer with nothing in flight. That found [N1](N1-answer-kept-from-the-socket.md) and [N2](N2-probe-data-waits-for-the-timer.md).

**Left.** The audit judges waits only in calm spells, `tests/wire/test_random.py` adds a peer's backed-off timer to its limit, and no test asserts the required resume time.
