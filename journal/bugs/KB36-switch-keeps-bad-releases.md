# KB36. `gateway-switch` keeps some bad releases

Status: open

**Found by** a reading of the journal, the manual and the code of 0.5.0, by a model that had not written them. That reading did not reproduce it.

**How it shows.** `gateway-switch` keeps a release that closes every session or throws for new connections, and `verify` passes when it cannot judge replies after a daemon's restart.
Once it also kept a release that went on crashing, which OP11 may explain.

**Cause.** The judge lists known failures, and calls everything else well.

**To try.** Count every retried event, every start of a store and every connection on the port, and fail where there is no evidence.

**Test.** There is none.
