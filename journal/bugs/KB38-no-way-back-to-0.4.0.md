# KB38. Some stores cannot go back to 0.4.0

Status: open

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. That reading did not reproduce it.

**How it shows.** Going back to 0.4.0 is refused with over 4,096 rows, Netty's kept fields or TLS Streams, and needs the old units.
The changelog has the steps. OP3 is what it can lead to.

**Cause.** Release 0.4.0 cannot read those newer forms.

**To try.** None is planned.

**Test.** [`left/large_table_cannot_go_back.py`](../../tests/finds/left/large_table_cannot_go_back.py) is expected to fail for a store of 5,000 rows. `tests/journal/test_from_0_4_0.py` asserts that the refusal costs nothing.
