# GW6. A late message that did not move lacked `overtaken`

Status: fixed

**Found by** a reading during [the port of the gateway](../porting-the-gateway.md). No release had this bug.

**How it showed.** A time-out at one worker went ahead with `may_overtake`, and the answer that it had passed was handled at another with no mark, unless its step read the row.

**Cause.** Only the store that runs a deadline noted that it had passed waiting input.

**Fix.** A letter about it could come too late, so each store goes by what it knows itself. Another store's deadline passes its input in two ways.
Either this store has vouched for a time although input from before it waits, or that input has waited for `order_limit`. It now marks the input in both cases, whether or not a deadline has run.
The first is saved with the next batch, and the word may leave before that. After a crash in between, all stored input has the marks of a restart, unless `doubt_seconds` is zero.

**Test.** `gateway-simulation` requires the mark on each timely answer that comes after its time-out, and `engine.catches_GW6` leaves out the rule of the limit. `Workers.InputThatItsStoreHasStoppedWaitingForIsLateWithoutMoving` covers the other rule, whose loss 600 schedules did not show.
