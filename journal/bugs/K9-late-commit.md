# K9. A killed predecessor's late COMMIT made a stream's application handle input twice

Status: partly fixed

The documents of 0.3.0 admitted it, and an independent test of streams reproduced it.
The successor read the rows, the COMMIT landed, and the successor handled the same payment and wrote over the row.

The library cannot tell a save that will land from one that was lost, and resetting on doubt would lose sessions at most crashes. Only the
database can decide. The loop in the manual and in `stream.hpp` therefore replaces a row only if it still has the version that was loaded, so
that it fences itself. The PostgreSQL example already fenced by its table of writers, and SQLite, which the counter uses, cannot commit for a dead process.

`tests/examples/test_late_commit.py` runs the manual's statement against a late COMMIT. A program that has neither this condition nor a
fence of its own can still handle input twice, and Holdfast cannot detect it.

**An attempt.** [Refusing a row whose predecessor died in a handler or a save](../experiments/stream-limits/README.md) cured the repeat. It also reset the sound sessions of every such death, and failed seven of the twelve other tests that were run with it.

**Why no fix exists.** Take two histories in which a process sends a COMMIT and dies, and its successor reads the earlier row. In one the COMMIT is lost, and in the other it lands later. The library is given the same calls and bytes in both.
Promise 3 demands that it resume the first, so it resumes the second. Waiting does not separate them, since nothing bounds a COMMIT's delay.

`test_a_late_commit_repeats_nothing_in_a_program_with_no_fence` in `tests/python/test_open_bugs.py` is expected to fail. A Stream always has versions, so `without_versions` concerns only bare Sessions.
