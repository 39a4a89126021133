# DR1. The drill called the ACK of a late FIN early

Status: fixed

**Found by** a trial of early replies with TLS. The drill of 0.6.0 does the same with no fault. The product was right.

**How it showed.** 600 TLS terminals closed on a link with 3% loss and 10% reordering. The drill reported promise 1 broken for 10, 15 and 15 of them in three runs, each by one byte.

**Cause.** This is one such session, from the router's record merged with the store's syncs. Positions count the terminal's bytes.

| ms | Event |
|---|---|
| 0 | The terminal sends `close_notify`, which ends at 632, and its FIN. The link loses the FIN. |
| 16 | A sync covers 632 bytes. |
| 17 | The gateway sends its `close_notify` and its FIN, and acknowledges 632. |
| 32 | The terminal acknowledges both. |
| 48 | A sync says that the session has ended. |
| 288 | The terminal repeats its FIN. |
| 303 | The host acknowledges 633. |

Inside TLS the input ends with `close_notify`, so the session can close before the FIN arrives. [The guarantees](../../docs/guarantees.md) say that a close commits that FIN.
The judge allowed a FIN only after a batch that named it, and none ever would. In clear text the FIN itself ends the input, which is why only TLS showed this.

**Fix.** The judge allows one more sequence number if a sync has said that the handler had the end of the input and that the output has ended, and if the router has seen the terminal's FIN at exactly that place.

**Options that lost,** on paper. One more byte after any durable end is what [the independent check](../independent-check.md) had already found too wide, since that byte could be data.
Waiting for the batch that forgets the session is too strict: the close comes before that sync, and a FIN may arrive between the two.

**Test.** `ADurableCloseCoversALateFinAndNothingMore` in `tests/drill/checkers_test.cpp`. The two tests after it show that a byte of data, and a close that is not yet durable, still count. The scenario above then passed three runs of three.
