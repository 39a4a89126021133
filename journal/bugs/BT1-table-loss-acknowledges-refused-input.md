# BT1. A table loss acknowledges input that a close has refused, and no row keeps it

Status: fixed

**Found by** an independent test of the latest changes to the engine, the order of events and the pacer, by a model that had not written them.

**Kind and promise.** Acknowledged input is lost after one fault. The fix of BN6 (6214095b) brought it. Acknowledged input must be offered or kept under `holdfast/undelivered/` (P-engine-3), and `close()` says that such input is either kept or left unacknowledged.

**How it shows.** Undelivered rows take 9 MiB. Five terminals each send a request and then a payment, and the handler answers the request with 1 MB and calls `close()`. The table is lost under the running program before the terminals have read the reply.
Each terminal then has all of its bytes acknowledged, and reads its reply and a FIN. No row is made, and the sessions end as `message_too_long` (15 of 15 sessions in three runs at c4a47038).

**Control.** With no table loss, or with a resize, the 13 bytes stay unacknowledged. After a kill they are acknowledged and five rows are kept. So they are with fewer rows, and at 253af765 with the same table loss.

**Cause.** By reading. The refused input is saved with the session, and the rebuilding of a lost entry acknowledges all that is durable, as a splice does. The socket stays, so `withholds_commits_` stays true, and `Slot::has_stranded_input()` therefore makes no row.

**Fix.** The fix of [BN6](BN6-ordinary-closes-shut-an-address-out.md) is undone, so such input is kept again.

**Script.** `refused_input_is_acknowledged.py`.
