# V33. A session was offered as new while its fenced owner was in the middle of a rejoin

Status: fixed

**Found by** an independent test of the operator's procedures, by a model that had not written them.

**How it showed.** As in [X7](X7-fenced-owner-after-a-daemon-restart.md), but the hung owner woke for a moment, greeted the new daemon, and hung again before it had the answer. It and its successor both
confirmed the same request.

**Cause.** The daemon took an owner's records to be in the present file as soon as it had sent that file.

**Fix.** The daemon keeps, in the owner's file, which file of records that owner began with. If it is not the present one at the fence, the owner's sessions that have no record
are reset, and not offered.

**Other designs.** Doing so for every fenced owner needs no state. But it would reset the connections that a frozen owner has claimed and not yet made a record for, at any takeover.

**Test.** `test_no_session_is_offered_whose_fenced_owner_has_yet_to_move_its_record` in `tests/daemon/test_records.py`, which failed without the fix.

**Cost.** Those connections are reset at the takeover of an owner that has lived through a replacement of the file, or that joined under an earlier release.
