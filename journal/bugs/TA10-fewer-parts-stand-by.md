# TA10. A front with fewer parts said that it was ready, and refused the store at the takeover

Status: fixed

**Found by** [an independent test](../reports/back-ends-and-the-gateway.md). No release had this bug.

**How it shows.** The file's `parts` went from 2 to 1, and a second front logged `every part is ready`. Once the first had been stopped, as the manual's upgrade says, the second exited and nobody served. Putting the file back within the hold time saved the sessions.

**Cause.** A standby's number of parts is compared with its store's only when it takes that store.

**Fix.** Steps that would stand by or take over compare their number of workers with the gateway's directory before anything else.

**Test.** `test_a_successor_with_another_number_of_parts_fails_at_once`, and `tests/finds/front/fewer_parts_stand_by.py`.
