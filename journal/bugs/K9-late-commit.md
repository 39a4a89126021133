# K9. A killed predecessor's late COMMIT made a stream's application handle input twice

Status: fixed

The documents of 0.3.0 admitted it, and an independent test of streams reproduced it.
The successor read the rows, the COMMIT landed, and the successor handled the same payment and wrote over the row.

The library cannot tell a save that will land from one that was lost, and resetting on doubt would lose sessions at most crashes. Only the
database can decide. The loop in the manual and in `stream.hpp` therefore replaces a row only if it still has the version that was loaded, so
that it fences itself. The PostgreSQL example already fenced by its table of writers, and SQLite, which the counter uses, cannot commit for a dead process.

`tests/examples/test_late_commit.py` runs the manual's statement against a late COMMIT. A program that has neither this condition nor a
fence of its own can still handle input twice, and Holdfast cannot detect it.
