# C8. A fenced PostgreSQL gateway that woke up ended its successor

Status: fixed

An independent test of streams found it, by a model that had not written them.
A standby became active while the database was down, was frozen there, and was replaced. When it woke, it went on to delete its successor's
writers, and both exited.

That transaction now asks whether its owner is still active, at each attempt and again once it holds the lock on `gateways`.
`test_a_fenced_gateway_that_wakes_leaves_its_successor_alone` in `tests/examples/test_postgres_sessions.py` shows it.
