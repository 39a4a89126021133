# O1. One start on an old copy makes the real store drop acknowledged messages

Status: fixed

**Found by** an independent test of the operator's procedures, by a model that had not written them.

**How it showed.** After a start on an old copy, the real store delivered none of 10 acknowledged messages, and gave no closed step.

**Cause.** The copy ended each version record with the reason `stale_store`, and the next store took that for a verdict on itself.

**Fix.** A record that had ended before this judging, and whose version this store continues, no longer condemns it. If another copy refused the session,
`Judged::lost_by_another_copy` says so, and the server keeps that session although [the mark](O2-restore-goes-undetected.md) now calls the store stale. Once its first batch is
durable it changes the record's reason, so that a third copy does not deliver the same messages. Records of such a session's last two batches
still count as in doubt, since its peer may have paid again on the wrong copy.

**What is left.** After the hold time the record is freed, and nothing can tell the real store from a backup. Its messages are then set aside, as K10 describes. [H3](H3-old-copy-costs-ended-sessions.md) narrows this.

**Test.** `test_a_start_on_an_old_copy_costs_the_real_store_no_message` in `tests/server/test_lineage.py`. It has an idle terminal, one that the copy lacks, one that dials the wrong copy, and a third copy.

**Cost.** `Judged` has a new field, so C++ programs must be rebuilt.
