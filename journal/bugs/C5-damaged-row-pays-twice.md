# C5. The PostgreSQL example paid twice if a new terminal's row was damaged

Status: fixed

An independent test of streams found it, by a model that had not written them.
The gateway was killed during the COMMIT of a terminal's first payment, and that row was damaged. The example only deleted it. No version had
been confirmed, so the session was offered as new, with its input, while the link's row still had the forwarded payment.

`Owner::abandon()` now takes an id, in C and Python too. The example calls it before it deletes such a row, and the manual says to.
`test_a_damaged_first_row_does_not_bring_its_payment_back` in `tests/examples/test_postgres_sessions.py` shows it.
