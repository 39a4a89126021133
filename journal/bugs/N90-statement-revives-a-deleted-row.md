# N90. The manual's statement saved on top of a row that a late COMMIT had deleted

Status: fixed

**Found by** a reading of the manual against the code, by a model that had not written it.

**How it showed.** The statement of [K9](K9-late-commit.md) is to fail unless the row is the one that was loaded. On PostgreSQL it changed one row
after a predecessor's late COMMIT had deleted that row. A program with no fence of its own would take that for leave to go on. Input that was handled twice
was not shown.

**Cause.** It was one `INSERT ... ON CONFLICT DO UPDATE`, whose condition applies only if a row exists.

**Fix.** The manual has an `INSERT` for a new session and an `UPDATE` for a loaded one, and puts the same condition on a `DELETE`.

**Test.** The case of a deleted session in `tests/examples/test_late_commit.py` failed with the old statement.

**Cost.** None.
