# B10. The PostgreSQL example never dialled its upstream after a change of address

Status: fixed

An independent test of the clients and examples found it, by a model that had not written them.
The old link's row was judged `foreign_ticket`, which ends nothing, and the relay still took it for its link. New payments were acknowledged
and then waited for ever.

The rows are now judged before the relay has them, and a link with an error does not take the place. Its row stays, in case the old address
returns. `test_a_link_that_cannot_be_resumed_here_does_not_keep_its_place` in `tests/examples/test_postgres_sessions.py` shows it.
