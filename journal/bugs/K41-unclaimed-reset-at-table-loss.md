# K41. A table loss resets connections that the application has not yet taken

Status: open

**Found by** [the independent check](../independent-check.md) of 0.3.0.

**How it shows.** A connection is reset if its listener has died or it has waited 3 s to be accepted, or if an
earlier record has its addresses. So is one with input that used a SYN cookie or is outbound. None of its
input was acknowledged.

**Cause.** It has no version record, so it can be rebuilt only from a socket that shows where it stands.

**To try.** List unclaimed sessions in a map that outlives the table, as `hf_copies` does. The daemon must not
write their records: it has no compare-and-swap there, and could turn a confirmed record into a new one.

That was not built. A running daemon keeps the table open, so the table is really lost only with the daemon and every hook, and any other
map goes with them. Such a map would mend only the rehearsal with `drop-state`. A list in a file would last, but if the file of records
were lost too, it would offer a session that has been served as a new one, at offset zero. Promise 4 covers a table that is lost while a session has no version.

**Test.** `test_a_connection_that_waits_to_be_accepted_outlasts_a_table_loss` in
`tests/known/test_openings.py`, which is expected to fail. It has the dead listener and the SYN cookie. A try
with a gateway that was frozen for 5 s lost nothing.
