# BI6. `holdfast store settle` settled nothing while the mirror led

Status: fixed

**Found by** an independent test of the operator's tools and procedures, by a model that had not written them.

**How it showed.** After the directory's disk had died and been replaced, the command said `requested`, and the row stayed undelivered.

**Cause.** It left its request in the directory. Since the fix of MI9 a server may lead from the mirror, and looks for requests only there.

**Fix.** The command asks the mirror's lease whether it leads.

**Tests.** `test_messages_can_be_settled_while_the_mirror_leads` in `tests/server/test_failed_directory.py`.

**Cost.** None.
