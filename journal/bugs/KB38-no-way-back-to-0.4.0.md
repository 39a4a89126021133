# KB38. Some stores cannot go back to 0.4.0

Status: open

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. That reading did not reproduce it.

**How it shows.** Going back to 0.4.0 is refused with over 4,096 rows, Netty's kept fields or TLS Streams, and needs the old units.
The changelog has the steps. OP3 is what it can lead to.

**Cause.** Release 0.4.0 cannot read those newer forms.

**To try.** None is planned.

**Test.** None is expected to fail. `tests/journal/test_from_0_4_0.py` asserts the present behaviour.
